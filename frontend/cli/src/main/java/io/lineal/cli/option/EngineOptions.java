package io.lineal.cli.option;

import io.lineal.cli.launch.Engine;
import io.lineal.cli.launch.ScratchDirectory;
import io.lineal.cli.launch.StandaloneEngine;
import io.lineal.cli.process.Termination;
import io.lineal.client.ExplainFormat;
import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.coordinator.planning.JobPlanner;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Where a job runs: in this process, on new worker processes or on a running cluster. */
public final class EngineOptions {
  @Mixin WorkerOptions workers = new WorkerOptions();
  @Mixin ClientOptions client = new ClientOptions();

  @Option(
      names = "--scratch-directory",
      paramLabel = "DIR",
      description =
          "The local disk for shuffle and spill files; by default the temporary directory.")
  @Nullable Path scratchRoot;

  /**
   * Starts or connects to the engine.
   *
   * @param warehouse holds the job log of a standalone run; null if the job writes no table
   */
  public Engine openEngine(@Nullable String warehouse) throws IOException {
    if (!client.hasCoordinator()) {
      ScratchDirectory scratch = ScratchDirectory.create(scratchRoot);
      return workers.requiresProcesses()
          ? StandaloneEngine.startWithProcesses(
              warehouse, scratch, workers.getResources(1), client.security)
          : StandaloneEngine.startInProcess(
              warehouse, scratch, workers.getResources(1).coreCount());
    }
    if (workers.requiresProcesses()) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "--coordinator cannot be combined with --workers or --worker-memory");
    }
    Termination.detachOnHangup();
    JobService service = client.createClient();
    return () -> service;
  }

  /** Runs {@code command} on a new engine, unless a signal has arrived. Returns its exit code. */
  public int runWithEngine(@Nullable String warehouse, ToIntFunction<Engine> command)
      throws IOException {
    Termination.checkSignal();
    return openEngine(warehouse).runAndClose(command);
  }

  /** Plans a job for the engine, without starting one. */
  public String explainJob(JobRequest request, ExplainFormat format) {
    return client.hasCoordinator()
        ? client.createClient().explainJob(request, format)
        : JobPlanner.explainJob(request, format, workers.getResources(1).getSlotCount());
  }
}
