package io.lineal.planner.deferral;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.planner.logical.Fallibility;
import io.lineal.planner.logical.JoinKind;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Join;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What the output of an operator has of the inactive rows of a sparse source. */
sealed interface RowFlow {
  /** The operator does not depend on which rows are active. */
  enum Independent implements RowFlow {
    INSTANCE
  }

  /**
   * A default row stands for each of those rows, to which a lookup must still apply {@code steps}.
   *
   * @param defaults the value of each column in such a row, over the columns of the source and of
   *     the steps' joins
   * @param sources the columns that have the value of a source's column in the active rows too
   * @param joinBack the last join with a result of the active rows
   */
  record Carried(
      Map<ColumnReference, Expression> defaults,
      List<Step> steps,
      Map<ColumnReference, ColumnReference> sources,
      @Nullable Join joinBack)
      implements RowFlow {
    Carried addStep(Step step) {
      return new Carried(defaults, Lists.append(steps, step), sources, joinBack);
    }

    Carried addDefaults(Map<ColumnReference, ? extends Expression> added) {
      Map<ColumnReference, Expression> values = new HashMap<>(defaults);
      values.putAll(added);
      return new Carried(values, steps, sources, joinBack);
    }
  }

  /**
   * The output is complete, as after a join that drops all inactive rows.
   *
   * @param sources the columns that are NULL or have a source column of one active row per row
   */
  record Reduced(Map<ColumnReference, ColumnReference> sources) implements RowFlow {
    /** The flow after a lookup that restores the inactive rows. */
    static final Reduced RESTORED = new Reduced(Map.of());
  }

  /**
   * An operator that the default row passes unchanged, and that the lookup repeats for the inactive
   * rows: a filter, a join with a small input, or a projection that can fail.
   *
   * @param inputIndex the input of {@code node} that has the default row
   * @param expressions those of {@code node} that must be evaluated, with the default values
   */
  record Step(LogicalNode node, int inputIndex, List<Expression> expressions) {
    boolean canFail() {
      return expressions.stream().anyMatch(Fallibility::canFail)
          || (node instanceof Join join && join.kind() == JoinKind.SINGLE);
    }
  }

  default Map<ColumnReference, ColumnReference> sources() {
    return Map.of();
  }
}
