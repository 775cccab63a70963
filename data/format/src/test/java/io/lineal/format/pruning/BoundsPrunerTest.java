package io.lineal.format.pruning;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.column.JavaValues;
import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.Literal;
import io.lineal.core.type.DataType;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BoundsPrunerTest {
  private static final Expression COLUMN = new Expression.ColumnReference(0, DataType.INT);
  private static final List<String> COMPARISONS = List.of("=", "<>", "<", "<=", ">", ">=");

  private final Random random = new Random(1);

  @Test
  void neverExcludesBoundsWithAMatchingRow() {
    int excludedCount = 0;
    for (int i = 0; i < 20_000; i++) {
      Expression predicate = generatePredicate(3);
      List<Integer> rows =
          Stream.generate(this::generateValue).limit(1 + random.nextInt(3)).toList();
      List<Integer> values = rows.stream().filter(Objects::nonNull).sorted().toList();
      ColumnBounds bounds =
          values.isEmpty()
              ? new ColumnBounds(null, null, true, false)
              : new ColumnBounds(
                  createInt(values.getFirst()),
                  createInt(values.getLast()),
                  values.size() < rows.size(),
                  true);

      if (!BoundsPruner.mayMatch(predicate, _ -> bounds)) {
        excludedCount++;
        assertThat(rows)
            .as("%s", predicate)
            .noneMatch(row -> Objects.equals(evaluateExpression(predicate, row), 1));
      }
    }
    assertThat(excludedCount).isGreaterThan(5000);
  }

  @Test
  void assumesThatFloatingPointColumnsHoldNaN() {
    Expression column = new Expression.ColumnReference(0, DataType.DOUBLE);
    ColumnBounds bounds = new ColumnBounds(createDouble(0.0), createDouble(1), false, true);

    assertThat(BoundsPruner.mayMatch(createCall(">", column, createDouble(5)), _ -> bounds))
        .isTrue();
    assertThat(BoundsPruner.mayMatch(createCall("=", column, createDouble(-0.0)), _ -> bounds))
        .isTrue();
    assertThat(BoundsPruner.mayMatch(createCall("<", column, createDouble(-1)), _ -> bounds))
        .isFalse();
  }

  @Test
  void looksThroughWideningCasts() {
    DataType decimal = DataType.createDecimal(12, 2);
    Expression cast = new Expression.Call("cast", List.of(COLUMN), decimal, null);
    ColumnBounds bounds = ColumnBounds.createConstant(createInt(3));

    assertThat(
            BoundsPruner.mayMatch(
                createCall(">", cast, JavaValues.createLiteral(decimal, new BigDecimal("2.99"))),
                _ -> bounds))
        .isTrue();
    assertThat(
            BoundsPruner.mayMatch(
                createCall(">", cast, JavaValues.createLiteral(decimal, new BigDecimal("3.00"))),
                _ -> bounds))
        .isFalse();
  }

  @Test
  void allowsForAnyTimeZoneInTemporalCasts() {
    Expression cast =
        new Expression.Call(
            "cast",
            List.of(new Expression.ColumnReference(0, DataType.TIMESTAMP)),
            DataType.DATE,
            null);
    ColumnBounds bounds =
        ColumnBounds.createConstant(
            JavaValues.createLiteral(DataType.TIMESTAMP, Instant.parse("1969-07-20T12:00:00Z")));

    assertThat(
            IntStream.rangeClosed(17, 23)
                .filter(
                    day ->
                        BoundsPruner.mayMatch(
                            createCall(
                                "=",
                                cast,
                                JavaValues.createLiteral(
                                    DataType.DATE, LocalDate.of(1969, 7, day))),
                            _ -> bounds)))
        .containsExactly(19, 20, 21);
  }

  private Expression generatePredicate(int depth) {
    String comparison = COMPARISONS.get(random.nextInt(COMPARISONS.size()));
    return switch (random.nextInt(depth == 0 ? 4 : 7)) {
      case 0 -> createCall(comparison, COLUMN, createInt(generateValue()));
      case 1 -> createCall(comparison, createInt(generateValue()), COLUMN);
      case 2 -> createCall(random.nextBoolean() ? "is_null" : "is_not_null", COLUMN);
      case 3 -> createCall("in", COLUMN, createInt(generateValue()), createInt(generateValue()));
      case 4 -> createCall("not", generatePredicate(depth - 1));
      default ->
          createCall(
              random.nextBoolean() ? "and" : "or",
              generatePredicate(depth - 1),
              generatePredicate(depth - 1));
    };
  }

  private Integer generateValue() {
    return random.nextInt(6) == 0 ? null : random.nextInt(5);
  }

  /** Evaluates with three-valued logic; a boolean is 0 or 1. */
  private static Integer evaluateExpression(Expression expression, Integer row) {
    if (!(expression instanceof Expression.Call call)) {
      return expression instanceof Literal literal
          ? Optional.ofNullable(literal.value()).map(Integer::valueOf).orElse(null)
          : row;
    }
    List<Integer> values =
        call.arguments().stream().map(argument -> evaluateExpression(argument, row)).toList();
    Integer left = values.getFirst();
    Integer right = values.getLast();
    Boolean result =
        switch (call.function()) {
          case "is_null" -> left == null;
          case "is_not_null" -> left != null;
          case "and" ->
              values.contains(0) ? Boolean.FALSE : values.contains(null) ? null : Boolean.TRUE;
          case "or" ->
              values.contains(1) ? Boolean.TRUE : values.contains(null) ? null : Boolean.FALSE;
          case "in" ->
              (left != null && values.lastIndexOf(left) > 0)
                  ? Boolean.TRUE
                  : values.contains(null) ? null : Boolean.FALSE;
          case "not" -> left == null ? null : left == 0;
          default ->
              values.contains(null)
                  ? null
                  : call.function().contains(left < right ? "<" : left > right ? ">" : "=");
        };
    return result == null ? null : result ? 1 : 0;
  }

  private static Expression createCall(String function, Expression... arguments) {
    return new Expression.Call(function, List.of(arguments), DataType.BOOLEAN, null);
  }

  private static Literal createInt(Integer value) {
    return JavaValues.createLiteral(DataType.INT, value);
  }

  private static Literal createDouble(double value) {
    return JavaValues.createLiteral(DataType.DOUBLE, value);
  }
}
