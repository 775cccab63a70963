package io.lineal.core.error;

import com.fasterxml.jackson.annotation.JsonFormat;
import org.jspecify.annotations.Nullable;

/**
 * The span of a job's script to which a run-time error is attributed. All numbers start at 1, and
 * the end is inclusive.
 *
 * <p>All sites are equal. So two calls or stages that differ only in their sites are still one
 * common subexpression or shared plan, which keeps the site of either.
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record ErrorSite(int statement, int line, int column, int endLine, int endColumn) {
  /** For what the planner adds, or reads from a view that is not in the script. */
  public static final ErrorSite NONE = new ErrorSite(0, 0, 0, 0, 0);

  public boolean isKnown() {
    return statement > 0;
  }

  public ErrorSite orElse(ErrorSite fallback) {
    return isKnown() ? this : fallback;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ErrorSite;
  }

  @Override
  public int hashCode() {
    return 0;
  }

  /** Empty, so that the text of a plan does not depend on the layout of its script. */
  @Override
  public String toString() {
    return "";
  }
}
