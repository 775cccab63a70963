package io.lineal.planner.analyzer.query;

import io.lineal.planner.parser.Frame;
import org.apache.calcite.sql.SqlIdentifier;
import org.jspecify.annotations.Nullable;

/**
 * Lets SQL refer to DataFrames. The two nest in each other: a DataFrame step can be a query, and
 * that query can read other steps, as in {@code $2 = query()((SELECT a FROM $1))}.
 */
public interface FrameScope {
  Relation analyzeFrame(Frame frame, QueryContext context);

  /**
   * Returns the rows of the enclosing DataFrame plan's step {@code name}, or null if it has none.
   */
  @Nullable Relation findStep(SqlIdentifier name, QueryContext context);

  boolean isInsideFrame();

  /** Returns the scope of a statement, which no DataFrame plan encloses. */
  FrameScope getTopLevel();
}
