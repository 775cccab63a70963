package io.lineal.functions;

import static io.lineal.functions.TestExpressions.ENVIRONMENT;
import static io.lineal.functions.TestExpressions.FUNCTIONS;
import static io.lineal.functions.TestExpressions.createPage;
import static io.lineal.functions.TestExpressions.evaluateColumn;
import static io.lineal.functions.TestExpressions.parseExpression;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.column.ArrayColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.DictionaryColumn;
import io.lineal.core.column.Page;
import io.lineal.core.error.LinealException;
import io.lineal.core.expression.Expression;
import io.lineal.core.text.ValueFormatter;
import io.lineal.core.type.DataType;
import io.lineal.functions.catalog.Accumulator;
import io.lineal.functions.value.ColumnOperations;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares types and values with those recorded from Spark 4.3.0. Each scalar expression runs with
 * constant, flat and dictionary arguments, and each aggregate both directly and through its states.
 */
class SparkCompatibilityTest {
  private static final Set<String> LITERAL_FUNCTIONS =
      Set.of("extract", "from_json", "named_struct");
  private static final Set<String> SCALED_FUNCTIONS = Set.of("round", "bround", "floor", "ceil");

  static Stream<Arguments> readCases() throws IOException {
    List<String> templates = readLines("expressions.txt");
    List<String> results = readLines("results.txt");
    assertThat(results).hasSameSizeAs(templates);
    return IntStream.range(0, templates.size())
        .mapToObj(i -> Arguments.of(templates.get(i), List.of(results.get(i).split("\t", -1))));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("readCases")
  void matchesSpark(String template, List<String> sparkResults) throws IOException {
    Map<String, String> knownDifferences =
        readLines("differences.txt").stream()
            .map(line -> line.split("\t", 2))
            .collect(Collectors.toMap(fields -> fields[0], fields -> fields[1]));
    List<String> expressions = expandTemplate(template);
    assertThat(sparkResults).hasSameSizeAs(expressions);
    List<String> mismatches = new ArrayList<>();
    for (int i = 0; i < expressions.size(); i++) {
      String text = expressions.get(i);
      String expected = knownDifferences.getOrDefault(text, sparkResults.get(i));
      Set<String> actual = new LinkedHashSet<>();
      for (int mode = 0; mode < 3; mode++) {
        actual.add(formatResult(text, mode));
      }
      if (!actual.equals(Set.of(expected))) {
        mismatches.add("\nDIFF " + text + " gives " + actual + " instead of " + expected);
      }
    }
    assertThat(String.join("", mismatches)).isEmpty();
  }

  private static String formatResult(String text, int mode) {
    try {
      String[] parts = text.split(" FROM ", 2);
      if (parts.length == 1) {
        Expression expression = parseExpression(text);
        return formatValue(
            expression.type(),
            mode == 0 ? evaluateColumn(expression) : evaluateOnColumns(expression, mode == 2));
      }
      Expression array = parseExpression(parts[1]);
      ArrayColumn source = (ArrayColumn) evaluateColumn(array).flatten();
      Expression.Call call =
          (Expression.Call) parseExpression(parts[0], array.type().getElementType());
      Page arguments =
          FUNCTIONS
              .compileProjection(call.arguments(), ENVIRONMENT)
              .projectPage(createPage(source.elements()));
      return formatValue(call.type(), aggregateRows(call, arguments, mode));
    } catch (LinealException e) {
      return "ERROR";
    }
  }

  /** Mode 0 adds the rows, mode 1 merges a partial state, and mode 2 merges one state per row. */
  private static Column aggregateRows(Expression.Call call, Page arguments, int mode) {
    List<DataType> types = call.arguments().stream().map(Expression::type).toList();
    Accumulator partial = FUNCTIONS.createAccumulator(call.function(), types);
    partial.addInput(1, new int[arguments.rowCount()], arguments);
    if (mode == 0) {
      return partial.getResults(0, 1);
    }
    Page states = mode == 1 ? partial.getStates(0, 1) : partial.convertToStates(arguments);
    Accumulator merged = FUNCTIONS.createAccumulator(call.function(), types);
    merged.addStates(1, new int[states.rowCount()], states);
    return merged.getResults(0, 1);
  }

  /** Evaluates the middle of three equal rows, so that offsets do not start at zero. */
  private static Column evaluateOnColumns(Expression expression, boolean usesDictionaries) {
    List<Column> columns = new ArrayList<>(List.of(ColumnOperations.createConstant(0, 3)));
    Expression rewritten = replaceLiterals(expression, columns);
    if (usesDictionaries) {
      columns.replaceAll(column -> new DictionaryColumn(3, new int[] {2, 2, 0}, column.flatten()));
    }
    return evaluateColumn(rewritten, columns.toArray(Column[]::new))
        .gatherRows(new int[] {1}, 0, 1);
  }

  private static Expression replaceLiterals(Expression expression, List<Column> columns) {
    if (!(expression instanceof Expression.Call call)) {
      columns.add(evaluateColumn(expression).gatherRows(new int[3], 0, 3).flatten());
      return new Expression.ColumnReference(columns.size() - 1, expression.type());
    }
    List<Expression> arguments = new ArrayList<>();
    for (Expression argument : call.arguments()) {
      boolean mustStayLiteral =
          (LITERAL_FUNCTIONS.contains(call.function()) && argument.type().equals(DataType.STRING))
              || (SCALED_FUNCTIONS.contains(call.function()) && arguments.size() == 1)
              || (call.function().equals("like") && arguments.size() == 2);
      arguments.add(mustStayLiteral ? argument : replaceLiterals(argument, columns));
    }
    return new Expression.Call(call.function(), arguments, call.type(), null);
  }

  private static String formatValue(DataType type, Column column) {
    String typeName =
        type.toString()
            .toLowerCase(Locale.ROOT)
            .replace(", ", ",")
            .replace(": ", ":")
            .replace("null", "void")
            .replace("_day_time", " day to second")
            .replace("_year_month", " year to month");
    return typeName
        + "="
        + (column.isNull(0)
            ? "NULL"
            : ValueFormatter.create(type, ENVIRONMENT.timeZone())
                .formatValue(column, 0)
                .replace("\n", "\\n"));
  }

  private static List<String> expandTemplate(String template) {
    int start = template.indexOf('«');
    int end = template.indexOf('»');
    return start < 0
        ? List.of(template)
        : Arrays.stream(template.substring(start + 1, end).split("¦", -1))
            .flatMap(
                choice ->
                    expandTemplate(
                        template.substring(0, start) + choice + template.substring(end + 1))
                        .stream())
            .toList();
  }

  private static List<String> readLines(String name) throws IOException {
    try (InputStream input = SparkCompatibilityTest.class.getResourceAsStream("/spark/" + name)) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> !line.startsWith("#"))
          .toList();
    }
  }
}
