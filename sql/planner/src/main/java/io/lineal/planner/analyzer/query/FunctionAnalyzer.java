package io.lineal.planner.analyzer.query;

import io.lineal.core.column.JavaValues;
import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.expression.Expression.Literal;
import io.lineal.core.plan.PythonFunction;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.functions.Functions;
import io.lineal.functions.catalog.FunctionProperties.Trait;
import io.lineal.planner.logical.ExpressionFactory;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.parser.Frame;
import io.lineal.planner.parser.SqlErrors;
import io.lineal.planner.parser.SqlText;
import io.lineal.planner.parser.Syntax;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;

/** Analyzes one call of a scalar, aggregate or window function. */
public record FunctionAnalyzer(
    ExpressionAnalyzer analyzer, Syntax.FunctionCall call, SqlNode node) {
  /** The functions whose first argument is a unit such as DAY, with their argument counts. */
  private static final Map<String, Integer> UNIT_FUNCTIONS =
      Map.of(
          "extract",
          2,
          "timestampadd",
          3,
          "timestampdiff",
          3,
          "dateadd",
          3,
          "datediff",
          3,
          "date_add",
          3,
          "date_diff",
          3);

  /** The functions that are named after the type to which they cast. */
  private static final Map<String, DataType> CAST_FUNCTIONS =
      Stream.of(
              DataType.BOOLEAN,
              DataType.TINYINT,
              DataType.SMALLINT,
              DataType.INT,
              DataType.BIGINT,
              DataType.FLOAT,
              DataType.DOUBLE,
              DataType.DATE,
              DataType.TIMESTAMP,
              DataType.STRING,
              DataType.BINARY)
          .collect(
              Collectors.toMap(type -> type.toString().toLowerCase(Locale.ROOT), type -> type));

  /** The aggregates whose arguments after the first are constants. */
  private static final Set<String> CONFIGURED_AGGREGATES =
      Set.of(
          "percentile",
          "percentile_approx",
          "percentile_disc",
          "approx_count_distinct",
          "string_agg",
          "first",
          "last");

  private static final Map<String, Integer> JSON_OPTIONS_INDEXES =
      Map.of("to_json", 1, "from_json", 2);

  private static final Set<String> NULL_SKIPPING =
      Set.of("first", "last", "first_value", "last_value", "any_value");

  static boolean isCast(Syntax.FunctionCall call) {
    return CAST_FUNCTIONS.containsKey(call.name()) && call.arguments().size() == 1;
  }

  /** Returns the functions that the analyzer implements without an overload. */
  public static List<String> listOwnFunctions() {
    return Stream.of(
            CAST_FUNCTIONS.keySet(),
            UNIT_FUNCTIONS.keySet(),
            WindowAnalyzer.listFunctions(),
            DerivedFunctions.listFunctions(),
            Generator.listFunctions(),
            Set.of(
                "grouping",
                "grouping_id",
                TimeWindow.NAME,
                SessionWindow.NAME,
                FileNameTable.FUNCTION_NAME,
                "current_catalog",
                "current_database",
                "current_schema",
                "struct",
                "cast",
                "try_cast"))
        .flatMap(Set::stream)
        .toList();
  }

  Expression analyzeCall() {
    PythonFunction python = PythonCalls.findFunction(call, analyzer.context());
    if (python != null) {
      return PythonCalls.analyzeCall(this, python);
    }
    if (OrderedListAnalyzer.isCall(call)) {
      return new OrderedListAnalyzer(analyzer, call, node).analyzeCall();
    }
    if (call.window() != null) {
      return new WindowAnalyzer(this).analyzeCall();
    }
    if (analyzer.context().factory().getFunctions().isAggregate(call.name())) {
      return analyzeAggregate();
    }
    if (call.distinct() || call.filter() != null || call.ignoreNulls()) {
      throw SqlErrors.createInvalid(
          node,
          call.name()
              + " is not an aggregate function; it takes no DISTINCT, FILTER or IGNORE NULLS");
    }
    if (WindowAnalyzer.isWindowFunction(call.name())) {
      throw SqlErrors.createInvalid(
          node, "Window function " + call.name() + " needs an OVER clause");
    }
    if (Generator.isCall(node)) {
      throw SqlErrors.createInvalid(
          node, call.name() + " must be a whole select item or a LATERAL VIEW");
    }
    Syntax.FunctionCall generated = SeededFunctions.findGeneratedSeed(call);
    if (generated != null) {
      return new SeededFunctions(analyzer, call, node).analyzeGeneratedDraw(generated);
    }
    if (DerivedFunctions.isDefined(call)) {
      return DerivedFunctions.analyzeCall(this);
    }
    if (JSON_OPTIONS_INDEXES.getOrDefault(call.name(), -2) == call.arguments().size() - 1) {
      throw SqlErrors.createUnsupported(node, "The map of options of " + call.name());
    }
    return switch (call.name()) {
      case "grouping" -> analyzeIndicator(DataType.TINYINT);
      case "grouping_id" -> analyzeIndicator(DataType.BIGINT);
      case TimeWindow.NAME, SessionWindow.NAME -> TimeWindow.resolveCall(this);
      case FileNameTable.FUNCTION_NAME -> FileNameTable.resolveCall(this);
      case "current_catalog", "current_database", "current_schema" -> analyzeCurrentName();
      case "decode" -> call.arguments().size() > 2 ? analyzeDecode() : analyzeScalar();
      case "arrays_zip" -> analyzeZip();
      case "with_field", "drop_field" -> StructUpdates.analyzeCall(this);

      case "uuid" ->
          call.arguments().size() == 1
              ? new SeededFunctions(analyzer, call, node).analyzeUuid()
              : analyzeScalar();
      case "struct" -> StructAnalyzer.analyzeStruct(node, call.arguments(), analyzer);
      default ->
          LambdaAnalyzer.hasLambda(call)
              ? new LambdaAnalyzer(analyzer, call, node).analyzeCall()
              : analyzeScalar();
    };
  }

  private Expression analyzeCurrentName() {
    if (!call.arguments().isEmpty()) {
      throw SqlErrors.createInvalid(node, call.name() + " takes no arguments");
    }
    NameResolver names = analyzer.context().namespace().getNames();
    return new Literal(
        call.name().equals("current_catalog")
            ? names.getMetastore().getNames().getCatalogName()
            : SqlText.formatName(names.getCurrentNamespace()),
        DataType.STRING);
  }

  private Expression analyzeScalar() {
    List<SqlNode> nodes = call.arguments();
    DataType castType = CAST_FUNCTIONS.get(call.name());
    if (castType != null && nodes.size() == 1) {
      return analyzer.analyzeCast(new Syntax.Cast(nodes.getFirst(), castType, false), node);
    }
    if (UNIT_FUNCTIONS.getOrDefault(call.name(), -1) == nodes.size()
        && nodes.getFirst() instanceof SqlIdentifier unit
        && unit.isSimple()) {
      String name =
          nodes.size() == 2
              ? call.name()
              : call.name().endsWith("add") ? "timestampadd" : "timestampdiff";
      List<Expression> operands =
          Lists.map(nodes.subList(1, nodes.size()), analyzer::analyzeExpression);
      return analyzer.createCall(
          node,
          name,
          Lists.concat(List.of(new Literal(unit.getSimple(), DataType.STRING)), operands));
    }
    List<ExpressionAnalyzer.NamedValue> starValues = expandStars(nodes, analyzer);
    Expression result =
        starValues.isEmpty()
            ? analyzer.analyzeCall(node, call.name(), nodes)
            : analyzer.createCall(node, call.name(), analyzeArguments(analyzer));
    JsonHashCheck hashCheck = analyzer.context().namespace().getJsonHashCheck();
    hashCheck.addStarValues(result, starValues);
    hashCheck.checkCall(result, analyzer.context().registry(), node);
    // A DataFrame writes the structs of local data with this function, and their names as strings.
    if (call.name().equals("named_struct") && !analyzer.context().frame().isInsideFrame()) {
      LiteralNames literalNames = analyzer.context().namespace().literalNames;
      result.type().children().forEach(field -> literalNames.addName(field.name()));
    }
    return result;
  }

  static List<ExpressionAnalyzer.NamedValue> expandStars(
      List<SqlNode> arguments, ExpressionAnalyzer analyzer) {
    return Lists.flatMap(
        arguments,
        argument ->
            argument instanceof SqlIdentifier star && star.isStar()
                ? analyzer.expandStar(star, List.of())
                : List.of());
  }

  /**
   * Analyzes {@code decode(value, search, result, ... [, default])}, in which NULL matches NULL.
   */
  private Expression analyzeDecode() {
    List<Expression> arguments = analyzeArguments(analyzer);
    return analyzer
        .context()
        .factory()
        .bindValue(arguments.getFirst(), value -> createDecode(value, arguments));
  }

  private Expression createDecode(Expression value, List<Expression> arguments) {
    List<Expression> branches = new ArrayList<>(arguments.subList(1, arguments.size()));
    for (int i = 0; i + 1 < branches.size(); i += 2) {
      branches.set(i, analyzer.createCall(node, "<=>", value, branches.get(i)));
    }
    if (branches.size() % 2 == 0) {
      branches.add(Expressions.createNull(DataType.NULL));
    }
    return analyzer.createCall(node, "case", branches);
  }

  /** Names each field after its array, if that is a column or a field, or has an alias. */
  private Expression analyzeZip() {
    List<SqlNode> arrays = Lists.map(call.arguments(), Frame::getExpression);
    Expression zipped =
        new FunctionAnalyzer(analyzer, Syntax.FunctionCall.create(call.name(), arrays), node)
            .analyzeScalar();
    List<String> names = new ArrayList<>();
    for (SqlNode argument : call.arguments()) {
      if (argument instanceof SqlIdentifier star && star.isStar()) {
        analyzer.expandStar(star, List.of()).forEach(value -> names.add(value.name()));
      } else {
        List<String> aliases = Frame.getAliases(argument);
        names.add(
            aliases.isEmpty()
                ? StructAnalyzer.getFieldName(argument, String.valueOf(names.size()))
                : aliases.getFirst());
      }
    }
    List<Field> types = zipped.type().getElementType().children();
    List<Field> fields =
        IntStream.range(0, names.size())
            .mapToObj(i -> new Field(names.get(i), types.get(i).type()))
            .toList();
    return analyzer
        .context()
        .factory()
        .createCast(zipped, DataType.createArray(DataType.createStruct(fields)));
  }

  /** Returns the arguments with stars expanded; {@code count(*)} has none. */
  List<Expression> analyzeArguments(ExpressionAnalyzer argumentAnalyzer) {
    List<Expression> arguments = new ArrayList<>();
    boolean countsRows = call.name().equals("count") && !call.distinct();
    if (call.name().equals("count") && call.arguments().isEmpty()) {
      throw SqlErrors.createInvalid(node, "count needs an argument; use count(*)");
    }
    if (call.name().equals("count")
        && call.arguments().size() == 1
        && isTableStar(call.arguments().getFirst())) {
      throw SqlErrors.createInvalid(
          node,
          "count(table.*) is ambiguous for rows with a NULL; use count(*), or list the columns that must not be NULL");
    }
    for (SqlNode argument : call.arguments()) {
      if (!(argument instanceof SqlIdentifier star && star.isStar())) {
        arguments.add(argumentAnalyzer.analyzeExpression(argument));
      } else if (!countsRows || star.names.size() > 1 || call.arguments().size() > 1) {
        argumentAnalyzer
            .expandStar(star, List.of())
            .forEach(value -> arguments.add(value.expression()));
      }
    }
    if (countsRows) {
      arguments.removeIf(argument -> argument instanceof Literal && !Expressions.isNull(argument));
    }
    return arguments;
  }

  private boolean isTableStar(SqlNode argument) {
    if (!(argument instanceof SqlIdentifier star && star.isStar() && star.names.size() > 1)) {
      return false;
    }
    String qualifier = String.join(".", star.skipLast(1).names);
    return analyzer.scope().columns().stream().anyMatch(column -> column.isVisibleWith(qualifier));
  }

  Functions.Signature resolveAggregate(List<Expression> arguments) {
    ExpressionFactory factory = analyzer.context().factory();
    Functions.Signature signature =
        SqlErrors.callAt(
            node, () -> factory.getFunctions().resolveFunction(call.name(), arguments));
    if (call.distinct()) {
      Grouping.refuseMapKeys(arguments, node);
    }
    if (CONFIGURED_AGGREGATES.contains(signature.name()) && arguments.size() > 1) {
      List<Expression> options =
          factory.castArguments(arguments, signature).subList(1, arguments.size());
      if (!Expressions.getColumns(options).isEmpty()
          || !Expressions.findVolatileCalls(options).isEmpty()) {
        throw SqlErrors.createInvalid(
            node, "Only the first argument of " + call.name() + " may vary between rows");
      }
      if (options.getFirst() instanceof Literal literal
          && JavaValues.getValue(literal) instanceof Double fraction
          && !(fraction >= 0 && fraction <= 1)) {
        throw SqlErrors.createInvalid(
            node,
            "The second argument of %s must be between 0 and 1, not %s"
                .formatted(call.name(), fraction));
      }
      if (signature.name().equals("percentile_approx")
          && options.size() > 1
          && !(arguments.getLast().type().isIntegral()
              && options.getLast() instanceof Literal literal
              && JavaValues.getValue(literal) instanceof Long accuracy
              && accuracy > 0
              && accuracy <= Integer.MAX_VALUE)) {
        throw SqlErrors.createInvalid(
            node, "The accuracy of " + call.name() + " must be an integer from 1 to 2147483647");
      }
    }
    return signature;
  }

  private Expression analyzeAggregate() {
    Grouping grouping = getGrouping();
    // An alias in an argument would denote the aggregate's own result, so input columns come first.
    Clause.Aliases aliases =
        analyzer.clause().name().equals("SELECT") ? analyzer.clause().aliases() : Clause.INPUT_ONLY;
    ExpressionAnalyzer argumentAnalyzer =
        analyzer.withClause(new Clause("an aggregate function", null, null, aliases));
    List<Expression> arguments = analyzeArguments(argumentAnalyzer);
    if (call.ignoreNulls()) {
      if (!NULL_SKIPPING.contains(call.name())) {
        throw SqlErrors.createInvalid(node, call.name() + " takes no IGNORE NULLS");
      }
      arguments.add(Expressions.TRUE);
    }
    Set<ColumnReference> columns = Expressions.getColumns(arguments);
    if (!columns.isEmpty()
        && columns.stream().allMatch(analyzer.context().outer()::containsColumn)) {
      throw SqlErrors.createUnsupported(node, "An aggregate of only an enclosing query's columns");
    }
    Functions.Signature signature = resolveAggregate(arguments);
    if (grouping.skipsNulls() && NULL_SKIPPING.contains(call.name())) {
      arguments = List.of(arguments.getFirst(), Expressions.TRUE);
      signature = resolveAggregate(arguments);
    }
    Expression filter =
        call.filter() == null ? null : argumentAnalyzer.analyzeBoolean(call.filter());
    boolean distinct =
        call.distinct() && !signature.properties().hasTrait(Trait.IGNORES_DUPLICATES);
    return grouping.addAggregate(
        new Grouping.AggregateValue(
            signature,
            analyzer.context().factory().castArguments(arguments, signature),
            filter,
            distinct),
        SqlErrors.getPosition(node));
  }

  private Expression analyzeIndicator(DataType type) {
    if (call.name().equals("grouping") && call.arguments().size() != 1) {
      throw SqlErrors.createInvalid(
          node, "grouping takes one argument; use grouping_id for several");
    }
    return getGrouping()
        .addIndicator(
            analyzeArguments(analyzer.withClause(getGrouping().getKeyClause())), type, node);
  }

  private Grouping getGrouping() {
    Grouping grouping = analyzer.clause().aggregations();
    if (grouping == null) {
      throw SqlErrors.createInvalid(
          node,
          "Aggregate function " + call.name() + " is not allowed in " + analyzer.clause().name());
    }
    return grouping;
  }
}
