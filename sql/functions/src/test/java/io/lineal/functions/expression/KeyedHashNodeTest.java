package io.lineal.functions.expression;

import static io.lineal.functions.TestExpressions.ENVIRONMENT;
import static io.lineal.functions.TestExpressions.FUNCTIONS;
import static io.lineal.functions.TestExpressions.createPage;
import static io.lineal.functions.TestExpressions.evaluateValues;
import static io.lineal.functions.TestExpressions.getValues;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.column.Column;
import io.lineal.core.column.DictionaryColumn;
import io.lineal.core.column.LongColumn;
import io.lineal.core.expression.Expression;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.functions.ScalarEvaluator;
import java.util.List;
import org.junit.jupiter.api.Test;

class KeyedHashNodeTest {
  @Test
  void hashesTheCurrentContentOfAReusedDictionary() {
    Expression call =
        new Expression.Call(
            "keyed_hash",
            List.of(
                new Expression.Literal("key", DataType.STRING),
                new Expression.ColumnReference(0, DataType.BIGINT)),
            DataType.createStruct(
                List.of(new Field("a", DataType.BIGINT), new Field("b", DataType.BIGINT))),
            null);
    long[] entries = {1, 2};
    Column column = new DictionaryColumn(3, new int[] {0, 1, 0}, new LongColumn(2, entries, null));
    ScalarEvaluator evaluator = FUNCTIONS.compileExpression(call, ENVIRONMENT);
    evaluator.evaluate(createPage(column));
    entries[0] = 3;

    assertThat(getValues(call.type(), evaluator.evaluate(createPage(column))))
        .isEqualTo(evaluateValues(call, new LongColumn(3, new long[] {3, 2, 3}, null)));
  }
}
