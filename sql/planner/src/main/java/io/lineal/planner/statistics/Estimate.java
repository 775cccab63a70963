package io.lineal.planner.statistics;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.Call;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.expression.Expression.Literal;
import io.lineal.core.type.TypeKind;
import io.lineal.planner.logical.CastProperties;
import io.lineal.planner.logical.Lists;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;

/** The estimated size of a relation. It steers the plan, and never decides a result (F24). */
public record Estimate(double rowCount, Map<ColumnReference, ColumnEstimate> columns) {
  public Estimate {
    rowCount = Math.clamp(rowCount, 1, 1e30);
  }

  public double getByteCount() {
    return rowCount * getRowWidth(columns.keySet());
  }

  public double getRowWidth(Collection<ColumnReference> selected) {
    double width = 0;
    for (ColumnReference column : selected) {
      width += getColumn(column).byteWidth();
    }
    return Math.max(width, 1);
  }

  /** Estimates the number of distinct combinations of {@code keys}. */
  public double countGroups(Collection<? extends Expression> keys) {
    return Math.min(
        rowCount,
        getDomainSizesByTable(keys).stream().reduce(1.0, (first, second) -> first * second));
  }

  /**
   * Estimates the number of possible values of a join key. Keys from different tables are often
   * correlated, so only one table counts.
   */
  double getJoinDomainSize(Collection<? extends Expression> keys) {
    return getDomainSizesByTable(keys).stream().reduce(1.0, Math::max);
  }

  private Collection<Double> getDomainSizesByTable(Collection<? extends Expression> keys) {
    Map<Double, Double> sizesByTable = new HashMap<>();
    for (Expression key : keys) {
      ColumnEstimate column = getColumn(key);
      sizesByTable.merge(
          column.tableRowCount(),
          column.domainSize(),
          (first, second) -> Math.min(first * second, column.tableRowCount()));
    }
    return sizesByTable.values();
  }

  /** Returns a count of distinct {@code keys} that statistics support; 1 if they support none. */
  public double countMeasuredGroups(Collection<ColumnReference> keys) {
    double groupCount = 1;
    for (ColumnReference key : keys) {
      ColumnEstimate column = getColumn(key);
      groupCount =
          Math.max(groupCount, column.measured() ? Math.min(rowCount, column.domainSize()) : 1);
    }
    return groupCount;
  }

  public ColumnEstimate getColumn(Expression expression) {
    return switch (expression) {
      case ColumnReference column when columns.containsKey(column) -> columns.get(column);
      case Literal _ ->
          new ColumnEstimate(
              1,
              true,
              1,
              ColumnEstimate.getDefaultWidth(expression.type()),
              Double.NaN,
              Double.NaN);
      case Call call when call.callId() == null && call.type().kind() != TypeKind.BOOLEAN ->
          deriveColumn(call, ColumnEstimate.getDefaultWidth(call.type()));
      default -> ColumnEstimate.createUnknown(expression.type(), rowCount);
    };
  }

  private ColumnEstimate deriveColumn(Call call, double width) {
    List<Expression> arguments = call.arguments();
    if (CastProperties.isLossless(call)
        && call.type().scale() == arguments.getFirst().type().scale()) {
      return getColumn(arguments.getFirst());
    }
    List<ColumnEstimate> inputs = Lists.map(arguments, this::getColumn);
    double domainSize = 1;
    double tableRowCount = 1;
    for (ColumnEstimate input : inputs) {
      domainSize *= input.domainSize();
      tableRowCount = Math.max(tableRowCount, input.tableRowCount());
    }
    domainSize = Math.min(domainSize, FunctionDomains.findUpperBound(call, inputs));
    tableRowCount = Math.max(tableRowCount, rowCount);
    return new ColumnEstimate(
        Math.min(domainSize, tableRowCount), false, tableRowCount, width, Double.NaN, Double.NaN);
  }

  /**
   * Returns the share of the rows with the most frequent {@code keys}; 0 if the pilot finds none.
   */
  public double measureMaxKeyShare(List<? extends Expression> keys) {
    return SampledEstimates.measureMaxShare(this, keys);
  }

  /**
   * Returns the share of the rows whose {@code keys} are the most frequent ones of their sampled
   * range, which is near 1 if the table is clustered by them. NaN if the pilot has no sample.
   */
  public double measureRangeShare(List<? extends Expression> keys) {
    return SampledEstimates.measureRangeShare(this, keys);
  }

  Estimate mapColumns(BiFunction<ColumnReference, ColumnEstimate, ColumnEstimate> mapper) {
    Map<ColumnReference, ColumnEstimate> newColumns = new HashMap<>(columns);
    newColumns.replaceAll(mapper);
    return new Estimate(rowCount, newColumns);
  }

  Estimate withRowCount(double newRowCount) {
    return new Estimate(newRowCount, columns);
  }

  Estimate withColumn(ColumnReference column, ColumnEstimate estimate) {
    Map<ColumnReference, ColumnEstimate> newColumns = new HashMap<>(columns);
    newColumns.put(column, estimate);
    return new Estimate(rowCount, newColumns);
  }

  /**
   * Returns the estimate of a relation in which {@code outputs} have the values of {@code sources}.
   */
  Estimate projectColumns(List<ColumnReference> outputs, List<? extends Expression> sources) {
    return new Estimate(rowCount, Lists.zipToMap(outputs, Lists.map(sources, this::projectColumn)));
  }

  private ColumnEstimate projectColumn(Expression source) {
    return source instanceof Call call
        ? SampledEstimates.refineColumn(getColumn(call), call, this)
        : getColumn(source);
  }
}
