package io.lineal.connect.execution;

import io.lineal.client.JobStatus;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.table.planning.SharedInputs;
import java.util.Objects;

/** The end of a job that did not succeed. Whatever its code is, a repeated request cannot help. */
public final class JobFailedException extends LinealException {
  JobFailedException(JobStatus job) {
    super(
        Objects.requireNonNullElse(job.errorCode(), ErrorCode.CANCELLED),
        "%s%s (job %s)"
            .formatted(
                Objects.requireNonNullElse(job.errorMessage(), job.state()),
                describeRemedy(job),
                job.jobId()));
  }

  private static String describeRemedy(JobStatus job) {
    return job.errorCode() == ErrorCode.INPUT_CHANGED
            && job.sql().contains(SharedInputs.READER_OPTION + "=")
        ? ". A reader keeps its first files, so create its DataFrame again, or call spark.catalog.refreshByPath"
        : "";
  }
}
