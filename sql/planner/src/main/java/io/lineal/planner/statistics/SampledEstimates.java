package io.lineal.planner.statistics;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Layout;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Fallibility;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.statistics.SampledValue.Rows;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Follows a table's columns through the operators, and replaces guesses about them by the pilot's
 * results.
 */
final class SampledEstimates {
  private SampledEstimates() {}

  static Estimate markScan(Estimate estimate, LogicalNode.Scan scan) {
    if (scan.columns().isEmpty() || !Measurements.getCurrent().maySample(scan.table())) {
      return estimate;
    }
    Rows rows = new Rows(scan.table(), scan.columns().getFirst(), List.of(), List.of());
    Map<ColumnReference, Integer> fields = Lists.zipToMap(scan.columns(), scan.fields());
    return estimate.mapColumns(
        (column, value) ->
            value.withSampled(
                new SampledValue(
                    rows,
                    new ColumnReference(
                        Objects.requireNonNull(fields.get(column)), column.type()))));
  }

  /**
   * The statistics estimate the conjuncts that they can, and the pilot the others among the sampled
   * rows that pass those. Ranges of 1,024 rows would often miss one day of a year.
   */
  static Estimate applyFilter(Estimate input, List<Expression> conjuncts) {
    Map<Expression, SampledValue> sampled = resolveConjuncts(input, conjuncts);
    if (sampled.isEmpty()) {
      return FilterEstimator.applyConjuncts(input, conjuncts);
    }
    Rows before = sampled.values().iterator().next().rows();
    Rows after = before.addFilters(Lists.map(sampled.values(), SampledValue::value));
    List<Expression> guessed =
        Lists.filter(sampled.keySet(), conjunct -> FilterEstimator.isGuessed(input, conjunct));
    List<Expression> conditions = new ArrayList<>(before.filters());
    sampled.forEach(
        (conjunct, value) -> {
          if (!guessed.contains(conjunct)) {
            conditions.add(value.value());
          }
        });
    // A flag is guessed to keep most rows, which is safe, so it alone is not worth a sample.
    double selectivity =
        guessed.stream().allMatch(ColumnReference.class::isInstance)
            ? Double.NaN
            : Measurements.getCurrent().getPilot().measureSelectivity(after, conditions);
    Estimate result = FilterEstimator.applyConjuncts(input, conjuncts);
    if (!Double.isNaN(selectivity)) {
      double rowCount =
          FilterEstimator.applyConjuncts(
                  input, Lists.filter(conjuncts, conjunct -> !guessed.contains(conjunct)))
              .rowCount();
      result = result.withRowCount(rowCount * selectivity);
    }
    return result.mapColumns(
        (_, column) -> {
          SampledValue value = column.sampled();
          return value != null && value.rows().scanColumn().equals(before.scanColumn())
              ? column.withSampled(new SampledValue(after, value.value()))
              : column;
        });
  }

  /**
   * Returns the conjuncts that the pilot can evaluate on the same scan as the first such conjunct.
   */
  private static Map<Expression, SampledValue> resolveConjuncts(
      Estimate input, List<Expression> conjuncts) {
    Map<Expression, SampledValue> sampled = new LinkedHashMap<>();
    ColumnReference scanColumn = null;
    for (Expression conjunct : conjuncts) {
      // A recheck's prefilter has removed its rows already.
      SampledValue value =
          Expressions.isCall(conjunct, Fallibility.RECHECK)
              ? null
              : SampledValue.resolveValue(conjunct, input);
      if (value != null && (scanColumn == null || scanColumn.equals(value.rows().scanColumn()))) {
        scanColumn = value.rows().scanColumn();
        sampled.put(conjunct, value);
      }
    }
    return sampled;
  }

  /** Adds what the pilot knows of {@code call}, whose result a projection computes. */
  static ColumnEstimate refineColumn(ColumnEstimate column, Expression.Call call, Estimate input) {
    SampledValue sampled = SampledValue.resolveValue(call, input);
    if (sampled == null) {
      return column;
    }
    double width =
        call.type().getLayout() == Layout.BYTES
            ? Measurements.getCurrent().getPilot().measureWidth(sampled)
            : Double.NaN;
    return column
        .withByteWidth(Double.isNaN(width) ? column.byteWidth() : width)
        .withSampled(sampled);
  }

  static double measureMaxShare(Estimate input, List<? extends Expression> keys) {
    SampledValue hash = resolveHash(input, keys);
    return hash == null ? 0 : Measurements.getCurrent().getPilot().measureMaxShare(hash);
  }

  static double measureRangeShare(Estimate input, List<? extends Expression> keys) {
    SampledValue hash = resolveHash(input, keys);
    return hash == null ? Double.NaN : Measurements.getCurrent().getPilot().measureRangeShare(hash);
  }

  private static @Nullable SampledValue resolveHash(
      Estimate input, List<? extends Expression> keys) {
    return SampledValue.resolveValue(
        Expressions.createCall("xxhash64", DataType.BIGINT, keys.toArray(Expression[]::new)),
        input);
  }
}
