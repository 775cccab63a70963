package io.lineal.functions.expression;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.column.Column;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.DictionaryColumn;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.expression.Expression;
import io.lineal.core.type.DataType;
import io.lineal.functions.RowSelector;
import io.lineal.functions.TestExpressions;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FlagNodeTest {
  private static final FlatColumn TRUTH_VALUES =
      TestExpressions.createColumn(DataType.BOOLEAN, true, false, null);

  /** A projection evaluates the same expression with the general nodes. */
  @Test
  void selectsTheRowsWhoseValueIsTrue() {
    Random random = new Random(1);
    for (int round = 0; round < 500; round++) {
      String text = createText(random, 4);
      Expression predicate =
          TestExpressions.parseExpression(
              text, DataType.BOOLEAN, DataType.BOOLEAN, DataType.BOOLEAN);
      assertThat(FlagNode.isFlagExpression(predicate)).as(text).isTrue();
      RowSelector selector =
          TestExpressions.FUNCTIONS.compilePredicate(predicate, TestExpressions.ENVIRONMENT);
      for (int rowCount : List.of(30, 80, 5)) {
        Column[] columns =
            Stream.generate(() -> createColumn(random, rowCount)).limit(3).toArray(Column[]::new);
        List<Object> values = TestExpressions.evaluateValues(predicate, columns);
        int[] rows = new int[rowCount];
        int count = selector.selectRows(TestExpressions.createPage(columns), rows);
        assertThat(Arrays.copyOf(rows, count))
            .as(text)
            .isEqualTo(
                IntStream.range(0, rowCount)
                    .filter(row -> Boolean.TRUE.equals(values.get(row)))
                    .toArray());
      }
    }
  }

  private static String createText(Random random, int depth) {
    String column = List.of("x", "y", "z").get(random.nextInt(3));
    return switch (random.nextInt(depth == 0 ? 4 : 12)) {
      case 0, 1 -> column;
      case 2 -> "is_null(" + column + ")";
      case 3 -> "is_not_null(" + column + ")";
      case 4, 5 -> "not(" + createText(random, depth - 1) + ")";
      default ->
          (random.nextBoolean() ? "and(" : "or(")
              + String.join(
                  ", ",
                  Stream.generate(() -> createText(random, depth - 1))
                      .limit(random.nextInt(2, 4))
                      .toList())
              + ")";
    };
  }

  private static Column createColumn(Random random, int rowCount) {
    int[] ids = random.ints(rowCount, 0, random.nextInt(2, 4)).toArray();
    return switch (random.nextInt(4)) {
      case 0 -> new ConstantColumn(rowCount, TRUTH_VALUES.gatherRows(ids, 0, 1));
      case 1 -> new DictionaryColumn(rowCount, ids, TRUTH_VALUES);
      default -> TRUTH_VALUES.gatherRows(ids, 0, rowCount);
    };
  }
}
