package io.lineal.coordinator.leader;

import io.lineal.coordinator.common.Futures;
import io.lineal.coordinator.history.JobHistory;
import io.lineal.coordinator.history.JobRecord;
import io.lineal.coordinator.history.Redaction;
import io.lineal.coordinator.log.LogWriter;
import io.lineal.coordinator.term.JobLogger;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.scheduler.Scheduler;
import io.lineal.storage.Store;
import io.lineal.transaction.TransactionDirectory;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Removes the literals of ended jobs from history, their transaction records and the job log. The
 * log is last, because a new leader repeats the history write of each job that it still has.
 *
 * @param archiver returns once the log's state has only what a job's cleanup needs
 */
record JobRedactor(
    Store store, JobHistory history, LogWriter logWriter, Consumer<String> archiver) {
  /** The previous leader may have ended between a job's archiving and the truncation. */
  void resumeRedactions(Scheduler scheduler) {
    scheduler.getRunningSubmissions().forEach(JobLogger::registerJob);
    if (scheduler.getEndedJobs().stream().anyMatch(job -> job.status().metadata().redacted())) {
      logWriter.truncateSoon();
    }
  }

  /** Writes a job's history, and redacts the job if its submit has asked for that. */
  void persistJob(JobRecord job) {
    history.persistJob(Redaction.redactIfRequested(job));
    if (job.status().metadata().redacted()) {
      redactTransactions(job);
      archiver.accept(job.status().jobId());
      logWriter.truncateSoon();
    }
  }

  /** {@code truncation} is a new future of the term. */
  void redactJob(JobRecord job, CompletableFuture<Boolean> truncation) {
    history.redactJob(job);
    redactTransactions(job);
    archiver.accept(job.status().jobId());
    logWriter.truncateNow(truncation);
    if (!Futures.awaitResult(truncation)) {
      throw new LinealException(
          ErrorCode.STORE_UNAVAILABLE,
          "History is redacted, but the job log could not be truncated; see the coordinator's log, and repeat the request");
    }
  }

  void redactTransactions(JobRecord job) {
    job.transactionUris().forEach(uri -> new TransactionDirectory(store, uri).redactRecord());
  }
}
