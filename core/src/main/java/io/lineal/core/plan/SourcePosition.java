package io.lineal.core.plan;

/** A span of the job's SQL text; lines and columns start at 1, and the end is inclusive. */
public record SourcePosition(int line, int column, int endLine, int endColumn) {
  @Override
  public String toString() {
    return line + ":" + column;
  }
}
