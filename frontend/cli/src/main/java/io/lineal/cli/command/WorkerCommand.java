package io.lineal.cli.command;

import io.lineal.cli.launch.ChildProcesses;
import io.lineal.cli.launch.SampleJobs;
import io.lineal.cli.launch.SecurityOptions;
import io.lineal.cli.option.Converters;
import io.lineal.cli.process.ExitCodes;
import io.lineal.cli.process.Logging;
import io.lineal.cli.process.Termination;
import io.lineal.rpc.Addresses;
import io.lineal.storage.Stores;
import io.lineal.worker.Worker;
import io.lineal.worker.WorkerConfig;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.logging.Level;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "worker",
    description =
        "Runs a worker. On SIGTERM it copies its data to the store unless checkpoint=never, then exits.")
@SuppressWarnings("NullAway.Init")
public final class WorkerCommand implements Callable<Integer> {
  @Option(
      names = "--coordinator-address",
      paramLabel = "HOST:PORT",
      split = ",",
      defaultValue = "127.0.0.1:7401",
      description = "The control addresses of all coordinators.")
  List<InetSocketAddress> coordinators;

  @Option(
      names = "--data-directory",
      paramLabel = "DIR",
      required = true,
      description = "The local disk for shuffle and spill files.")
  Path dataDirectory;

  @Option(
      names = "--cores",
      paramLabel = "C",
      converter = Converters.Count.class,
      description =
          "The number of batches that run at once, at most one per 96 MiB of heap; by default all cores.")
  @Nullable Integer coreCount;

  @Option(
      names = "--shuffle-address",
      paramLabel = "HOST:PORT",
      defaultValue = "127.0.0.1:0",
      description =
          "Where peers fetch segments; port 0 is any. Beyond loopback it needs a worker secret.")
  InetSocketAddress shuffleAddress;

  @Option(
      names = "--advertised-host",
      paramLabel = "HOST",
      description = "The name by which other machines reach this process.")
  @Nullable String advertisedHost;

  @Option(
      names = "--drain-timeout",
      paramLabel = "DURATION",
      defaultValue = "25s",
      description = "The longest time from SIGTERM to exit.")
  Duration drainTimeout;

  @Option(names = ChildProcesses.SUPERVISED_OPTION, fallbackValue = "true", hidden = true)
  boolean supervised;

  @Option(names = ChildProcesses.WARM_UP_OPTION, hidden = true)
  @Nullable Path warmUpDirectory;

  @Mixin SecurityOptions security;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (warmUpDirectory != null) {
      SampleJobs.runSampleJobs(warmUpDirectory);
    }
    Logging.configureLogging(Level.INFO);
    Runtime runtime = Runtime.getRuntime();
    InetSocketAddress shuffle = Addresses.resolveAddress(shuffleAddress);
    WorkerConfig config =
        new WorkerConfig(
            coordinators,
            shuffle,
            advertisedHost,
            dataDirectory,
            coreCount != null ? coreCount : runtime.availableProcessors(),
            runtime.maxMemory(),
            security.getWorkerSecurity(shuffle),
            drainTimeout);
    try (Stores store = Stores.create();
        Worker worker = Worker.startWorker(config, store)) {
      Termination.addSignalAction(worker::drainAndClose, drainTimeout);
      if (supervised) {
        ChildProcesses.exitWithParent(worker::close);
      }
      worker.awaitShutdown();
    }
    return ExitCodes.SUCCESS;
  }
}
