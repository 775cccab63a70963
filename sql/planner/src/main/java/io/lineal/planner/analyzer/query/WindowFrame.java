package io.lineal.planner.analyzer.query;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.expression.Expression.Literal;
import io.lineal.core.plan.WindowCall.BoundKind;
import io.lineal.core.type.DataType;
import io.lineal.core.type.TypeKind;
import io.lineal.planner.logical.ExpressionFactory;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.WindowFunction;
import io.lineal.planner.parser.SqlErrors;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlWindow;
import org.jspecify.annotations.Nullable;

/** The ROWS or RANGE clause of a window. */
record WindowFrame(boolean range, Bound start, Bound end) {
  /** One end; for a RANGE offset, {@code value} is the sort key with the offset applied. */
  record Bound(BoundKind kind, long rowOffset, @Nullable Expression value) {
    Bound(BoundKind kind) {
      this(kind, 0, null);
    }

    WindowFunction.Bound bindValue(Function<Expression, ColumnReference> columns) {
      return new WindowFunction.Bound(kind, rowOffset, value == null ? null : columns.apply(value));
    }
  }

  private static final WindowFrame WHOLE_PARTITION =
      new WindowFrame(
          false,
          new Bound(BoundKind.UNBOUNDED_PRECEDING),
          new Bound(BoundKind.UNBOUNDED_FOLLOWING));

  /** Refuses a frame that {@code function} would ignore, except the one that it always has. */
  static void checkFrameUse(String function, SqlWindow window) {
    boolean running =
        getKind(window.getLowerBound()) == BoundKind.UNBOUNDED_PRECEDING
            && getKind(window.getUpperBound()) == BoundKind.CURRENT_ROW;
    boolean implied =
        switch (function) {
          case "lag", "lead" -> false;
          case "cume_dist" -> running && !window.isRows();
          default -> running && window.isRows();
        };
    if (window.getLowerBound() != null && ignoresFrame(function) && !implied) {
      throw SqlErrors.createInvalid(window, function + " takes no ROWS or RANGE frame");
    }
  }

  private static boolean ignoresFrame(String function) {
    return WindowAnalyzer.isWindowFunction(function) && !function.equals("nth_value");
  }

  /** Analyzes the frame. For a RANGE offset, it may replace the element of {@code sortKeys}. */
  static WindowFrame analyzeFrame(
      SqlWindow window,
      List<SortItem> sortItems,
      List<Expression> sortKeys,
      ExpressionAnalyzer analyzer) {
    SqlNode lower = window.getLowerBound();
    SqlNode upper = window.getUpperBound();
    if (lower == null) {
      return sortKeys.isEmpty()
          ? WHOLE_PARTITION
          : new WindowFrame(true, WHOLE_PARTITION.start, new Bound(BoundKind.CURRENT_ROW));
    }
    BoundKind startKind = getKind(lower);
    BoundKind endKind = getKind(upper);
    if (startKind == BoundKind.UNBOUNDED_FOLLOWING
        || endKind == BoundKind.UNBOUNDED_PRECEDING
        || startKind.compareTo(endKind) > 0) {
      throw SqlErrors.createInvalid(
          window, "A frame cannot run from " + startKind + " to " + endKind);
    }
    Function<@Nullable SqlNode, Bound> boundAnalyzer =
        node ->
            node instanceof SqlCall offset && window.isRows()
                ? new Bound(
                    getKind(node),
                    analyzer.context().evaluateCount(offset.operand(0), "A ROWS offset"),
                    null)
                : new Bound(getKind(node));
    if (window.isRows() || !(lower instanceof SqlCall || upper instanceof SqlCall)) {
      return new WindowFrame(
          !window.isRows(), boundAnalyzer.apply(lower), boundAnalyzer.apply(upper));
    }
    if (sortKeys.size() != 1) {
      throw SqlErrors.createInvalid(
          window, "A RANGE frame with an offset needs exactly one ORDER BY key");
    }
    return analyzeRangeOffsets(window, sortItems.getFirst().descending(), sortKeys, analyzer);
  }

  private static WindowFrame analyzeRangeOffsets(
      SqlWindow window,
      boolean descending,
      List<Expression> sortKeys,
      ExpressionAnalyzer analyzer) {
    ExpressionFactory factory = analyzer.context().factory();
    Expression key = analyzer.builder().evaluateOnce(sortKeys.getFirst());
    Expression operand = factory.createCast(key, getOperandType(key.type()));
    List<@Nullable SqlNode> nodes = Arrays.asList(window.getLowerBound(), window.getUpperBound());
    Map<Integer, Expression> values = new HashMap<>();
    for (int i = 0; i < nodes.size(); i++) {
      if (nodes.get(i) instanceof SqlCall bound) {
        Expression offset =
            ExpressionAnalyzer.analyzeConstant(
                analyzer.context(), bound.operand(0), "a RANGE offset");
        if (!(offset instanceof Literal literal)
            || literal.value() == null
            || literal.value().startsWith("-")) {
          throw SqlErrors.createInvalid(
              bound.operand(0), "A RANGE offset must be a constant that is not negative");
        }
        values.put(
            i,
            analyzer.createCall(
                bound,
                (getKind(bound) == BoundKind.PRECEDING) == descending ? "+" : "-",
                operand,
                roundOffset(offset, key.type(), factory)));
      }
    }
    DataType type =
        SqlErrors.callAt(
            window,
            () ->
                factory.findCommonType(
                    Lists.map(Lists.append(values.values(), key), Expression::type)));
    if (type.kind() == TypeKind.DECIMAL
        && values.values().stream().anyMatch(value -> value.type().scale() < key.type().scale())) {
      throw SqlErrors.createUnsupported(
          window, "A RANGE offset that does not fit in 38 digits beside a key of " + key.type());
    }
    values.replaceAll((_, value) -> factory.createCast(value, type));
    sortKeys.set(0, factory.createCast(key, type));
    return new WindowFrame(
        true,
        new Bound(getKind(nodes.get(0)), 0, values.get(0)),
        new Bound(getKind(nodes.get(1)), 0, values.get(1)));
  }

  /** As in Spark, a numeric offset has no more fractional digits than the key. */
  private static Expression roundOffset(
      Expression offset, DataType key, ExpressionFactory factory) {
    if (!key.isNumeric() || !offset.type().isNumeric()) {
      return offset;
    }
    boolean fits =
        !key.isFloatingPoint()
            && !offset.type().isFloatingPoint()
            && offset.type().scale() <= key.scale();
    return fits ? offset : factory.createCast(offset, key.isIntegral() ? DataType.BIGINT : key);
  }

  /** Returns the type in which key + offset neither overflows nor loses a digit of its fraction. */
  private static DataType getOperandType(DataType key) {
    int maxPrecision = DataType.MAX_DECIMAL_PRECISION - 1;
    // The sum needs one more digit, and takes it from a fraction of over 6 digits.
    if (key.precision() > maxPrecision && key.scale() > 6 && key.scale() <= maxPrecision) {
      return DataType.createDecimal(maxPrecision, key.scale());
    }
    return key.isIntegral() ? DataType.BIGINT : key;
  }

  private static BoundKind getKind(@Nullable SqlNode bound) {
    if (bound == null || SqlWindow.isCurrentRow(bound)) {
      return BoundKind.CURRENT_ROW;
    }
    if (bound instanceof SqlCall) {
      return bound.getKind() == SqlKind.PRECEDING ? BoundKind.PRECEDING : BoundKind.FOLLOWING;
    }
    return SqlWindow.isUnboundedPreceding(bound)
        ? BoundKind.UNBOUNDED_PRECEDING
        : BoundKind.UNBOUNDED_FOLLOWING;
  }

  /** Returns the equivalent frame for {@code function} that depends least on peer rows. */
  WindowFrame simplifyFor(String function, boolean ignoreNulls) {
    boolean readsFirstRow =
        function.equals("first_value")
            && !ignoreNulls
            && start.kind() == BoundKind.UNBOUNDED_PRECEDING
            && end.kind() == BoundKind.CURRENT_ROW;
    return ignoresFrame(function) || readsFirstRow ? WHOLE_PARTITION : this;
  }

  List<Expression> getOperands() {
    return Stream.of(start.value(), end.value()).filter(Objects::nonNull).toList();
  }
}
