package io.lineal.core.task;

/** The task indexes from {@code start} up to, and excluding, {@code end}. */
public record TaskRange(int start, int end) {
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
