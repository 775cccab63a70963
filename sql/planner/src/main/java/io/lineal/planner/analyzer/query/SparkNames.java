package io.lineal.planner.analyzer.query;

import io.lineal.core.column.JavaValues;
import io.lineal.core.expression.Expression.Literal;
import io.lineal.core.plan.PythonFunction;
import io.lineal.core.text.ValueFormatter;
import io.lineal.core.type.DataType;
import io.lineal.functions.type.TypeCoercion;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.parser.LiteralMask;
import io.lineal.planner.parser.SqlErrors;
import io.lineal.planner.parser.SqlText;
import io.lineal.planner.parser.Syntax;
import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlWindow;

/** Gives an expression without an alias the name that Spark gives it, such as {@code (a + 1)}. */
public record SparkNames(Scope scope, QueryContext context) {
  public String getColumnName(SqlNode node) {
    if (node instanceof SqlIdentifier name) {
      return name.names.getLast();
    }
    SqlNode castOperand =
        switch (Syntax.unwrap(node)) {
          case Syntax.Cast cast -> cast.operand();
          case Syntax.FunctionCall call when FunctionAnalyzer.isCast(call) ->
              call.arguments().getFirst();
          case null, default -> null;
        };
    // The cast of a whole column keeps its name, unlike that of a field or of another cast.
    if (castOperand instanceof SqlIdentifier name
        && (ColumnPath.isFrameColumn(name)
            || ColumnPath.resolveName(scope, name).names().size() == 1)) {
      return name.names.getLast();
    }
    String windowName = TimeWindow.findName(node);
    if (windowName != null) {
      return windowName;
    }
    Printer printer = new Printer(this, Set.of(), new ArrayList<>());
    String name = printer.format(node);
    LiteralNames literalNames = context.namespace().literalNames;
    // The name of a call omits some of its arguments.
    if (printer.values().stream().anyMatch(name::contains)) {
      literalNames.addName(name);
    }
    return name;
  }

  /**
   * Formats one name.
   *
   * @param parameters those of the enclosing lambdas
   * @param values receives each part of the name that a redaction must remove
   */
  record Printer(SparkNames names, Set<String> parameters, List<String> values) {
    String format(SqlNode node) {
      if (node.isA(SqlKind.QUERY)) {
        return "scalarsubquery()";
      }
      return switch (Syntax.unwrap(node)) {
        case Syntax.Constant(Literal literal) -> formatConstant(literal);
        case Syntax.Cast cast -> formatCast(cast, node);
        case Syntax.Case cases -> formatCase(cases);
        case Syntax.FunctionCall call -> formatCall(call);
        case Syntax.SelectItem item ->
            format(item.expression()) + " AS " + item.aliases().getFirst();
        case Syntax.Lambda lambda ->
            "lambdafunction(%s%s)"
                .formatted(
                    new Printer(
                            names,
                            Set.copyOf(Lists.concat(parameters, lambda.parameters())),
                            values)
                        .format(lambda.body()),
                    ", namedlambdavariable()".repeat(lambda.parameters().size()));
        case null, default ->
            switch (node) {
              case SqlIdentifier name -> formatName(name);
              case SqlNodeList list -> formatList(list);
              case SqlCall call -> formatOperator(call);
              default -> formatText(node);
            };
      };
    }

    private String getText(SqlNode node) {
      return names.context.source().getText(SqlErrors.getPosition(node));
    }

    private String formatText(SqlNode node) {
      String text = getText(node);
      if (LiteralMask.hasValues(text)) {
        values.add(text);
      }
      return text;
    }

    private String formatConstant(Literal literal) {
      String text = formatLiteral(literal);
      if (literal.value() != null
          && !literal.type().equals(DataType.BOOLEAN)
          && !text.isBlank()
          && !LiteralMask.isShortNumber(text)) {
        values.add(text);
      }
      return text;
    }

    private String formatColumn(String name) {
      if (names.context.namespace().literalNames.hasName(name)) {
        values.add(name);
      }
      return name;
    }

    String formatList(List<SqlNode> nodes) {
      return String.join(", ", Lists.map(nodes, this::format));
    }

    private String formatName(SqlIdentifier name) {
      List<String> parts = name.names;
      if (name.isStar()) {
        String qualifier = parts.size() == 1 ? null : parts.getFirst();
        return names.scope.expandStar(qualifier, name).stream()
            .map(column -> formatColumn(column.name()))
            .collect(Collectors.joining(", "));
      }
      boolean isParameter = parameters.contains(parts.getFirst());
      ColumnPath path =
          isParameter ? new ColumnPath(parts, null) : ColumnPath.resolveName(names.scope, name);
      StringBuilder text =
          new StringBuilder(
              isParameter ? "namedlambdavariable()" : formatColumn(path.names().getFirst()));
      for (int i = 1; i < path.names().size(); i++) {
        String part = formatColumn(path.names().get(i));
        text.append(ColumnPath.isMap(path.findType(i)) ? "[" + part + "]" : "." + part);
      }
      return text.toString();
    }

    private static String formatLiteral(Literal literal) {
      return switch (JavaValues.getValue(literal)) {
        case null -> "NULL";
        case byte[] bytes -> "X'" + HexFormat.of().withUpperCase().formatHex(bytes) + "'";
        case BigDecimal decimal -> decimal.toPlainString();
        case Double number when literal.type().equals(DataType.FLOAT) ->
            Float.toString(number.floatValue());
        case Long _ when TypeCoercion.isInterval(literal.type()) ->
            ValueFormatter.create(literal.type(), ZoneOffset.UTC)
                .formatValue(JavaValues.createColumn(literal), 0);
        case Object value -> value.toString();
      };
    }

    private String formatCast(Syntax.Cast cast, SqlNode node) {
      String text = getText(node).toUpperCase(Locale.ROOT);
      String type = SqlText.formatType(cast.type());
      // A client's NaN or decimal is written with this operator, and counts as a literal.
      if (Syntax.unwrap(cast.operand()) instanceof Syntax.Constant && text.endsWith("::" + type)) {
        return format(cast.operand());
      }
      return text.startsWith(type + " ")
          ? "%s '%s'".formatted(type, format(cast.operand()))
          : "%s(%s AS %s)"
              .formatted(cast.nullOnError() ? "TRY_CAST" : "CAST", format(cast.operand()), type);
    }

    private String formatCase(Syntax.Case cases) {
      StringBuilder text = new StringBuilder("CASE");
      for (int i = 0; i < cases.conditions().size(); i++) {
        String condition = format(cases.conditions().get(i));
        text.append(" WHEN ")
            .append(
                cases.operand() == null
                    ? condition
                    : "(%s = %s)".formatted(format(cases.operand()), condition))
            .append(" THEN ")
            .append(format(cases.results().get(i)));
      }
      if (cases.defaultResult() != null) {
        text.append(" ELSE ").append(format(cases.defaultResult()));
      }
      return text + " END";
    }

    private String formatOperator(SqlCall call) {
      List<SqlNode> nodes = call.getOperandList();
      String operator = call.getOperator().getName();
      if (call.getKind() == SqlKind.EXISTS) {
        return "exists()";
      }
      // The string of a field access is a name.
      if (call.getKind() == SqlKind.ITEM
          && isFieldAccess(call)
          && Syntax.unwrap(call.operand(1)) instanceof Syntax.Constant(Literal field)) {
        return format(call.operand(0)) + "." + formatLiteral(field);
      }
      List<String> operands = Lists.map(nodes, this::format);
      String first = operands.getFirst();
      String last = operands.getLast();
      return switch (call.getKind()) {
        case NOT -> "(NOT %s)".formatted(first);
        case MINUS_PREFIX, PLUS_PREFIX -> "(%s %s)".formatted(operator, first);
        case NOT_EQUALS -> "(NOT (%s = %s))".formatted(first, last);
        case IS_NOT_DISTINCT_FROM -> "(%s <=> %s)".formatted(first, last);
        case IS_DISTINCT_FROM -> "(NOT (%s <=> %s))".formatted(first, last);
        case IN -> "(%s IN (%s))".formatted(first, last);
        case NOT_IN -> "(NOT (%s IN (%s)))".formatted(first, last);
        case LIKE -> "%s %s %s".formatted(first, operator, operands.get(1));
        case RLIKE -> "RLIKE(%s, %s)".formatted(first, last);
        case BETWEEN -> "between(%s)".formatted(String.join(", ", operands));
        case ITEM -> "%s[%s]".formatted(first, last);
        case DOT -> first + "." + last;
        case ROW -> "struct(%s)".formatted(String.join(", ", operands));
        default ->
            operands.size() == 1
                ? "(%s %s)".formatted(first, operator)
                : operator.length() > 3
                    ? "%s(%s, %s)".formatted(operator, first, last)
                    : "(%s %s %s)".formatted(first, operator, last);
      };
    }

    /** Tells a field from a key of a map. Only the types of columns and fields are known here. */
    private boolean isFieldAccess(SqlCall access) {
      if (!(Syntax.unwrap(access.operand(1)) instanceof Syntax.Constant(Literal key))
          || !key.type().equals(DataType.STRING)) {
        return false;
      }
      SqlNode operand = access.operand(0);
      return !ColumnPath.isMap(ColumnPath.findType(names.scope, operand))
          && !(Syntax.unwrap(operand) instanceof Syntax.FunctionCall call
              && call.name().matches("map(?!_entries).*|str_to_map|transform_(keys|values)"));
    }

    private String formatCall(Syntax.FunctionCall call) {
      List<SqlNode> arguments = call.arguments();
      boolean countsRows =
          call.name().equals("count")
              && !call.distinct()
              && arguments.size() == 1
              && arguments.getFirst() instanceof SqlIdentifier name
              && name.isStar();
      List<String> texts = countsRows ? List.of("1") : Lists.map(arguments, this::format);
      PythonFunction python = PythonCalls.findFunction(call, names.context);
      String text =
          python != null
              ? PythonCalls.formatName(python, PythonCalls.skipDefinition(call, texts))
              : SparkCallNames.formatCall(call.name(), call.distinct(), texts);
      if (call.filter() != null) {
        text += " FILTER (WHERE " + format(call.filter()) + ")";
      }
      return call.window() instanceof SqlWindow window
          ? text + " OVER (" + formatWindow(call.name(), texts, window) + ")"
          : text;
    }

    private String formatWindow(String function, List<String> arguments, SqlWindow window) {
      StringJoiner text = new StringJoiner(" ");
      if (!window.getPartitionList().isEmpty()) {
        text.add("PARTITION BY " + formatList(window.getPartitionList()));
      }
      boolean isOrdered = !window.getOrderList().isEmpty();
      if (isOrdered) {
        text.add(
            "ORDER BY " + String.join(", ", Lists.map(window.getOrderList(), this::formatSortKey)));
      }
      String frame = "%s BETWEEN %s AND %s";
      SqlNode lower = window.getLowerBound();
      SqlNode upper = window.getUpperBound();
      if (lower != null && upper != null) {
        text.add(
            frame.formatted(
                window.isRows() ? "ROWS" : "RANGE", formatBound(lower), formatBound(upper)));
      } else if (function.equals("lag") || function.equals("lead")) {
        String offset = arguments.size() > 1 ? arguments.get(1) : "1";
        String bound = (function.equals("lag") ? "-" : "") + offset + " FOLLOWING";
        text.add(frame.formatted("ROWS", bound, bound));
      } else {
        boolean isRanking =
            WindowAnalyzer.isWindowFunction(function)
                && !function.equals("cume_dist")
                && !function.endsWith("value");
        text.add(
            frame.formatted(
                isOrdered && !isRanking ? "RANGE" : "ROWS",
                "UNBOUNDED PRECEDING",
                isOrdered ? "CURRENT ROW" : "UNBOUNDED FOLLOWING"));
      }
      return text.toString();
    }

    private String formatBound(SqlNode bound) {
      return bound instanceof SqlCall offset
          ? (bound.getKind() == SqlKind.PRECEDING ? "-" : "")
              + format(offset.operand(0))
              + " FOLLOWING"
          : bound.toString();
    }

    private String formatSortKey(SqlNode node) {
      SortItem item = SortItem.parse(node);
      return "%s %s NULLS %s"
          .formatted(
              format(item.key()),
              item.descending() ? "DESC" : "ASC",
              item.nullsFirst() ? "FIRST" : "LAST");
    }
  }
}
