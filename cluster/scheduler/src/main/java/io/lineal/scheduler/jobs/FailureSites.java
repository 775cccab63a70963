package io.lineal.scheduler.jobs;

import io.lineal.client.ErrorPosition;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.ErrorSite;
import io.lineal.scheduler.state.DurableJob;
import io.lineal.scheduler.state.StageState;
import org.jspecify.annotations.Nullable;

/** Attributes the error that ends a job to a span of its script. */
public final class FailureSites {
  /** An error's position, and its message with that position. */
  public record LocatedError(@Nullable ErrorPosition position, String message) {}

  private record Failure(ErrorCode code, int stageId, ErrorSite site) {}

  private static final int MAX_EXCERPT_LENGTH = 80;

  private final DurableJob job;
  private @Nullable Failure lastFailure;

  FailureSites(DurableJob job) {
    this.job = job;
  }

  public void recordFailure(ErrorCode code, int stageId, ErrorSite site) {
    if (code != ErrorCode.CANCELLED && job.findStopRequest() == null) {
      lastFailure = new Failure(code, stageId, site);
    }
  }

  /**
   * Returns the failed expression if a task has named one, and otherwise the statement of the
   * failed or unfinished stage.
   */
  public LocatedError locateError(ErrorCode code, String message) {
    Failure failure =
        lastFailure != null
                && (lastFailure.code() == code || code == ErrorCode.TASK_RETRY_LIMIT_EXCEEDED)
            ? lastFailure
            : null;
    StageState stage = failure != null ? job.getStage(failure.stageId()) : findUnfinishedStage();
    ErrorSite expression = failure == null ? ErrorSite.NONE : failure.site();
    ErrorSite site = stage == null ? ErrorSite.NONE : expression.orElse(stage.getPlan().site());
    if (code == ErrorCode.CANCELLED || !site.isKnown()) {
      return new LocatedError(null, message);
    }
    String line =
        job.getSubmission().plan().sql().lines().skip(site.line() - 1L).findFirst().orElse("");
    site = includeParentheses(site, line);
    return new LocatedError(
        new ErrorPosition(
            site.statement(),
            site.line(),
            site.column(),
            site.endLine(),
            site.endColumn(),
            failure == null ? null : failure.stageId()),
        "statement %d, line %d, column %d%s: %s"
            .formatted(
                site.statement(),
                site.line(),
                site.column(),
                expression.isKnown() ? ", in \"" + getExcerpt(site, line) + "\"" : "",
                message));
  }

  /** Returns null if only a change of the catalog remains, which has no stage. */
  private @Nullable StageState findUnfinishedStage() {
    return job.getStages().stream()
        .filter(
            stage ->
                !job.isPublishing()
                    && stage.getPlan().commitGroup() <= job.getCommitGroup()
                    && !stage.isSealed())
        .findFirst()
        .orElseGet(job::findNextTableStage);
  }

  /** The parser's span of {@code (a + b) / (c - d)} lacks the first and the last parenthesis. */
  private static ErrorSite includeParentheses(ErrorSite site, String line) {
    if (site.endLine() != site.line() || site.endColumn() > line.length()) {
      return site;
    }
    int start = site.column() - 1;
    int end = site.endColumn();
    int openCount = 0;
    for (int index = start; index < end; index++) {
      if (line.charAt(index) == '(') {
        openCount++;
      } else if (line.charAt(index) == ')' && openCount > 0) {
        openCount--;
      } else if (line.charAt(index) == ')' && line.startsWith("(", start - 1)) {
        start--;
      }
    }
    for (; openCount > 0 && line.startsWith(")", end); openCount--) {
      end++;
    }
    return new ErrorSite(site.statement(), site.line(), start + 1, site.line(), end);
  }

  private static String getExcerpt(ErrorSite site, String line) {
    int start = Math.min(site.column() - 1, line.length());
    int end =
        site.endLine() == site.line()
            ? Math.clamp(site.endColumn(), start, line.length())
            : line.length();
    String text = line.substring(start, end).strip();
    if (text.codePointCount(0, text.length()) > MAX_EXCERPT_LENGTH) {
      return text.substring(0, text.offsetByCodePoints(0, MAX_EXCERPT_LENGTH)) + " ...";
    }
    return site.endLine() == site.line() ? text : text + " ...";
  }
}
