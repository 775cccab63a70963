package io.lineal.testing.faults;

import io.lineal.client.JobRequest;
import io.lineal.testing.faults.history.HistoryEvent.Submission;
import java.time.Duration;
import java.util.SplittableRandom;

/** Runs one job at a time, and records each request and reply. */
interface JobClient {
  /** A job that takes longer has no outcome in the history, which is a violation. */
  Duration JOB_TIMEOUT = Duration.ofMinutes(10);

  void runJob(Submission job, JobRequest request, SplittableRandom random) throws Exception;
}
