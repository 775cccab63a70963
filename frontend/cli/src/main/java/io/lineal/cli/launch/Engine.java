package io.lineal.cli.launch;

import io.lineal.cli.process.ExitCodes;
import io.lineal.cli.process.Termination;
import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.client.JobStatus;
import io.lineal.core.error.LinealException;
import io.lineal.core.task.Cancellation;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;

/** A coordinator with workers. Closing it stops the processes that it started. */
public interface Engine extends AutoCloseable {
  Duration PROGRESS_INTERVAL = Duration.ofMillis(250);

  JobService getJobService();

  /**
   * Submits a job, and tells the user if its key made it attach to an earlier one. A signal
   * withdraws the submit.
   */
  static JobStatus submitJob(JobService service, JobRequest request) {
    JobStatus status =
        Cancellation.runWithCheck(Termination::checkSignal, () -> service.submitJob(request));
    if (status.attached() && request.submissionKey() != null) {
      System.err.printf(
          "Attached to job %s, submitted at %s with the key '%s'. No new job was started.%n",
          status.jobId(), Instant.ofEpochMilli(status.submitTimeMillis()), request.submissionKey());
    }
    return status;
  }

  /**
   * Runs a job to its end. SIGINT and SIGTERM cancel it. Once the job exists, every error is
   * OUTCOME_UNKNOWN.
   */
  default JobStatus runJob(JobRequest request, Consumer<JobStatus> listener) {
    JobService service = getJobService();
    CompletableFuture<String> jobId = new CompletableFuture<>();
    Termination.addSignalAction(() -> cancelJob(service, jobId.join()));
    JobStatus status = submitJob(service, request);
    jobId.complete(status.jobId());
    try {
      JobStatus finalStatus = service.followJob(status, PROGRESS_INTERVAL, listener);
      return finalStatus.withAttached(status.attached());
    } catch (LinealException e) {
      throw e;
    } catch (RuntimeException | Error e) {
      throw JobService.createUnknownOutcomeError(status.jobId(), ExitCodes.translateFailure(e));
    }
  }

  /**
   * Returns the exit code of {@code command}, which a failure to close this engine cannot change.
   */
  default int runAndClose(ToIntFunction<Engine> command) {
    try {
      return command.applyAsInt(this);
    } finally {
      try {
        close();
      } catch (IOException | RuntimeException e) {
        System.err.println("Cannot delete the run's temporary files: " + e);
      }
    }
  }

  private static void cancelJob(JobService service, String jobId) {
    try {
      service.cancelJob(jobId);
    } catch (LinealException e) {
      System.err.println("Cannot cancel job " + jobId + ": " + e.getMessage());
    }
  }

  @Override
  default void close() throws IOException {}
}
