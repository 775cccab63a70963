package io.lineal.planner.analyzer.query;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.expression.Expression.Literal;
import io.lineal.core.type.DataType;
import io.lineal.planner.analyzer.query.ExpressionAnalyzer.NamedValue;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.parser.SqlErrors;
import io.lineal.planner.parser.Syntax;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;
import org.jspecify.annotations.Nullable;

/**
 * The key {@code window(time, duration [, slide [, offset]])} of a GROUP BY. It adds the input
 * column {@code window}, and repeats each row once for every window that contains its time.
 *
 * @param condition removes the rows without a time, and the windows that end too early
 * @param session null unless the key is {@code session_window(time, gap)}, the name of its column
 */
record TimeWindow(
    List<Expression> arguments,
    ColumnReference column,
    Expression condition,
    @Nullable SessionWindow session) {
  static final String NAME = "window";

  private static final int MAX_OVERLAP_COUNT = 100_000;
  private static final Pattern DURATION_PART =
      Pattern.compile(
          "\\G(?:^\\s*interval\\s)?\\s*([-+]?\\d{1,18})\\s+(week|day|hour|minute|second|millisecond|microsecond)s?(?:\\s+|$)");

  /** Returns the name of the column that a call of either function adds; null for other nodes. */
  static @Nullable String findName(SqlNode node) {
    return Syntax.unwrap(node) instanceof Syntax.FunctionCall call
            && (call.name().equals(NAME) || call.name().equals(SessionWindow.NAME))
        ? call.name()
        : null;
  }

  String getName() {
    return session == null ? NAME : SessionWindow.NAME;
  }

  /** Returns null unless a key of the query's GROUP BY is a time window. */
  static @Nullable TimeWindow findKey(SqlSelect select, ExpressionAnalyzer analyzer) {
    List<SqlNode> keys =
        select.getGroup() == null
            ? List.of()
            : Lists.filter(GroupingSets.listKeys(select.getGroup()), key -> findName(key) != null);
    if (keys.isEmpty()) {
      return null;
    }
    for (SqlNode item : select.getSelectList()) {
      if (Syntax.unwrap(item) instanceof Syntax.SelectItem selected
          && selected.expression() instanceof SqlIdentifier name
          && name.isStar()
          && name.names.size() == 1) {
        throw SqlErrors.createUnsupported(
            item, "SELECT * beside " + findName(keys.getFirst()) + "()");
      }
    }
    return analyzeKey(keys.getFirst(), analyzer);
  }

  /** Returns the column of the key that {@code call} repeats. */
  static Expression resolveCall(FunctionAnalyzer call) {
    TimeWindow window = call.analyzer().builder().findTimeWindow();
    if (window == null
        || !window.getName().equals(call.call().name())
        || !window.arguments.equals(call.analyzeArguments(call.analyzer()))) {
      throw SqlErrors.createUnsupported(
          call.node(),
          call.call().name()
              + "() anywhere but as one key of GROUP BY, which the select list may repeat");
    }
    return window.column;
  }

  private static TimeWindow analyzeKey(SqlNode node, ExpressionAnalyzer analyzer) {
    Syntax.FunctionCall call = (Syntax.FunctionCall) Objects.requireNonNull(Syntax.unwrap(node));
    List<Expression> arguments = Lists.map(call.arguments(), analyzer::analyzeExpression);
    if (call.name().equals(SessionWindow.NAME)) {
      return SessionWindow.analyzeKey(arguments, node, analyzer);
    }
    if (arguments.size() < 2 || arguments.size() > 4) {
      throw SqlErrors.createInvalid(
          node,
          "window takes a time, a duration, a slide and an offset, of which the last two are optional");
    }
    long duration = parseMicros(arguments.get(1), node);
    long slide = arguments.size() > 2 ? parseMicros(arguments.get(2), node) : duration;
    long offset = arguments.size() > 3 ? parseMicros(arguments.get(3), node) : 0;
    if (slide <= 0 || slide > duration || Math.abs(offset) >= slide) {
      throw SqlErrors.createInvalid(
          node,
          "window needs a positive slide of at most its duration, and an offset shorter than the slide");
    }
    long overlapCount = Math.ceilDiv(duration, slide);
    if (overlapCount > MAX_OVERLAP_COUNT) {
      throw SqlErrors.createUnsupported(
          node, "A window longer than " + MAX_OVERLAP_COUNT + " slides");
    }
    Arithmetic math = new Arithmetic(analyzer, node, getTimeType(arguments.getFirst(), node));
    Expression time = analyzer.builder().deferColumn(math.toMicros(arguments.getFirst()));
    Expression start =
        math.createCall(
            "-", time, math.createCall("pmod", math.createCall("-", time, offset), slide));
    if (overlapCount > 1) {
      Expression indexes =
          math.createCall("sequence", Expressions.createBigint(0), overlapCount - 1);
      Expression index =
          new Generator(analyzer, node, "explode", false).explodeArray(indexes).element();
      start = math.createCall("-", start, math.createCall("*", index, slide));
    }
    Expression end = math.createCall("+", start, duration);
    return new TimeWindow(
        arguments,
        analyzer.builder().deferColumn(math.createBounds(start, end)),
        math.createCall("<", time, end),
        null);
  }

  static DataType getTimeType(Expression time, SqlNode node) {
    return switch (time.type().kind()) {
      case TIMESTAMP_NTZ -> DataType.TIMESTAMP_NTZ;
      case TIMESTAMP, DATE, STRING, NULL -> DataType.TIMESTAMP;
      default ->
          throw SqlErrors.createInvalid(node, "window needs a timestamp, not " + time.type());
    };
  }

  static long parseMicros(Expression argument, SqlNode node) {
    if (argument instanceof Literal(String text, DataType type)
        && text != null
        && type.equals(DataType.STRING)) {
      Matcher part = DURATION_PART.matcher(text.toLowerCase(Locale.ROOT));
      try {
        for (long micros = 0; part.find(); ) {
          micros =
              Math.addExact(
                  micros,
                  Math.multiplyExact(Long.parseLong(part.group(1)), getUnitMicros(part.group(2))));
          if (part.end() == text.length()) {
            return micros;
          }
        }
      } catch (ArithmeticException e) {
        throw SqlErrors.createInvalid(node, "The duration '" + text + "' of window is too long");
      }
    }
    throw SqlErrors.createInvalid(
        node,
        "A duration of window must be a string such as '1 day 6 hours', in whole weeks or smaller units");
  }

  private static long getUnitMicros(String unit) {
    return switch (unit) {
      case "week" -> TimeUnit.DAYS.toMicros(7);
      default -> TimeUnit.valueOf(unit.toUpperCase(Locale.ROOT) + "S").toMicros(1);
    };
  }

  /** Windows are aligned to 1970-01-01 00:00 in UTC, whatever the session's time zone. */
  record Arithmetic(ExpressionAnalyzer analyzer, SqlNode node, DataType timeType) {
    private static final Literal UNIT = new Literal("MICROSECOND", DataType.STRING);
    private static final Literal LOCAL_EPOCH = new Literal("0", DataType.TIMESTAMP_NTZ);
    private static final Literal ONE_MICROSECOND = new Literal("1", DataType.INTERVAL_DAY_TIME);

    /** Avoids timestampdiff, which converts a TIMESTAMP_NTZ through the session's time zone. */
    Expression toMicros(Expression time) {
      return timeType.equals(DataType.TIMESTAMP)
          ? createCall("unix_micros", analyzer.context().factory().createCast(time, timeType))
          : createCall("div", createCall("-", time, LOCAL_EPOCH), ONE_MICROSECOND);
    }

    Expression createBounds(Expression startMicros, Expression endMicros) {
      return analyzer.createStruct(
          node,
          List.of(
              new NamedValue("start", toTime(startMicros)),
              new NamedValue("end", toTime(endMicros))));
    }

    Expression toTime(Expression micros) {
      return timeType.equals(DataType.TIMESTAMP)
          ? createCall("timestamp_micros", micros)
          : createCall("timestampadd", UNIT, micros, LOCAL_EPOCH);
    }

    Expression createCall(String function, Expression left, long right) {
      return createCall(function, left, Expressions.createBigint(right));
    }

    Expression createCall(String function, Expression... arguments) {
      return analyzer.createCall(node, function, arguments);
    }
  }
}
