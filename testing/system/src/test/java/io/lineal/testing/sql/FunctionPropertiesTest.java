package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.error.LinealException;
import io.lineal.core.expression.Expression;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.PlanNode;
import io.lineal.functions.BuiltInFunctions;
import io.lineal.functions.FunctionRegistry;
import io.lineal.functions.catalog.FunctionProperties.Failure;
import io.lineal.functions.catalog.FunctionProperties.Trait;
import io.lineal.functions.catalog.Overload;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Fallibility;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares what the planner concludes from each function's declaration with its behaviour. */
class FunctionPropertiesTest {
  private static final int SEED = Integer.getInteger("lineal.first_seed", 0);
  private static final int SAMPLE_COUNT = Integer.getInteger("lineal.sample_count", 6);

  /** The text of a byte array. */
  private static final String ARRAY_ADDRESS = "\\[B@\\w+";

  /** The rows of a query, or its error. */
  private record Outcome(@Nullable String rows, @Nullable String error) {}

  @TempDir static Path directory;

  private final List<String> violations = new ArrayList<>();
  private int totalCallCount;
  private int nullArgumentCount;

  @Test
  void scalarFunctionsBehaveAsDeclared() {
    for (ExpressionTemplate template : ExpressionTemplate.listTemplates()) {
      Random random = createRandom(template);
      SampleValues samples = new SampleValues(template);
      for (int i = 0; i < SAMPLE_COUNT; i++) {
        checkCall(template, drawArguments(template, samples, random), random.nextInt(3) == 0);
      }
    }

    assertThat(violations).isEmpty();
    assertThat(totalCallCount).isGreaterThan(100 * SAMPLE_COUNT);
    assertThat(nullArgumentCount).isGreaterThan(10 * SAMPLE_COUNT);
  }

  @Test
  void everyFunctionRaisesTheErrorOfItsFirstArgument() {
    int plannedCount = 0;
    for (ExpressionTemplate template : ExpressionTemplate.listTemplates()) {
      List<String> values =
          drawArguments(template, new SampleValues(template), createRandom(template));
      String sql =
          formatQuery(
              template.fillPlaceholders(i -> i == 0 ? "raise_error('bad')" : "c" + i), values);
      // TYPEOF does not evaluate its argument.
      JobPlan plan = values.isEmpty() || sql.contains("typeof(") ? null : planIfValid(sql);
      if (plan != null) {
        plannedCount++;
        if (runPlan(plan).error() == null) {
          violations.add("Drops the error: " + sql);
        }
      }
    }

    assertThat(violations).isEmpty();
    assertThat(plannedCount).isGreaterThan(300);
  }

  private static Random createRandom(ExpressionTemplate template) {
    return new Random(SEED * 0x9E3779B97F4A7C15L + template.text().hashCode());
  }

  private static List<String> drawArguments(
      ExpressionTemplate template, SampleValues samples, Random random) {
    List<String> types = SampleValues.drawElement(template.signatures(), random);
    List<String> values = new ArrayList<>();
    for (int index = 0; index < template.getParameterCount(); index++) {
      String type = samples.drawType(index < types.size() ? types.get(index) : "ANY", random);
      values.add(samples.drawValue(type, index, random));
    }
    return values;
  }

  /** With {@code usesLiterals}, only the first argument is a column. */
  private void checkCall(ExpressionTemplate template, List<String> values, boolean usesLiterals) {
    String text =
        template.fillPlaceholders(i -> usesLiterals && i > 0 ? "(" + values.get(i) + ")" : "c" + i);
    String sql = formatQuery(text, values);
    JobPlan plan = planIfValid(sql);
    if (plan == null
        || !(plan.stages().getLast().root() instanceof PlanNode.Project project)
        || !(project.getInputs().getFirst() instanceof PlanNode.Values input)
        || !(project.expressions().getFirst() instanceof Expression.Call call)) {
      return;
    }
    Outcome outcome = runPlan(plan);
    if (!outcome.equals(runPlan(plan))) {
      violations.add("Not deterministic: " + sql);
    }
    if (!Fallibility.canFail(call) && !hasPattern(call)) {
      totalCallCount++;
      if (outcome.error() != null) {
        violations.add("Not total: " + sql + ": " + outcome.error());
      }
    }
    boolean propagatesNull = Expressions.hasTrait(call, Trait.PROPAGATES_NULL);
    List<Expression> operands =
        propagatesNull
            ? call.arguments()
            : call.arguments()
                .subList(0, Expressions.hasTrait(call, Trait.PROPAGATES_FIRST_NULL) ? 1 : 0);

    if (outcome.rows() != null
        && operands.stream().anyMatch(operand -> isNullColumn(operand, input))) {
      nullArgumentCount++;
      if (!outcome.rows().equals("[[null]]")) {
        violations.add("Does not propagate NULL: " + sql);
      }
    }
    if (Expressions.hasTrait(call, Trait.COMPARES_VALUES)
        && call.arguments().stream().noneMatch(Expression.Call.class::isInstance)
        && sql.contains("'-0.0'")
        && !outcome.equals(runQuery(sql.replace("'-0.0'", "'0.0'")))) {
      violations.add("Distinguishes equal values: " + sql);
    }
  }

  /** A malformed literal pattern fails, and the samples include such patterns. */
  private static boolean hasPattern(Expression expression) {
    return expression instanceof Expression.Call call
        && (FunctionRegistry.getProperties(call).failure() == Failure.ON_MALFORMED_PATTERN
            || call.arguments().stream().anyMatch(FunctionPropertiesTest::hasPattern));
  }

  private static boolean isNullColumn(Expression operand, PlanNode.Values values) {
    return operand instanceof Expression.ColumnReference column
        && Expressions.isNull(values.rows().getFirst().get(column.index()));
  }

  private static String formatQuery(String expression, List<String> values) {
    return "SELECT %s FROM VALUES (%s) t(%s)"
        .formatted(
            expression,
            String.join(", ", Stream.concat(values.stream(), Stream.of("0")).toList()),
            IntStream.rangeClosed(0, values.size())
                .mapToObj(i -> "c" + i)
                .collect(Collectors.joining(", ")));
  }

  static Stream<String> listAggregateSignatures() {
    return listAggregates().map(Overload::getSignature);
  }

  private static Stream<Overload> listAggregates() {
    return IntStream.range(0, BuiltInFunctions.FAMILY_COUNT)
        .mapToObj(BuiltInFunctions::createFamily)
        .flatMap(family -> family.getOverloads().stream())
        .filter(Overload::isAggregate);
  }

  @ParameterizedTest
  @MethodSource("listAggregateSignatures")
  void aggregateBehavesAsDeclared(String signature) {
    Overload overload =
        listAggregates()
            .filter(candidate -> candidate.getSignature().equals(signature))
            .findFirst()
            .orElseThrow();
    String[] parameters =
        signature
            .substring(signature.indexOf('(') + 1, signature.lastIndexOf(") -> "))
            .split(", ", -1);
    String sketchFunction = findSketchFunction(overload.getName());
    List<String> arguments =
        new ArrayList<>(
            List.of(
                parameters[0].equals("BINARY") && sketchFunction != null
                    ? "(SELECT %s(%s))"
                        .formatted(sketchFunction, sketchFunction.endsWith("float") ? "1F" : "1")
                    : formatArgument(parameters[0])));
    for (int i = 1; i < parameters.length && !parameters[i].endsWith("?"); i++) {
      arguments.add(parameters[i].startsWith("ARRAY") ? "array(0.5D)" : "0.5D");
    }
    String call = "SELECT %s(%s) r".formatted(overload.getName(), String.join(", ", arguments));
    String rows = " FROM (SELECT id, id % 7 + 1 v FROM range(20))";
    String expectedEmpty =
        switch (overload.getEmptyResult()) {
          case NULL -> "[[null]]";
          case ZERO -> "[[0]]";
          case EMPTY_ARRAY -> "[[[]]]";
        };

    assertThat(runQuery(call + rows + " WHERE id < 0")).isEqualTo(new Outcome(expectedEmpty, null));
    Outcome expected = runQuery(call + rows);
    assertThat(expected.error()).isNull();
    if (overload.getProperties().hasTrait(Trait.IGNORES_DUPLICATES)) {
      assertThat(runQuery(call + rows + " WHERE id < 7")).isEqualTo(expected);
    }
    if (Stream.of(Trait.COMBINES_WITH_SUM, Trait.COMBINES_WITH_ITSELF)
        .anyMatch(overload.getProperties()::hasTrait)) {
      // Beside a DISTINCT call, the planner aggregates each part and combines the results.
      assertThat(
              runQuery(
                  "SELECT r FROM (" + call + ", count(DISTINCT id % 3) n" + rows + ") WHERE n = 3"))
          .isEqualTo(expected);
    }
  }

  /** Returns the aggregate whose results {@code name} merges, or null. */
  private static @Nullable String findSketchFunction(String name) {
    String source = name.replaceFirst("_(union|intersection|merge)_agg", "_sketch_agg");
    return source.equals(name) ? null : source;
  }

  private static String formatArgument(String parameterType) {
    return switch (parameterType) {
      case "BOOLEAN" -> "v > 3";
      case "INTERVAL_DAY_TIME" -> "v * INTERVAL 1 HOUR";
      case "INTERVAL_YEAR_MONTH" -> "v * INTERVAL 1 MONTH";
      case "BINARY" -> "binary(string(v))";
      case "DECIMAL", "FLOAT", "DOUBLE", "STRING" -> "CAST(v AS " + parameterType + ")";
      default -> "v";
    };
  }

  private static JobPlan planQuery(String sql) {
    return PlanRunner.planQuery(sql, PlanRunner.createCatalog(directory), Map.of());
  }

  /** Returns null for arguments that the function refuses at planning time. */
  private static @Nullable JobPlan planIfValid(String sql) {
    try {
      return planQuery(sql);
    } catch (LinealException e) {
      return null;
    }
  }

  private static Outcome runQuery(String sql) {
    return runPlan(planQuery(sql));
  }

  private static Outcome runPlan(JobPlan plan) {
    try {
      return new Outcome(
          PlanRunner.runPlan(plan, directory).toString().replaceAll(ARRAY_ADDRESS, "BINARY"), null);
    } catch (LinealException e) {
      return new Outcome(null, e.getCode().toString());
    }
  }
}
