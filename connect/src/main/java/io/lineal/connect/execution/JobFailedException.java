package io.lineal.connect.execution;

import io.lineal.client.JobStatus;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.util.Objects;

/** The end of a job that did not succeed. Whatever its code is, a repeated request cannot help. */
public final class JobFailedException extends LinealException {
  JobFailedException(JobStatus job) {
    super(
        Objects.requireNonNullElse(job.errorCode(), ErrorCode.CANCELLED),
        "%s (job %s)"
            .formatted(Objects.requireNonNullElse(job.errorMessage(), job.state()), job.jobId()));
  }
}
