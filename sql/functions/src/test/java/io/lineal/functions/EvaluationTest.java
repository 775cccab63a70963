package io.lineal.functions;

import static io.lineal.core.type.DataType.BIGINT;
import static io.lineal.core.type.DataType.STRING;
import static io.lineal.functions.TestExpressions.ENVIRONMENT;
import static io.lineal.functions.TestExpressions.FUNCTIONS;
import static io.lineal.functions.TestExpressions.createColumn;
import static io.lineal.functions.TestExpressions.createPage;
import static io.lineal.functions.TestExpressions.evaluateColumn;
import static io.lineal.functions.TestExpressions.evaluateValues;
import static io.lineal.functions.TestExpressions.getValues;
import static io.lineal.functions.TestExpressions.parseExpression;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.column.Column;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.DictionaryColumn;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.Page;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.expression.Expression;
import io.lineal.core.type.DataType;
import io.lineal.functions.value.ColumnOperations;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The evaluation rules that do not depend on a particular function. */
class EvaluationTest {
  private static final FlatColumn DIVISORS = createColumn(BIGINT, 2, 0, null, 5);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "if(x = 0, NULL, 10 div x)",
        "case(x <> 0, 10 div x, x = 7, 1 div 0, NULL)",
        "10 div nullif(x, 0)"
      })
  void untakenBranchRaisesNoError(String text) {
    assertThat(evaluateValues(parseExpression(text, BIGINT), DIVISORS))
        .containsExactly(5L, null, null, 2L);
  }

  @Test
  void logicalOperatorsAndCoalesceSkipDecidedRows() {
    assertThat(evaluateValues(parseExpression("x <> 0 AND 10 div x > 2", BIGINT), DIVISORS))
        .containsExactly(true, false, null, false);
    assertThat(evaluateValues(parseExpression("x = 0 OR 10 div x > 2", BIGINT), DIVISORS))
        .containsExactly(true, true, null, false);
    assertThat(evaluateValues(parseExpression("coalesce(x, 1 div x, 9)", BIGINT), DIVISORS))
        .containsExactly(2L, 0L, 9L, 5L);
  }

  @Test
  void unreferencedDictionaryEntryRaisesNoErrorButReferencedOneDoes() {
    FlatColumn dictionary = createColumn(STRING, "1", "bad", "3");
    ScalarEvaluator evaluator =
        FUNCTIONS.compileExpression(parseExpression("CAST(x AS INT)", STRING), ENVIRONMENT);
    Column result =
        evaluator.evaluate(createPage(new DictionaryColumn(4, new int[] {0, 2, 2, 0}, dictionary)));
    assertThat(getValues(DataType.INT, result)).containsExactly(1L, 3L, 3L, 1L);
    assertThatThrownBy(
            () ->
                evaluator.evaluate(createPage(new DictionaryColumn(1, new int[] {1}, dictionary))))
        .hasMessageContaining("CAST('bad' AS INT) failed");
  }

  @Test
  void dictionaryResultsAreReusedOnlyForTheSameDictionary() {
    ScalarEvaluator evaluator =
        FUNCTIONS.compileExpression(parseExpression("upper(x)", STRING), ENVIRONMENT);
    Page page =
        createPage(new DictionaryColumn(3, new int[] {0, 1, 0}, createColumn(STRING, "a", "b")));
    assertThat(((DictionaryColumn) evaluator.evaluate(page)).dictionary())
        .isSameAs(((DictionaryColumn) evaluator.evaluate(page)).dictionary());
    Page other =
        createPage(new DictionaryColumn(3, new int[] {0, 1, 0}, createColumn(STRING, "c", "d")));
    assertThat(getValues(STRING, evaluator.evaluate(other))).containsExactly("C", "D", "C");
  }

  @Test
  void volatileCallIsDrawnPerRowAndNeverShared() {
    Column constant = ColumnOperations.createConstant(1, 1000);
    Expression sum = parseExpression("x + rand()", BIGINT);
    Page result =
        FUNCTIONS
            .compileProjection(List.of(sum, sum), ENVIRONMENT)
            .projectPage(createPage(constant));
    assertThat(getValues(DataType.DOUBLE, result.getColumn(0)))
        .doesNotHaveDuplicates()
        .doesNotContainAnyElementsOf(getValues(DataType.DOUBLE, result.getColumn(1)));
    assertThat(evaluateValues(parseExpression("uuid()"), constant))
        .doesNotHaveDuplicates()
        .allMatch(text -> UUID.fromString((String) text).version() == 4);
    assertThat(evaluateValues(parseExpression("stage_attempt_id()"), constant))
        .containsOnly(ENVIRONMENT.stageAttemptId());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "coalesce(nullif(floor(rand() * 2), 0), 1) = 1",
        "floor(rand() * 2) IN (0, 1)",
        "not(between(floor(rand() * 2), 1, 0))",
        "length(regexp_extract(if(rand() < 0.5, 'a', 'xxa'), '(a)')) = 1"
      })
  void volatileArgumentIsEvaluatedOnce(String text) {
    assertThat(evaluateValues(parseExpression(text), ColumnOperations.createConstant(1, 1000)))
        .containsOnly(true);
  }

  @Test
  void commonSubexpressionIsEvaluatedOnce() {
    Expression product = parseExpression("x * y", BIGINT, BIGINT);
    Page result =
        FUNCTIONS
            .compileProjection(List.of(product, product), ENVIRONMENT)
            .projectPage(createPage(DIVISORS, DIVISORS));
    assertThat(result.getColumn(0)).isSameAs(result.getColumn(1));
  }

  @Test
  void fieldOfConstantArrayOfStructsIsAnArray() {
    assertThat(
            evaluateValues(parseExpression("get_field(array(struct(1, 'a'), NULL), 1)"), DIVISORS))
        .hasSize(4)
        .containsOnly(Arrays.asList("a", null));
  }

  @Test
  void emptyPageEvaluatesNothing() {
    assertThat(evaluateValues(parseExpression("x + 1 div 0", BIGINT), createColumn(BIGINT)))
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "2147483647 + 1|ARITHMETIC_OVERFLOW|2147483647 + 1 failed: the result is outside the range of INT. Cast an argument to a wider type",
        "1.5 / 0|DIVIDE_BY_ZERO|1.5 / 0 failed: division by zero",
        "CAST(300 AS TINYINT)|ARITHMETIC_OVERFLOW|CAST(300 AS TINYINT) failed: the result is outside the range of TINYINT. Cast to a wider type, or use TRY_CAST",
        "CAST('1x' AS DATE)|INVALID_CAST|CAST('1x' AS DATE) failed: the text is not a valid DATE",
        "parse_url('a b', 'HOST')|INVALID_FUNCTION_ARGUMENT|parse_url('a b', 'HOST') failed: Illegal character in path at index 1",
        "to_date('2027-13-45', 'yyyy-MM-dd')|INVALID_FUNCTION_ARGUMENT|. Correct the value, or guard the call",
        "lower(array(1))|SQL_INVALID|Cannot apply lower to (ARRAY<INT>)",
        "lowr('a')|SQL_INVALID|Unknown function 'lowr'"
      })
  void errorNamesTheValues(String text, ErrorCode code, String message) {
    assertThatThrownBy(() -> evaluateColumn(parseExpression(text)))
        .hasMessageContaining(message)
        .isInstanceOfSatisfying(
            LinealException.class, error -> assertThat(error.getCode()).isEqualTo(code));
  }

  /** Every row of a page must have the value that it has alone, whatever the encodings are. */
  @Test
  void randomExpressionsAgreeAcrossEncodingsAndPageSizes() {
    Random random = new Random(7);
    for (int i = 0; i < 600; i++) {
      String text = generateCondition(random, 3);
      Expression condition = parseExpression(text, BIGINT, BIGINT, STRING);
      ScalarEvaluator evaluator = FUNCTIONS.compileExpression(condition, ENVIRONMENT);
      RowSelector selector = FUNCTIONS.compilePredicate(condition, ENVIRONMENT);
      for (int rowCount : new int[] {20, 3, 40}) {
        Page page =
            createPage(
                generateColumn(random, BIGINT, rowCount),
                generateColumn(random, BIGINT, rowCount),
                generateColumn(random, STRING, rowCount));
        List<Object> expected =
            IntStream.range(0, rowCount)
                .mapToObj(row -> evaluateAlone(evaluator, page, row))
                .toList();
        assertThat(getValues(DataType.BOOLEAN, evaluator.evaluate(page)))
            .as(text)
            .isEqualTo(expected);
        int[] rows = new int[rowCount];
        assertThat(Arrays.copyOf(rows, selector.selectRows(page, rows)))
            .as(text)
            .isEqualTo(
                IntStream.range(0, rowCount)
                    .filter(row -> Boolean.TRUE.equals(expected.get(row)))
                    .toArray());
      }
    }
  }

  private static Object evaluateAlone(ScalarEvaluator evaluator, Page page, int row) {
    Column[] columns =
        Arrays.stream(page.gatherRows(new int[] {row}, 0, 1).columns())
            .map(Column::flatten)
            .toArray(Column[]::new);
    return JavaValues.getValue(DataType.BOOLEAN, evaluator.evaluate(createPage(columns)), 0);
  }

  private static Column generateColumn(Random random, DataType type, int rowCount) {
    FlatColumn entries =
        type.equals(STRING)
            ? createColumn(type, "", "ab", "b1é", "12", null)
            : createColumn(type, 0, 1, -2, 3, null);
    int[] ids = random.ints(rowCount, 0, 4 + random.nextInt(2)).toArray();
    return switch (random.nextInt(5)) {
      case 0 -> new ConstantColumn(rowCount, entries.gatherRows(ids, 0, 1));
      case 1, 2 -> new DictionaryColumn(rowCount, ids, entries);
      default -> entries.gatherRows(ids, 0, rowCount);
    };
  }

  private static String generateCondition(Random random, int depth) {
    return expandChoice(
        random,
        depth,
        List.of("isnull(x)", "z LIKE '%b%'", "y > 0", "NULL = 1"),
        List.of(
            "(B AND B)",
            "(B OR B)",
            "not(B)",
            "(I < I)",
            "(I <=> I)",
            "(S = S)",
            "(I IN (I, I))",
            "(I IN (0, 1, 2, 5))",
            "between(I, I, I)",
            "isnotnull(S)",
            "if(B, B, B)"));
  }

  private static String generateInteger(Random random, int depth) {
    return expandChoice(
        random,
        depth,
        List.of("x", "y", "1", "(x + y)"),
        List.of(
            "(I + I)",
            "(I * I)",
            "case(B, I, B, I, I)",
            "coalesce(I, I)",
            "nullif(I, I)",
            "try_mod(I, I)",
            "length(S)",
            "TRY_CAST(S AS BIGINT)",
            "get(array(I, I), I)",
            "greatest(I, I)"));
  }

  private static String generateString(Random random, int depth) {
    return expandChoice(
        random,
        depth,
        List.of("z", "'ab'"),
        List.of(
            "concat(S, S)",
            "upper(S)",
            "if(B, S, S)",
            "coalesce(S, S)",
            "CAST(I AS STRING)",
            "regexp_extract(S, '(.)(.)', 1)",
            "regexp_extract(z, '(.)(.)', 2)",
            "get_json_object(S, '$')"));
  }

  /** Replaces the placeholders B, I and S of a random template with subexpressions. */
  private static String expandChoice(
      Random random, int depth, List<String> leaves, List<String> templates) {
    List<String> choices = depth == 0 || random.nextInt(6) == 0 ? leaves : templates;
    return Pattern.compile("\\b[BIS]\\b")
        .matcher(choices.get(random.nextInt(choices.size())))
        .replaceAll(
            placeholder ->
                Matcher.quoteReplacement(
                    switch (placeholder.group()) {
                      case "B" -> generateCondition(random, depth - 1);
                      case "I" -> generateInteger(random, depth - 1);
                      default -> generateString(random, depth - 1);
                    }));
  }
}
