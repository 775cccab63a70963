package io.lineal.testing.faults;

import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.testing.faults.commit.LoadGate;
import io.lineal.testing.faults.history.HistoryEvent.*;
import io.lineal.testing.faults.history.HistoryEvent.RecoveryRefusal;
import io.lineal.testing.faults.history.HistoryFile;
import io.lineal.testing.faults.workload.Workload;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Submits jobs to a cluster, and cancels or resubmits some. */
final class ClusterClient implements JobClient {
  private static final int CANCELLED_PERCENT = 8;
  private static final int RESUBMITTED_PERCENT = 20;
  private static final int MAX_CANCEL_DELAY_MILLIS = 4000;

  /** The key of the previous job, which stays free unless a restored log resumes that job. */
  private record ReleasedKey(@Nullable String key, int restoreCount) {}

  private final JobService service;
  private final ResultFetcher resultFetcher;
  private final HistoryFile history;
  private final LoadGate gate;
  private @Nullable ReleasedKey releasedKey;

  ClusterClient(
      JobService service, ResultFetcher resultFetcher, HistoryFile history, LoadGate gate) {
    this.gate = gate;
    this.service = service;
    this.resultFetcher = resultFetcher;
    this.history = history;
  }

  @Override
  public void runJob(Submission job, JobRequest request, SplittableRandom random) throws Exception {
    long marker = job.marker();
    long deadlineMillis = job.timeMillis() + JOB_TIMEOUT.toMillis();
    String jobId;
    try (var _ = gate.startRequest()) {
      if (releasedKey != null && releasedKey.restoreCount() == gate.getRestoreCount()) {
        request = request.withSubmissionKey(releasedKey.key());
      }
      jobId = submitJob(marker, request, deadlineMillis);
    }
    if (random.nextInt(100) < CANCELLED_PERCENT) {
      Thread.sleep(random.nextInt(MAX_CANCEL_DELAY_MILLIS));
      history.recordEvent(new CancelRequest(history.getTimeMillis(), marker));
      try (var _ = gate.startRequest()) {
        callUntilAnswered(() -> service.cancelJob(jobId), deadlineMillis);
      }
    }
    while (true) {
      int restoreCount = gate.getRestoreCount();
      JobStatus status =
          callUntilAnswered(() -> service.waitForJob(jobId, Duration.ofSeconds(2)), deadlineMillis);
      try (var _ = gate.startRequest()) {
        if (status.state().isTerminal() && restoreCount == gate.getRestoreCount()) {
          history.recordEvent(Outcome.createFromStatus(history.getTimeMillis(), marker, status));
          if (job.result() != null) {
            boolean sorted = job.workload().equals(Workload.SORTED_QUERY.name());
            resultFetcher.recordRead(service, status, marker, sorted, random);
          }
          boolean isKeyReleased =
              status.state() != JobState.SUCCEEDED
                  && status.outputs().isEmpty()
                  && status.releasesKey();
          releasedKey =
              isKeyReleased ? new ReleasedKey(request.submissionKey(), restoreCount) : null;
          break;
        }
      }
    }
    if (random.nextInt(100) < RESUBMITTED_PERCENT && releasedKey == null) {
      try (var _ = gate.startRequest()) {
        submitJob(marker, request, deadlineMillis);
      }
    }
  }

  private String submitJob(long marker, JobRequest request, long deadlineMillis)
      throws InterruptedException, TimeoutException {
    String jobId =
        callUntilAnswered(() -> submitAfterRecovery(marker, request), deadlineMillis).jobId();
    history.recordEvent(new Acknowledgement(history.getTimeMillis(), marker, jobId));
    return jobId;
  }

  /** A request that has finished another job's transaction has run nothing, so it is sent again. */
  private JobStatus submitAfterRecovery(long marker, JobRequest request) {
    try {
      return service.submitJob(request);
    } catch (LinealException e) {
      if (e.getCode() != ErrorCode.TRANSACTION_RECOVERED) {
        throw e;
      }
      history.recordEvent(new RecoveryRefusal(marker, String.valueOf(e.getMessage())));
      return service.submitJob(request);
    }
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
}
