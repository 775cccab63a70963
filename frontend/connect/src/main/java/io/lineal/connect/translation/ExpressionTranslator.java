package io.lineal.connect.translation;

import io.lineal.planner.logical.Lists;
import io.lineal.planner.parser.SqlText;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.connect.proto.CommonInlineUserDefinedFunction;
import org.apache.spark.connect.proto.Expression;
import org.apache.spark.connect.proto.Expression.SortOrder;
import org.apache.spark.connect.proto.Expression.UnresolvedFunction;
import org.apache.spark.connect.proto.Expression.Window.WindowFrame;
import org.apache.spark.connect.proto.SubqueryExpression;

/** Writes the protocol's expressions as SQL. Each result can be the operand of any operator. */
final class ExpressionTranslator {
  private static final Map<String, String> INFIX_OPERATORS =
      Stream.of(
              "+", "-", "*", "/", "%", "&", "|", "^", "<", "<=", ">", ">=", "<=>", "=", "==", "!=",
              "and", "or", "like", "ilike")
          .collect(
              Collectors.toUnmodifiableMap(
                  name -> name, name -> name.equals("==") ? "=" : name.toUpperCase(Locale.ROOT)));

  private static final Set<String> CHAINED_OPERATORS = Set.of("+", "*", "and", "or");

  /** These name fields after the aliases of their arguments, unless a cast encloses the alias. */
  private static final Set<String> NAMING_FUNCTIONS = Set.of("struct", "arrays_zip");

  /** The argument count with a seed, which is the last argument. */
  private static final Map<String, Integer> SEEDED_FUNCTIONS =
      Map.of("rand", 1, "randn", 1, "uuid", 1, "shuffle", 2, "randstr", 2, "uniform", 3);

  /** PySpark draws a missing seed from 63 bits. One in 8 million is below this limit. */
  private static final long MIN_GENERATED_SEED = 1L << 40;

  /** The names that the grammar would not read as those of a function. */
  private static final Pattern RESERVED_NAME =
      Pattern.compile(
          "like|ilike|rlike|regexp|exists|position|between|div|in|and|or|not|values|.*\\W.*");

  private final StepList steps;
  private final Function<CommonInlineUserDefinedFunction, String> userCallTranslator;
  private final LongFunction<String> subqueryReader;
  private long nextDrawNumber;

  /** {@code subqueryReader} returns the step of the relation with a plan id. */
  ExpressionTranslator(
      StepList steps,
      LongFunction<String> subqueryReader,
      Function<CommonInlineUserDefinedFunction, String> userCallTranslator) {
    this.userCallTranslator = userCallTranslator;
    this.steps = steps;
    this.subqueryReader = subqueryReader;
  }

  /** Numbers the random calls of one relation alike in all plans that contain it. */
  Step translateInRelation(long planId, Supplier<Step> translation) {
    long outerNumber = nextDrawNumber;
    nextDrawNumber = planId << 24;
    Step step = translation.get();
    nextDrawNumber = outerNumber;
    return step;
  }

  List<String> translateItems(List<Expression> expressions) {
    return Lists.map(expressions, this::translateItem);
  }

  /** Unlike {@link #translateExpression}, keeps the alias. */
  String translateItem(Expression expression) {
    List<String> aliases = List.of();
    String text;
    if (expression.hasExpressionString()) {
      SqlFragments.Fragment fragment =
          SqlFragments.parseExpression(expression.getExpressionString().getExpression());
      text = fragment.expression();
      aliases = fragment.aliases();
    } else {
      text = translateExpression(expression);
      if (expression.hasAlias()) {
        aliases = getAliases(expression.getAlias());
      } else if (expression.hasCast()) {
        aliases = findInnerAliases(expression);
      }
    }
    return switch (aliases.size()) {
      case 0 -> text;
      case 1 -> Names.addAlias(text, aliases.getFirst());
      default -> text + " AS (" + String.join(", ", Lists.map(aliases, Names::quoteName)) + ")";
    };
  }

  /** A cast keeps the name of its operand. */
  private static List<String> findInnerAliases(Expression expression) {
    if (expression.hasCast()) {
      return findInnerAliases(expression.getCast().getExpr());
    }
    return expression.hasAlias() ? getAliases(expression.getAlias()) : List.of();
  }

  private static List<String> getAliases(Expression.Alias alias) {
    Refusals.refuseIf(!alias.getMetadata().matches("|\\{\\s*}"), "Column metadata");
    return alias.getNameList();
  }

  List<String> translateAll(List<Expression> expressions) {
    return Lists.map(expressions, this::translateExpression);
  }

  String translateExpression(Expression expression) {
    return switch (expression.getExprTypeCase()) {
      case LITERAL -> SqlLiterals.translateLiteral(expression.getLiteral());
      case UNRESOLVED_ATTRIBUTE -> {
        Expression.UnresolvedAttribute column = expression.getUnresolvedAttribute();
        Refusals.refuseIf(column.getIsMetadataColumn(), "A metadata column");
        yield (column.hasPlanId() ? steps.getId(column.getPlanId()) + "." : "")
            + Names.quotePath(column.getUnparsedIdentifier());
      }
      case UNRESOLVED_STAR -> translateStar(expression.getUnresolvedStar());
      case UNRESOLVED_REGEX -> {
        String name = expression.getUnresolvedRegex().getColName();
        yield name.matches("(?s)`.+`")
            ? "col_regex(%s)".formatted(SqlText.quoteString(name.substring(1, name.length() - 1)))
            : Names.quotePath(name);
      }
      case EXPRESSION_STRING ->
          SqlFragments.parseExpression(expression.getExpressionString().getExpression())
              .expression();
      case ALIAS -> translateExpression(expression.getAlias().getExpr());
      case CAST -> translateCast(expression.getCast());
      case UNRESOLVED_FUNCTION -> translateFunction(expression.getUnresolvedFunction());
      case CALL_FUNCTION ->
          translateFunction(
              UnresolvedFunction.newBuilder()
                  .setFunctionName(expression.getCallFunction().getFunctionName())
                  .addAllArguments(expression.getCallFunction().getArgumentsList())
                  .build());
      case WINDOW -> translateWindow(expression.getWindow());
      case UNRESOLVED_EXTRACT_VALUE -> {
        Expression.UnresolvedExtractValue access = expression.getUnresolvedExtractValue();
        yield "(%s)[%s]"
            .formatted(
                translateExpression(access.getChild()),
                translateExpression(access.getExtraction()));
      }
      case UPDATE_FIELDS -> translateUpdate(expression.getUpdateFields());
      case LAMBDA_FUNCTION -> translateLambda(expression.getLambdaFunction());
      case UNRESOLVED_NAMED_LAMBDA_VARIABLE ->
          translateVariable(expression.getUnresolvedNamedLambdaVariable());
      case SUBQUERY_EXPRESSION -> translateSubquery(expression.getSubqueryExpression());
      case SORT_ORDER ->
          throw Refusals.createInvalid("asc and desc are allowed only in a sort or a window");
      case COMMON_INLINE_USER_DEFINED_FUNCTION ->
          userCallTranslator.apply(expression.getCommonInlineUserDefinedFunction());
      default -> throw Refusals.createUnsupported("The expression", expression.getExprTypeCase());
    };
  }

  /**
   * In SQL a parameter hides a column, but PySpark names its parameters {@code x_1} and so on. One
   * keeps that name, which can become a field's, only if the body has no other use of it.
   */
  private String translateLambda(Expression.LambdaFunction lambda) {
    String text =
        "(%s) -> %s"
            .formatted(
                String.join(
                    ", ",
                    Lists.map(lambda.getArgumentsList(), ExpressionTranslator::translateVariable)),
                translateExpression(lambda.getFunction()));
    for (var parameter : lambda.getArgumentsList()) {
      String name = parameter.getNameParts(0);
      String otherText = text.replace(quoteParameter(name), "").toLowerCase(Locale.ROOT);
      if (!otherText.contains(name.toLowerCase(Locale.ROOT))) {
        text = text.replace(quoteParameter(name), Names.quoteName(name));
      }
    }
    return text;
  }

  private static String translateVariable(Expression.UnresolvedNamedLambdaVariable variable) {
    List<String> parts = Lists.map(variable.getNamePartsList(), Names::quoteName);
    parts.set(0, quoteParameter(variable.getNameParts(0)));
    return String.join(".", parts);
  }

  private static String quoteParameter(String name) {
    return Names.quoteName("(parameter " + name + ")");
  }

  private String translateStar(Expression.UnresolvedStar star) {
    if (star.hasPlanId()) {
      return steps.getId(star.getPlanId()) + ".*";
    }
    return star.hasUnparsedTarget()
        ? Names.quotePath(star.getUnparsedTarget().replaceFirst("\\.\\*$", "")) + ".*"
        : "*";
  }

  private String translateCast(Expression.Cast cast) {
    Refusals.refuseIf(
        cast.getEvalMode() == Expression.Cast.EvalMode.EVAL_MODE_LEGACY,
        "A cast without ANSI mode");
    String text =
        Types.formatCast(
            translateExpression(cast.getExpr()),
            cast.hasType()
                ? Types.convertType(cast.getType())
                : Types.parseType(cast.getTypeStr()));
    return cast.getEvalMode() == Expression.Cast.EvalMode.EVAL_MODE_TRY ? "TRY_" + text : text;
  }

  private String translateUpdate(Expression.UpdateFields update) {
    List<String> arguments =
        new ArrayList<>(List.of(translateExpression(update.getStructExpression())));
    arguments.addAll(Lists.map(Names.splitPath(update.getFieldName()), SqlText::quoteString));
    if (update.hasValueExpression()) {
      arguments.add(translateExpression(update.getValueExpression()));
    }
    return formatCall(update.hasValueExpression() ? "with_field" : "drop_field", arguments);
  }

  private String translateSubquery(SubqueryExpression subquery) {
    String query = "(TABLE " + subqueryReader.apply(subquery.getPlanId()) + ")";
    return switch (subquery.getSubqueryType()) {
      case SUBQUERY_TYPE_SCALAR -> query;
      case SUBQUERY_TYPE_EXISTS -> "(EXISTS " + query + ")";
      case SUBQUERY_TYPE_IN -> {
        List<Expression> values = subquery.getInSubqueryValuesList();
        if (values.size() == 1 && getFunctionName(values.getFirst()).equals("struct")) {
          values = values.getFirst().getUnresolvedFunction().getArgumentsList();
        }
        yield "((%s) IN %s)".formatted(String.join(", ", translateAll(values)), query);
      }
      default -> throw Refusals.createUnsupported("The subquery", subquery.getSubqueryType());
    };
  }

  private static String getFunctionName(Expression expression) {
    return expression.getUnresolvedFunction().getFunctionName().toLowerCase(Locale.ROOT);
  }

  private String translateFunction(UnresolvedFunction call) {
    String name = call.getFunctionName().toLowerCase(Locale.ROOT);
    List<Expression> operands = call.getArgumentsList();
    if (INFIX_OPERATORS.containsKey(name) && operands.size() == 2) {
      return translateInfix(name, operands);
    }
    List<String> arguments =
        Lists.map(
            operands,
            operand ->
                NAMING_FUNCTIONS.contains(name) && !operand.hasCast()
                    ? translateItem(operand)
                    : translateExpression(operand));
    if (SEEDED_FUNCTIONS.getOrDefault(name, -1) == operands.size()
        && Math.abs(operands.getLast().getLiteral().getLong()) >= MIN_GENERATED_SEED) {
      arguments.add("generated_seed(%s, %d)".formatted(arguments.removeLast(), nextDrawNumber++));
    }
    if (call.getIsDistinct() && !arguments.isEmpty()) {
      arguments.set(0, "DISTINCT " + arguments.getFirst());
    }
    String form = name + "/" + arguments.size();
    return switch (form) {
      case "not/1", "!/1" -> "(NOT " + arguments.getFirst() + ")";
      case "-/1" -> "(- (" + arguments.getFirst() + "))";
      case "isnull/1" -> "(" + arguments.getFirst() + " IS NULL)";
      case "isnotnull/1" -> "(" + arguments.getFirst() + " IS NOT NULL)";
      case "in/1" -> "false";
      case "count/1" ->
          operands.getFirst().getUnresolvedStar().hasPlanId() && !call.getIsDistinct()
              ? "count(*)"
              : formatCall(name, arguments);
      case "nth_value/3", "lag/4", "lead/4" ->
          formatCall(name, arguments.subList(0, arguments.size() - 1))
              + (operands.getLast().getLiteral().getBoolean() ? " IGNORE NULLS" : "");
      // A tie always gives the least value, as the flag of mode can demand.
      case "mode/2" -> formatCall(name, arguments.subList(0, 1));
      case "percentile/3" ->
          formatCall(name, arguments.getLast().equals("1") ? arguments.subList(0, 2) : arguments);
      case "from_json/2" -> {
        String schema = operands.getLast().getLiteral().getString();
        if (Types.isJson(schema)) {
          arguments.set(1, SqlText.quoteString(Types.formatType(Types.parseType(schema))));
        }
        yield formatCall(name, arguments);
      }
      default ->
          switch (name) {
            // Unquoted, it is the keyword form, which names its fields by other rules.
            case "struct" -> "`struct`(" + String.join(", ", arguments) + ")";
            case "when" -> formatCase(arguments);
            case "in" ->
                "(%s IN (%s))".formatted(arguments.removeFirst(), String.join(", ", arguments));
            default -> formatCall(name, arguments);
          };
    };
  }

  /** A chain such as {@code a + b + c} needs no parentheses, whose nesting is limited. */
  private String translateInfix(String name, List<Expression> operands) {
    Deque<Expression> chain = new ArrayDeque<>(operands);
    while (CHAINED_OPERATORS.contains(name)
        && getFunctionName(chain.getFirst()).equals(name)
        && chain.getFirst().getUnresolvedFunction().getArgumentsCount() == 2) {
      chain
          .removeFirst()
          .getUnresolvedFunction()
          .getArgumentsList()
          .reversed()
          .forEach(chain::addFirst);
    }
    return chain.stream()
        .map(this::translateExpression)
        .collect(Collectors.joining(" " + INFIX_OPERATORS.get(name) + " ", "(", ")"));
  }

  private static String formatCall(String name, List<String> arguments) {
    return (RESERVED_NAME.matcher(name).matches() ? Names.quoteName(name) : name)
        + "("
        + String.join(", ", arguments)
        + ")";
  }

  private static String formatCase(List<String> arguments) {
    StringBuilder text = new StringBuilder("CASE");
    for (int i = 0; i + 1 < arguments.size(); i += 2) {
      text.append(" WHEN ").append(arguments.get(i)).append(" THEN ").append(arguments.get(i + 1));
    }
    return text + (arguments.size() % 2 == 1 ? " ELSE " + arguments.getLast() : "") + " END";
  }

  private String translateWindow(Expression.Window window) {
    StringJoiner clauses = new StringJoiner(" ", " OVER (", ")");
    if (window.getPartitionSpecCount() > 0) {
      clauses.add("PARTITION BY " + String.join(", ", translateAll(window.getPartitionSpecList())));
    }
    if (window.getOrderSpecCount() > 0) {
      clauses.add(translateOrder(window.getOrderSpecList()));
    }
    if (window.hasFrameSpec()) {
      WindowFrame frame = window.getFrameSpec();
      clauses.add(
          "%s BETWEEN %s AND %s"
              .formatted(
                  frame.getFrameType() == WindowFrame.FrameType.FRAME_TYPE_RANGE ? "RANGE" : "ROWS",
                  translateBound(frame.getLower(), "PRECEDING"),
                  translateBound(frame.getUpper(), "FOLLOWING")));
    }
    Expression function = window.getWindowFunction();
    while (function.hasAlias()) {
      function = function.getAlias().getExpr();
    }
    String call = translateExpression(function);
    return (function.hasExpressionString() ? call.substring(1, call.length() - 1) : call) + clauses;
  }

  private static String translateBound(WindowFrame.FrameBoundary bound, String unboundedDirection) {
    if (!bound.hasValue()) {
      return bound.hasUnbounded() ? "UNBOUNDED " + unboundedDirection : "CURRENT ROW";
    }
    Expression.Literal value = bound.getValue().getLiteral();
    Refusals.refuseIf(!value.hasLong() && !value.hasInteger(), "A frame bound that is no integer");
    long offset = value.hasLong() ? value.getLong() : value.getInteger();
    return offset < 0 ? Long.toUnsignedString(-offset) + " PRECEDING" : offset + " FOLLOWING";
  }

  /** Returns an ORDER BY clause. */
  String translateOrder(List<SortOrder> keys) {
    return "ORDER BY " + String.join(", ", Lists.map(keys, this::translateSortKey));
  }

  private String translateSortKey(SortOrder key) {
    return translateExpression(key.getChild())
        + (key.getDirection() == SortOrder.SortDirection.SORT_DIRECTION_DESCENDING ? " DESC" : "")
        + switch (key.getNullOrdering()) {
          case SORT_NULLS_FIRST -> " NULLS FIRST";
          case SORT_NULLS_LAST -> " NULLS LAST";
          default -> "";
        };
  }
}
