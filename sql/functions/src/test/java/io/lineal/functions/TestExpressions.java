package io.lineal.functions;

import io.lineal.core.column.Column;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.Page;
import io.lineal.core.expression.Expression;
import io.lineal.core.text.TypeParser;
import io.lineal.core.type.DataType;
import io.lineal.core.type.IntervalField;
import io.lineal.functions.kernel.Environment;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Parses and evaluates the subset of Spark SQL expressions that the tests use. */
public final class TestExpressions {
  public static final Functions FUNCTIONS = FunctionRegistry.create(List.of());
  public static final Environment ENVIRONMENT =
      new Environment(ZoneId.of("America/Los_Angeles"), 1_600_000_000_000_000L, 77);

  private static final Pattern TOKEN =
      Pattern.compile(
          "'(?:[^'\\\\]++|\\\\.)*+'|\\d[\\d.]*(?:e-?\\d+)?[YSLDF]?|\\w+|<=>|<>|<=|>=|\\S");
  private static final List<Set<String>> OPERATORS_BY_PRECEDENCE =
      List.of(
          Set.of("OR"),
          Set.of("AND"),
          Set.of("=", "<>", "<", "<=", ">", ">=", "<=>", "LIKE", "ILIKE", "IN"),
          Set.of("&", "|", "^"),
          Set.of("+", "-"),
          Set.of("*", "/", "%", "div"));

  private final Functions functions;
  private final List<DataType> columnTypes;
  private final Deque<String> tokens = new ArrayDeque<>();

  private TestExpressions(Functions functions, String text, List<DataType> columnTypes) {
    this.functions = functions;
    this.columnTypes = columnTypes;
    TOKEN.matcher(text).results().forEach(token -> tokens.add(token.group()));
    tokens.add("");
  }

  /** The columns are named x, y and z. Any other bare name is a string, like a unit. */
  public static Expression parseExpression(String text, DataType... columnTypes) {
    return parseExpression(FUNCTIONS, text, columnTypes);
  }

  public static Expression parseExpression(
      Functions functions, String text, DataType... columnTypes) {
    TestExpressions parser = new TestExpressions(functions, text, List.of(columnTypes));
    Expression expression = parser.readOperators(0);
    parser.requireToken("");
    return expression;
  }

  public static Page createPage(Column... columns) {
    return new Page(columns.length == 0 ? 1 : columns[0].rowCount(), columns);
  }

  public static FlatColumn createColumn(DataType type, Object... values) {
    return JavaValues.createColumn(type, Arrays.asList(values));
  }

  public static Column evaluateColumn(Expression expression, Column... columns) {
    return FUNCTIONS.compileExpression(expression, ENVIRONMENT).evaluate(createPage(columns));
  }

  public static List<Object> evaluateValues(Expression expression, Column... columns) {
    return getValues(expression.type(), evaluateColumn(expression, columns));
  }

  public static List<Object> getValues(DataType type, Column column) {
    return IntStream.range(0, column.rowCount())
        .mapToObj(row -> JavaValues.getValue(type, column, row))
        .toList();
  }

  private Expression readOperators(int precedence) {
    if (precedence == OPERATORS_BY_PRECEDENCE.size()) {
      Expression operand = readOperand();
      return skipToken("[") ? createCall("get_item", operand, readArguments("]")) : operand;
    }
    Expression left = readOperators(precedence + 1);
    while (OPERATORS_BY_PRECEDENCE.get(precedence).contains(tokens.getFirst())) {
      String operator = tokens.removeFirst();
      left =
          createCall(
              operator,
              left,
              operator.equals("IN") && skipToken("(")
                  ? readArguments(")")
                  : List.of(readOperators(precedence + 1)));
    }
    return left;
  }

  private Expression readOperand() {
    String token = tokens.removeFirst();
    if (token.equals("-") || Character.isDigit(token.charAt(0))) {
      return parseNumber(token.equals("-") ? token + tokens.removeFirst() : token);
    }
    if (token.startsWith("'")) {
      return new Expression.Literal(
          token.substring(1, token.length() - 1).translateEscapes(), DataType.STRING);
    }
    return switch (token) {
      case "(" -> readArguments(")").getFirst();
      case "NULL" -> new Expression.Literal(null, DataType.NULL);
      case "TRUE", "FALSE" -> JavaValues.createLiteral(DataType.BOOLEAN, token.equals("TRUE"));
      case "x", "y", "z" ->
          new Expression.ColumnReference(
              token.charAt(0) - 'x', columnTypes.get(token.charAt(0) - 'x'));
      case "CAST", "TRY_CAST" -> readCast(token.toLowerCase(Locale.ROOT));
      case "INTERVAL" ->
          parseInterval(
              Long.parseLong(tokens.removeFirst().replace("'", "")), tokens.removeFirst());
      case "DATE", "TIMESTAMP", "TIMESTAMP_NTZ" -> {
        DataType type = TypeParser.parseType(token);
        yield JavaValues.createLiteral(
            type,
            evaluateValues(new Expression.Call("cast", List.of(readOperand()), type, null))
                .getFirst());
      }
      default ->
          skipToken("(")
              ? createCall(token, readArguments(")"))
              : new Expression.Literal(token, DataType.STRING);
    };
  }

  private Expression readCast(String name) {
    requireToken("(");
    Expression value = readOperators(0);
    requireToken("AS");
    StringBuilder typeText = new StringBuilder();
    for (int depth = 0; depth > 0 || !skipToken(")"); ) {
      String token = tokens.removeFirst();
      depth += token.equals("(") ? 1 : token.equals(")") ? -1 : 0;
      typeText.append(token).append(' ');
    }
    return new Expression.Call(
        name, List.of(value), TypeParser.parseType(typeText.toString()), null);
  }

  private List<Expression> readArguments(String closingToken) {
    List<Expression> arguments = new ArrayList<>();
    while (!skipToken(closingToken)) {
      skipToken(",");
      arguments.add(readOperators(0));
    }
    return arguments;
  }

  private Expression createCall(String name, Expression first, List<Expression> others) {
    return createCall(name, Stream.concat(Stream.of(first), others.stream()).toList());
  }

  /** Casts the arguments as the planner does. */
  private Expression createCall(String name, List<Expression> arguments) {
    Functions.Signature signature = functions.resolveFunction(name, arguments);
    List<Expression> castArguments = new ArrayList<>();
    for (int i = 0; i < arguments.size(); i++) {
      DataType type = signature.argumentTypes().get(i);
      castArguments.add(
          arguments.get(i).type().equals(type)
              ? arguments.get(i)
              : new Expression.Call("cast", List.of(arguments.get(i)), type, null));
    }
    return new Expression.Call(signature.name(), castArguments, signature.resultType(), null);
  }

  private static Expression parseNumber(String text) {
    String digits = text.replaceFirst("[YSLDF]$", "");
    return switch (text.substring(digits.length())) {
      case "Y" -> new Expression.Literal(digits, DataType.TINYINT);
      case "S" -> new Expression.Literal(digits, DataType.SMALLINT);
      case "L" -> new Expression.Literal(digits, DataType.BIGINT);
      case "F" -> JavaValues.createLiteral(DataType.FLOAT, Float.parseFloat(digits));
      case String suffix when suffix.equals("D") || digits.contains("e") ->
          JavaValues.createLiteral(DataType.DOUBLE, Double.parseDouble(digits));
      default -> {
        BigDecimal value = new BigDecimal(digits);
        yield digits.contains(".") || value.unscaledValue().bitLength() > 31
            ? JavaValues.createLiteral(
                DataType.createDecimal(Math.max(value.precision(), value.scale()), value.scale()),
                value)
            : new Expression.Literal(digits, DataType.INT);
      }
    };
  }

  private static Expression parseInterval(long count, String unit) {
    IntervalField field = IntervalField.valueOf(unit);
    return JavaValues.createLiteral(
        IntervalField.createType(field, field), count * field.getUnit());
  }

  private boolean skipToken(String expected) {
    return tokens.getFirst().equals(expected) && tokens.remove(expected);
  }

  private void requireToken(String expected) {
    if (!skipToken(expected)) {
      throw new IllegalArgumentException("Expected '" + expected + "' before " + tokens);
    }
  }
}
