package io.lineal.core.expression;

/** A span of the job's SQL text; lines and columns start at 1, and the end is inclusive. */
public record SourcePosition(int line, int column, int endLine, int endColumn) {
  /** For a call that the planner adds, which no error or origin refers to. */
  public static final SourcePosition NONE = new SourcePosition(0, 0, 0, 0);

  @Override
  public String toString() {
    return line + ":" + column;
  }
}
