package io.lineal.testing.sql;

import java.util.List;
import java.util.Random;
import java.util.function.Function;

/** Generates expressions that mean the same in Spark SQL and DuckDB, and cannot fail. */
final class RandomExpressions {
  enum Type {
    INTEGER,
    DECIMAL,
    STRING,
    DATE,
    BOOLEAN
  }

  record Value(String sql, Type type) {}

  /** Generates a subquery expression of a type, given the columns that it may refer to. */
  interface Subqueries {
    String generateSubquery(Type type, List<Value> outerColumns);
  }

  private final Random random;

  RandomExpressions(Random random) {
    this.random = random;
  }

  <T> T chooseElement(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  String chooseText(String... values) {
    return chooseElement(List.of(values));
  }

  boolean drawChance(int percent) {
    return random.nextInt(100) < percent;
  }

  /** Returns a column of the type, or a constant if there is none. */
  String chooseColumn(Type type, List<Value> columns) {
    List<Value> candidates = columns.stream().filter(column -> column.type() == type).toList();
    return candidates.isEmpty() ? generateConstant(type) : chooseElement(candidates).sql();
  }

  Type chooseType() {
    return drawChance(50) ? Type.INTEGER : chooseElement(List.of(Type.values()));
  }

  String generateConstant(Type type) {
    return switch (type) {
      case INTEGER -> drawChance(4) ? "CAST(NULL AS INT)" : "(" + random.nextInt(-1, 12) + " + 0)";
      case DECIMAL -> "(" + random.nextInt(9) + ".25 + 0)";
      case STRING -> "lower('s" + random.nextInt(12) + "')";
      case DATE -> "DATE '2026-01-%02d'".formatted(random.nextInt(1, 20));
      case BOOLEAN -> chooseText("(1 = 1)", "(1 = 1)", "(1 = 0)");
    };
  }

  /** Generates an expression; {@code subqueries} is null where none is allowed. */
  String generateExpression(Type type, List<Value> columns, int depth, Subqueries subqueries) {
    if (depth <= 0 || drawChance(type == Type.BOOLEAN ? 8 : 40)) {
      return drawChance(88) ? chooseColumn(type, columns) : generateConstant(type);
    }
    if (subqueries != null && drawChance(type == Type.BOOLEAN ? 22 : 12)) {
      return subqueries.generateSubquery(type, columns);
    }
    Function<Type, String> operand =
        operandType -> generateExpression(operandType, columns, depth - 1, subqueries);
    if (drawChance(type == Type.BOOLEAN ? 5 : 30)) {
      return drawChance(50)
          ? "COALESCE(%s, %s)".formatted(operand.apply(type), operand.apply(type))
          : "CASE WHEN %s THEN %s%s END"
              .formatted(
                  operand.apply(Type.BOOLEAN),
                  operand.apply(type),
                  drawChance(70) ? " ELSE " + operand.apply(type) : "");
    }
    return switch (type) {
      case INTEGER ->
          switch (random.nextInt(5)) {
            case 0 -> "(%s %% %d)".formatted(operand.apply(type), random.nextInt(2, 7));
            case 1 -> chooseText("length", "ascii") + "(" + operand.apply(Type.STRING) + ")";
            case 2 -> "NULLIF(%s, %s)".formatted(operand.apply(type), operand.apply(type));
            default ->
                "(%s %s %s)"
                    .formatted(operand.apply(type), chooseText("+", "-"), operand.apply(type));
          };
      case DECIMAL ->
          "(%s %s %s)"
              .formatted(
                  operand.apply(type),
                  chooseText("+", "-"),
                  operand.apply(drawChance(50) ? type : Type.INTEGER));
      case STRING ->
          drawChance(50)
              ? "substr(%s, 1, 2)".formatted(operand.apply(type))
              : "(%s || %s)".formatted(operand.apply(type), operand.apply(type));
      case DATE ->
          "%s(%s, %s)"
              .formatted(chooseText("least", "greatest"), operand.apply(type), operand.apply(type));
      case BOOLEAN -> "(" + generatePredicate(operand) + ")";
    };
  }

  private String generatePredicate(Function<Type, String> operand) {
    Type type = chooseType();
    return switch (random.nextInt(12)) {
      case 0, 1 -> operand.apply(Type.BOOLEAN) + " OR " + operand.apply(Type.BOOLEAN);
      case 2 -> operand.apply(Type.BOOLEAN) + " AND " + operand.apply(Type.BOOLEAN);
      case 3 -> "NOT " + operand.apply(Type.BOOLEAN);
      case 4 -> operand.apply(type) + chooseText(" IS NULL", " IS NOT NULL");
      case 5 ->
          "%s %s (%s, %s)"
              .formatted(
                  operand.apply(type),
                  chooseText("IN", "NOT IN"),
                  generateConstant(type),
                  generateConstant(type));
      case 6 ->
          "%s %s %s AND %s"
              .formatted(
                  operand.apply(type),
                  chooseText("BETWEEN", "NOT BETWEEN"),
                  generateConstant(type),
                  operand.apply(type));
      case 7 -> {
        String common = operand.apply(Type.BOOLEAN);
        yield "(%s AND %s) OR (%s AND %s)"
            .formatted(common, operand.apply(Type.BOOLEAN), operand.apply(Type.BOOLEAN), common);
      }
      case 8 -> operand.apply(type) + " " + chooseComparison() + " " + generateConstant(type);
      default -> operand.apply(type) + " " + chooseComparison() + " " + operand.apply(type);
    };
  }

  String chooseComparison() {
    return chooseText("=", "<>", "<", "<=", ">", ">=", "IS DISTINCT FROM", "IS NOT DISTINCT FROM");
  }

  /** Generates an aggregate call; {@code plain} omits what a window does not allow. */
  String generateAggregate(Type type, List<Value> columns, boolean plain) {
    String function =
        switch (type) {
          case INTEGER -> chooseText("count", "count", "sum", "min", "max");
          case DECIMAL -> chooseText("sum", "sum", "min", "max");
          default -> chooseText("min", "max");
        };
    // An argument without a column of its own query would belong to the enclosing query.
    String argument =
        generateExpression(function.equals("count") ? chooseType() : type, columns, 1, null);
    String call =
        function.equals("count") && drawChance(40)
            ? "count(*)"
            : "%s(%s%s)".formatted(function, !plain && drawChance(30) ? "DISTINCT " : "", argument);
    return !plain && drawChance(15)
        ? "%s FILTER (WHERE %s)".formatted(call, generateExpression(Type.BOOLEAN, columns, 1, null))
        : call;
  }
}
