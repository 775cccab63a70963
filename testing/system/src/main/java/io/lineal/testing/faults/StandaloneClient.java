package io.lineal.testing.faults;

import io.lineal.client.JobRequest;
import io.lineal.client.JobStatus;
import io.lineal.core.Serialization;
import io.lineal.core.error.ErrorCode;
import io.lineal.testing.faults.history.HistoryEvent.*;
import io.lineal.testing.faults.history.HistoryFile;
import io.lineal.testing.process.LinealCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/** Runs each job as a {@code lineal run} process, and injects one fault at a random time. */
final class StandaloneClient implements JobClient {
  private enum RunFault {
    KILL_RUN,
    TERMINATE_RUN,
    PAUSE_RUN,
    /** In a run without worker processes, the worker is the run itself. */
    KILL_WORKER
  }

  private final FaultTestCommand options;
  private final LinealCommand lineal;
  private final HistoryFile history;

  /**
   * The duration of the last successful run, without its pause. It bounds the next fault's time.
   */
  private long runMillis = 4000;

  StandaloneClient(FaultTestCommand options, LinealCommand lineal, HistoryFile history) {
    this.options = options;
    this.lineal = lineal;
    this.history = history;
  }

  @Override
  public void runJob(Submission job, JobRequest request, SplittableRandom random) throws Exception {
    String name = "run-" + job.marker();
    LinealCommand.Execution run = startRun(name, request, random.nextBoolean());
    long startMillis = history.getTimeMillis();
    // The square root moves faults toward the end of a run, where it commits.
    long delayMillis = (long) (1.1 * runMillis * Math.sqrt(random.nextDouble()));
    if (!run.process().waitFor(delayMillis, TimeUnit.MILLISECONDS)) {
      long faultMillis = history.getTimeMillis();
      injectFault(job.marker(), run.process().toHandle(), random);
      startMillis += history.getTimeMillis() - faultMillis;
    }
    LinealCommand.Result result = run.waitForExit();
    if (result.errorOutput().contains(ErrorCode.TRANSACTION_RECOVERED.name())) {
      // The run has finished a killed run's transaction, and has run nothing itself.
      runJob(job, request, random);
      return;
    }
    long endMillis = history.getTimeMillis();
    if (result.exitCode() == 0) {
      runMillis = endMillis - startMillis;
    }
    Files.writeString(getFile(name, ".log"), result.errorOutput());
    history.recordEvent(new RunExit(endMillis, job.marker(), result.exitCode()));
    Path report = getFile(name, ".json");
    if (Files.exists(report) && Serialization.JSON.readTree(report.toFile()).has("job_id")) {
      JobStatus status = Serialization.JSON.readValue(report.toFile(), JobStatus.class);
      history.recordEvent(new Acknowledgement(endMillis, job.marker(), status.jobId()));
      history.recordEvent(Outcome.createFromStatus(endMillis, job.marker(), status));
    }
  }

  /** Runs a job without faults, which must clean up after all killed runs. */
  void runLastJob(String warehouse) throws IOException {
    JobRequest request = new JobRequest("INSERT OVERWRITE last SELECT 1 AS n", Map.of(), warehouse);
    var _ = startRun("last", request, false).waitForExit().getCheckedOutput();
  }

  Path getScratchDirectory() {
    return options.directory.resolve("scratch");
  }

  private LinealCommand.Execution startRun(String name, JobRequest request, boolean hasWorkers)
      throws IOException {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "run",
                Files.writeString(getFile(name, ".sql"), request.sql()).toString(),
                "--warehouse=" + request.warehouse(),
                "--report=" + getFile(name, ".json"),
                "--scratch-directory=" + getScratchDirectory(),
                "--worker-cores=2"));
    if (hasWorkers) {
      arguments.add("--workers=" + options.workerCount);
      arguments.add("--worker-memory=" + options.workerHeap);
    }
    request.tables().forEach((table, uri) -> arguments.add("--table=" + table + "=" + uri));
    request.settings().forEach((key, value) -> arguments.add("--set=" + key + "=" + value));
    request.jars().forEach(jar -> arguments.add("--jar=" + jar));
    return lineal.startCommand(arguments);
  }

  private void injectFault(long marker, ProcessHandle run, SplittableRandom random)
      throws InterruptedException {
    RunFault fault = RunFault.values()[random.nextInt(RunFault.values().length)];
    history.recordEvent(new Fault(history.getTimeMillis(), fault.name(), List.of("run-" + marker)));
    switch (fault) {
      case KILL_RUN -> run.destroyForcibly();
      case KILL_WORKER ->
          run.children()
              .filter(child -> child.info().command().orElse("").endsWith("/java"))
              .findAny()
              .orElse(run)
              .destroyForcibly();
      case TERMINATE_RUN -> {
        history.recordEvent(new CancelRequest(history.getTimeMillis(), marker));
        run.destroy();
      }
      case PAUSE_RUN -> {
        LinealCommand.sendSignal("STOP", List.of(run.pid()));
        Thread.sleep(random.nextLong(options.maxOutage.toMillis() + 1));
        LinealCommand.sendSignal("CONT", List.of(run.pid()));
      }
    }
  }

  private Path getFile(String name, String extension) throws IOException {
    return Files.createDirectories(options.directory.resolve("runs")).resolve(name + extension);
  }
}
