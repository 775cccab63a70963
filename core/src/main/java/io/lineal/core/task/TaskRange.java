package io.lineal.core.task;

import org.jspecify.annotations.Nullable;

/** The task indexes from {@code start} up to, and excluding, {@code end}. */
public record TaskRange(int start, int end) {
  /** The generated methods are chains of method handles that only C2 makes fast. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof TaskRange that && start == that.start && end == that.end;
  }

  @Override
  public int hashCode() {
    return 31 * start + end;
  }

  public int getTaskCount() {
    return end - start;
  }

  public boolean contains(TaskRange other) {
    return start <= other.start && other.end <= end;
  }

  public boolean overlaps(TaskRange other) {
    return start < other.end && other.start < end;
  }
}
