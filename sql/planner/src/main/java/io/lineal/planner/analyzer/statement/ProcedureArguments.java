package io.lineal.planner.analyzer.statement;

import io.lineal.core.error.LinealException;
import io.lineal.core.type.DataType;
import io.lineal.planner.analyzer.query.ExpressionAnalyzer;
import io.lineal.planner.analyzer.query.QueryContext;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.parser.ScriptParser;
import io.lineal.planner.parser.SqlErrors;
import io.lineal.planner.parser.Statement;
import io.lineal.planner.parser.Syntax;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** The constant arguments of a CALL, by parameter name. NULL stands for an omitted argument. */
final class ProcedureArguments {
  /** The end of the year 9999 in a western time zone is in this year of UTC. */
  private static final int MAX_YEAR = 10_000;

  private final Statement.Call call;
  private final QueryContext context;
  private final Map<String, SqlNode> nodesByName = new HashMap<>();

  ProcedureArguments(Statement.Call call, List<String> parameters, QueryContext context) {
    this.call = call;
    this.context = context;
    boolean followsNamed = false;
    for (Statement.Call.Argument argument : call.arguments()) {
      int index = nodesByName.size();
      String name =
          argument.name() != null || followsNamed || index >= parameters.size()
              ? argument.name()
              : parameters.get(index);
      if (name == null
          || !parameters.contains(name)
          || nodesByName.put(name, argument.value()) != null) {
        throw SqlErrors.createInvalid(
            argument.value(),
            "%s takes the arguments %s, each once, and the named ones last"
                .formatted(call.procedure(), parameters));
      }
      followsNamed = argument.name() != null;
    }
    nodesByName
        .values()
        .removeIf(node -> node instanceof SqlLiteral literal && literal.getValue() == null);
  }

  boolean hasArgument(String name) {
    return nodesByName.containsKey(name);
  }

  SqlNode getNode(String name) {
    SqlNode node = nodesByName.get(name);
    if (node == null) {
      throw SqlErrors.createInvalid(
          call.procedure(), "%s needs the argument %s".formatted(call.procedure(), name));
    }
    return node;
  }

  /** Returns null if the argument is omitted. */
  <T> @Nullable T findValue(String name, Function<String, T> getter) {
    return hasArgument(name) ? getter.apply(name) : null;
  }

  String getString(String name) {
    return (String) context.evaluateConstant(getNode(name), DataType.STRING, name);
  }

  long getLong(String name) {
    return (Long) context.evaluateConstant(getNode(name), DataType.BIGINT, name);
  }

  int getInt(String name) {
    return ((Number) context.evaluateConstant(getNode(name), DataType.INT, name)).intValue();
  }

  boolean isTrue(String name) {
    return hasArgument(name)
        && (Boolean) context.evaluateConstant(getNode(name), DataType.BOOLEAN, name);
  }

  /** A cast would read a number as seconds, whereas Iceberg's times are milliseconds. */
  long getTimeMillis(String name) {
    DataType type = ExpressionAnalyzer.analyzeConstant(context, getNode(name), name).type();
    if (type.isNumeric()) {
      throw SqlErrors.createInvalid(
          getNode(name),
          "%s needs a TIMESTAMP, not a %s; use timestamp_millis or timestamp_seconds"
              .formatted(name, type));
    }
    Instant time = (Instant) context.evaluateConstant(getNode(name), DataType.TIMESTAMP, name);
    // A cast reads the month '202701' as a year, which is after every snapshot.
    int year = time.atOffset(ZoneOffset.UTC).getYear();
    if (type.equals(DataType.STRING) && year > MAX_YEAR) {
      throw SqlErrors.createInvalid(
          getNode(name),
          "%s is in the year %d; write the time as 'yyyy-MM-dd HH:mm:ss'".formatted(name, year));
    }
    return time.toEpochMilli();
  }

  List<Long> listLongs(String name) {
    return Lists.map(
        listElements(name, "array"),
        node -> (Long) context.evaluateConstant(node, DataType.BIGINT, name));
  }

  Map<String, String> getMap(String name) {
    List<String> texts =
        Lists.map(
            listElements(name, "map"),
            node -> (String) context.evaluateConstant(node, DataType.STRING, name));
    Map<String, String> map = new TreeMap<>();
    for (int i = 0; i < texts.size(); i += 2) {
      if (i + 1 == texts.size() || map.put(texts.get(i), texts.get(i + 1)) != null) {
        throw SqlErrors.createInvalid(
            getNode(name),
            "The key '%s' of %s needs exactly one value".formatted(texts.get(i), name));
      }
    }
    return map;
  }

  /** Parses the argument's text as the end of a statement that starts with {@code prefix}. */
  Statement parseText(String name, String prefix) {
    return parseText(name, prefix, getString(name));
  }

  /** {@code text} is a part of the argument's text. */
  Statement parseText(String name, String prefix, String text) {
    try {
      List<Statement> statements =
          ScriptParser.parseScript(
              "\n".repeat(context.source().appendText(prefix + text)) + prefix + text, Map.of());
      if (statements.size() == 1) {
        return statements.getFirst();
      }
    } catch (LinealException e) {
      throw createTextError(name, SqlErrors.getProblem(e));
    }
    throw createTextError(name, "It has several statements");
  }

  LinealException createTextError(String name, String problem) {
    return SqlErrors.createInvalid(
        getNode(name),
        "The argument %s cannot be '%s'. %s".formatted(name, getString(name), problem));
  }

  private List<SqlNode> listElements(String name, String function) {
    if (!hasArgument(name)) {
      return List.of();
    }
    if (Syntax.unwrap(getNode(name)) instanceof Syntax.FunctionCall value
        && value.name().equals(function)
        && value.isPlain()) {
      return value.arguments();
    }
    throw SqlErrors.createInvalid(
        getNode(name), "%s needs the form %s(...)".formatted(name, function));
  }
}
