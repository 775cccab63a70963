package io.lineal.planner.analyzer.dataframe;

import io.lineal.planner.analyzer.query.FrameScope;
import io.lineal.planner.analyzer.query.QueryContext;
import io.lineal.planner.analyzer.query.Relation;
import io.lineal.planner.parser.Frame;
import org.apache.calcite.sql.SqlIdentifier;
import org.jspecify.annotations.Nullable;

/** The DataFrame plan around a query. {@code analyzer} is null if the query is in none. */
public record EnclosingFrame(@Nullable FrameAnalyzer analyzer) implements FrameScope {
  public static final FrameScope NONE = new EnclosingFrame(null);

  @Override
  public Relation analyzeFrame(Frame frame, QueryContext context) {
    FrameAnalyzer inner = new FrameAnalyzer(frame);
    return inner
        .readStep(frame.result().id(), context.withFrame(new EnclosingFrame(inner)))
        .relation();
  }

  @Override
  public @Nullable Relation findStep(SqlIdentifier name, QueryContext context) {
    return analyzer != null && analyzer.hasStep(name)
        ? analyzer.readStep(name, context).relation()
        : null;
  }

  @Override
  public boolean isInsideFrame() {
    return analyzer != null;
  }

  @Override
  public FrameScope getTopLevel() {
    return NONE;
  }
}
