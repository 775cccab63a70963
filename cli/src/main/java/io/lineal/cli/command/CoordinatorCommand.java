package io.lineal.cli.command;

import io.lineal.cli.ExitCodes;
import io.lineal.cli.Logging;
import io.lineal.cli.launch.ChildProcesses;
import io.lineal.cli.launch.SampleJobs;
import io.lineal.cli.option.SecurityOptions;
import io.lineal.coordinator.Coordinator;
import io.lineal.coordinator.CoordinatorConfig;
import io.lineal.protocol.Addresses;
import io.lineal.storage.Uris;
import io.lineal.table.TableDefinition;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.logging.Level;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "coordinator",
    description = "Runs a coordinator. Of those that share a state directory, one leads.")
@SuppressWarnings("NullAway.Init")
public final class CoordinatorCommand implements Callable<Integer> {
  @Option(
      names = "--state",
      paramLabel = "DIR",
      required = true,
      description = "The job log, checkpoints and history; local or s3://.")
  String state;

  @Option(
      names = "--checkpoint-directory",
      paramLabel = "DIR",
      description = "Checkpoints and query results; by default in the state directory.")
  @Nullable String checkpointDirectory;

  @Option(
      names = "--http-address",
      paramLabel = "HOST:PORT",
      defaultValue = "127.0.0.1:7400",
      description = "The API and web UI. Beyond loopback it needs a token.")
  InetSocketAddress httpAddress;

  @Option(
      names = "--control-address",
      paramLabel = "HOST:PORT",
      defaultValue = "127.0.0.1:7401",
      description = "Where workers connect. Beyond loopback it needs a worker secret.")
  InetSocketAddress controlAddress;

  @Option(
      names = "--advertised-host",
      paramLabel = "HOST",
      description = "The name by which other machines reach this process.")
  @Nullable String advertisedHost;

  @Option(
      names = "--warehouse",
      paramLabel = "DIR",
      description = "The warehouse of jobs that name none.")
  @Nullable String warehouse;

  @Option(
      names = "--history-retention",
      paramLabel = "DURATION",
      defaultValue = "30d",
      description = "How long finished jobs stay listed.")
  Duration historyRetention;

  @Option(
      names = "--anonymous-reads",
      description = "Serves status, metrics and the web UI without a token; loopback only.")
  boolean anonymousReads;

  @Option(names = ChildProcesses.SUPERVISED_OPTION, hidden = true)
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
    InetSocketAddress http = Addresses.resolveAddress(httpAddress);
    CoordinatorConfig config =
        new CoordinatorConfig(
            Uris.normalizeUri(state),
            checkpointDirectory == null ? null : Uris.normalizeUri(checkpointDirectory),
            Addresses.resolveAddress(controlAddress),
            security.getWorkerSecurity(),
            new CoordinatorConfig.Http(
                http,
                advertisedHost != null ? advertisedHost : getDefaultHost(http),
                security.getClientSecurity(),
                anonymousReads),
            warehouse == null ? null : TableDefinition.normalizeWarehouse(warehouse),
            1,
            historyRetention,
            false);
    if (supervised) {
      ChildProcesses.exitWithParent();
    }
    // A signal needs no handler: all state is in the store, and a standby takes over.
    try (Coordinator coordinator = Coordinator.start(config)) {
      coordinator.awaitTermination();
    }
    return ExitCodes.FAILED;
  }

  private static String getDefaultHost(InetSocketAddress address) throws IOException {
    return !address.isUnresolved() && address.getAddress().isAnyLocalAddress()
        ? InetAddress.getLocalHost().getHostName()
        : address.getHostString();
  }
}
