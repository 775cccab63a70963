package io.lineal.cli.process;

import io.lineal.client.JobService;
import io.lineal.client.JobStatus;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The exit codes of all commands. Once a job exists, only its status gives 1 or 3. */
public final class ExitCodes {
  public static final int SUCCESS = 0;
  public static final int FAILED = 1;
  public static final int USAGE = 2;
  public static final int CANCELLED = 3;
  public static final int OUTCOME_UNKNOWN = 4;

  /** Writes a job's status or rows for the user. */
  public interface OutputWriter {
    void writeOutput() throws IOException;
  }

  private ExitCodes() {}

  /**
   * Runs each of {@code writers}, and then reports the outcome. Lost output is an error, but not
   * one that invites a second run of a job that has committed or still may.
   */
  public static int reportOutcome(JobStatus status, List<OutputWriter> writers) {
    LinealException failure = runWriters(writers);
    int exitCode = reportOutcome(status);
    if (failure == null) {
      return exitCode;
    }
    int failureCode = reportFailure(failure);
    if (exitCode != SUCCESS) {
      return exitCode;
    }
    if (status.outputs().isEmpty()) {
      return failureCode;
    }
    System.err.printf(
        "Job %s has committed its tables; only this command's output is incomplete.%n",
        status.jobId());
    return OUTCOME_UNKNOWN;
  }

  /** Returns the exit code of a command that submits the job {@code jobId} and does not wait. */
  public static int reportSubmit(String jobId, OutputWriter writer) {
    LinealException failure = runWriters(List.of(writer));
    return failure == null
        ? SUCCESS
        : reportFailure(JobService.createUnknownOutcomeError(jobId, failure));
  }

  /** Prints the tables that a job created and its error, if any, and returns its exit code. */
  public static int reportOutcome(JobStatus status) {
    // A mistyped name in INSERT creates a table, which would otherwise go unnoticed. An export has
    // a URI as its name.
    status.outputs().stream()
        .filter(output -> output.created() && !output.table().contains("://"))
        .forEach(
            output ->
                System.err.printf("Created table %s at %s%n", output.table(), output.location()));
    for (JobStatus.Output output : status.outputs()) {
      for (String property : output.ignoredProperties()) {
        System.err.printf(
            "Notice: property %s of table %s has no effect%n", property, output.table());
      }
    }
    status
        .malformedRowCounts()
        .forEach(
            (table, rowCount) -> {
              if (rowCount > 0) {
                System.err.printf(
                    "Notice: table %s has %d malformed row%s%n",
                    table, rowCount, rowCount == 1 ? "" : "s");
              }
            });
    if (status.errorCode() != null) {
      System.err.println(status.errorCode() + ": " + status.errorMessage());
    }
    return switch (status.state()) {
      case SUCCEEDED -> SUCCESS;
      case FAILED -> status.errorCode() == ErrorCode.OUTCOME_UNKNOWN ? OUTCOME_UNKNOWN : FAILED;
      case CANCELLED -> CANCELLED;
      case RUNNING, COMMITTING -> OUTCOME_UNKNOWN;
    };
  }

  /** Prints the stack trace of an error that has no code. */
  public static LinealException translateFailure(Throwable error) {
    if (error instanceof LinealException failure) {
      return failure;
    }
    error.printStackTrace(System.err);
    return new LinealException(ErrorCode.INTERNAL, error.toString(), error);
  }

  /** Returns the first failure. */
  private static @Nullable LinealException runWriters(List<OutputWriter> writers) {
    LinealException firstFailure = null;
    for (OutputWriter writer : writers) {
      try {
        writer.writeOutput();
        TerminalText.checkOutput();
      } catch (IOException | RuntimeException | Error e) {
        LinealException failure = translateFailure(e);
        firstFailure = firstFailure == null ? failure : firstFailure;
      }
    }
    return firstFailure;
  }

  public static int reportFailure(Throwable error) {
    LinealException failure = translateFailure(error);
    System.err.println(failure.getCode() + ": " + failure.getMessage());
    return getExitCode(failure);
  }

  static int getExitCode(LinealException failure) {
    return switch (failure.getCode()) {
      case OUTCOME_UNKNOWN -> OUTCOME_UNKNOWN;
      case CANCELLED -> CANCELLED;
      default -> failure.getCode().getCategory() == ErrorCode.Category.USAGE ? USAGE : FAILED;
    };
  }
}
