package io.lineal.testing.faults;

import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.client.JobStatus;
import io.lineal.client.StageStatus;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.testing.faults.history.HistoryEvent.*;
import io.lineal.testing.faults.history.HistoryFile;
import io.lineal.testing.faults.workload.Workload;
import io.lineal.testing.faults.workload.WorkloadData;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/** Runs jobs with random settings one after the other, and records each request and reply. */
final class JobClient {
  /** A job that takes longer has no outcome in the history, which is a violation. */
  private static final Duration JOB_TIMEOUT = Duration.ofMinutes(10);

  private static final int CANCELLED_PERCENT = 8;
  private static final int RESUBMITTED_PERCENT = 20;
  private static final int MAX_CANCEL_DELAY_MILLIS = 4000;

  /** Half of the jobs have the default checkpoint mode. */
  private static final List<Map<String, String>> CHECKPOINT_SETTINGS =
      List.of(
          Map.of(),
          Map.of(),
          Map.of(),
          Map.of(),
          Map.of("checkpoint.target", "peer"),
          Map.of("checkpoint", "always"),
          Map.of("checkpoint", "never"),
          Map.of("checkpoint", "always", "checkpoint.target", "peer"));

  private static final List<Map<String, String>> PLAN_SETTINGS =
      List.of(
          Map.of(),
          Map.of("shuffle.partitions", "24", "scan.tasks", "12"),
          Map.of("shuffle.partitions", "16", "scan.tasks", "16", "join.broadcast_threshold", "0"),
          Map.of(
              "shuffle.partitions", "500", "scan.tasks", "100", "join.broadcast_threshold", "64k"));

  private final int clientIndex;
  private final JobService service;
  private final WorkloadData data;
  private final String warehouse;
  private final HistoryFile history;

  JobClient(
      int clientIndex,
      JobService service,
      WorkloadData data,
      String warehouse,
      HistoryFile history) {
    this.clientIndex = clientIndex;
    this.service = service;
    this.data = data;
    this.warehouse = warehouse;
    this.history = history;
  }

  /** Runs a job to its end, and returns the tables that it was to write. */
  List<String> runJob(long marker, Workload workload, SplittableRandom random)
      throws InterruptedException, TimeoutException {
    Map<String, String> settings =
        new TreeMap<>(CHECKPOINT_SETTINGS.get(random.nextInt(CHECKPOINT_SETTINGS.size())));
    settings.putAll(PLAN_SETTINGS.get(random.nextInt(PLAN_SETTINGS.size())));
    List<ExpectedOutput> outputs = data.getExpectedOutputs(workload, clientIndex);
    List<String> tables = outputs.stream().map(ExpectedOutput::table).toList();
    JobRequest request =
        data.createRequest(workload.createScript(tables, marker), warehouse, settings);
    long deadlineMillis = history.getTimeMillis() + JOB_TIMEOUT.toMillis();

    history.recordEvent(
        new Submission(history.getTimeMillis(), marker, workload.name(), settings, outputs));
    String jobId = submitJob(marker, request, deadlineMillis);
    if (random.nextInt(100) < CANCELLED_PERCENT) {
      Thread.sleep(random.nextInt(MAX_CANCEL_DELAY_MILLIS));
      history.recordEvent(new CancelRequest(history.getTimeMillis(), marker));
      callUntilAnswered(() -> service.cancelJob(jobId), deadlineMillis);
    }
    JobStatus status;
    do {
      status =
          callUntilAnswered(() -> service.waitForJob(jobId, Duration.ofSeconds(2)), deadlineMillis);
    } while (!status.state().isTerminal());
    history.recordEvent(
        new Outcome(
            history.getTimeMillis(),
            marker,
            status.state(),
            status.errorCode(),
            status.errorMessage(),
            status.outputs().stream().map(JobStatus.Output::table).toList(),
            countRecoveries(status),
            status.timeline().stream()
                .map(event -> event.kind() + ": " + event.message())
                .toList()));
    if (random.nextInt(100) < RESUBMITTED_PERCENT) {
      submitJob(marker, request, deadlineMillis);
    }
    return tables;
  }

  private String submitJob(long marker, JobRequest request, long deadlineMillis)
      throws InterruptedException, TimeoutException {
    String jobId = callUntilAnswered(() -> service.submitJob(request), deadlineMillis).jobId();
    history.recordEvent(new Acknowledgement(history.getTimeMillis(), marker, jobId));
    return jobId;
  }

  private JobStatus callUntilAnswered(Supplier<JobStatus> call, long deadlineMillis)
      throws InterruptedException, TimeoutException {
    while (history.getTimeMillis() < deadlineMillis) {
      try {
        return call.get();
      } catch (LinealException e) {
        if (e.getCode().getCategory() != ErrorCode.Category.TRANSIENT
            || e.getCode() == ErrorCode.INTERNAL) {
          throw e;
        }
        Thread.sleep(200);
      }
    }
    throw new TimeoutException("The job did not end within " + JOB_TIMEOUT);
  }

  private static Map<String, Long> countRecoveries(JobStatus status) {
    Map<String, Long> counts = new TreeMap<>();
    status.timeline().forEach(event -> counts.merge(event.kind(), 1L, Long::sum));
    for (StageStatus stage : status.stages()) {
      counts.merge("recomputed_tasks", stage.recomputedTaskCount(), Long::sum);
      counts.merge("checkpoint_reads", stage.checkpointReadCount(), Long::sum);
      counts.merge("speculative_batches", (long) stage.speculativeBatchCount(), Long::sum);
      counts.merge("spilled_bytes", stage.spilledBytes(), Long::sum);
    }
    counts.values().removeIf(count -> count == 0);
    return counts;
  }
}
