package io.lineal.cli.option;

import io.lineal.cli.launch.WorkerSpecification;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The number and size of worker processes on this machine. */
public final class WorkerOptions {
  @Option(
      names = "--workers",
      paramLabel = "N",
      converter = Converters.Count.class,
      description = "The number of worker processes.")
  @Nullable Integer workerCount;

  @Option(
      names = "--worker-cores",
      paramLabel = "C",
      converter = Converters.Count.class,
      description = "Cores per worker; by default an equal share of the machine.")
  @Nullable Integer coreCount;

  @Option(
      names = "--worker-memory",
      paramLabel = "SIZE",
      converter = Converters.MemorySize.class,
      description = "Memory per worker process; by default up to 2g per core.")
  @Nullable Long memoryBytes;

  /** Returns whether the options need worker processes: only a new JVM can limit its memory. */
  public boolean requiresProcesses() {
    return workerCount != null || memoryBytes != null;
  }

  public WorkerSpecification getResources(int defaultWorkerCount) {
    return WorkerSpecification.divideMachine(
        workerCount == null ? defaultWorkerCount : workerCount, coreCount, memoryBytes);
  }
}
