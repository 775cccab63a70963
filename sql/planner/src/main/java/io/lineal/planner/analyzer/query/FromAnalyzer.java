package io.lineal.planner.analyzer.query;

import io.lineal.core.column.JavaValues;
import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.expression.SourcePosition;
import io.lineal.core.table.TableVersion;
import io.lineal.core.type.DataType;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.JoinKind;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode.BroadcastHint;
import io.lineal.planner.logical.LogicalNode.Filter;
import io.lineal.planner.logical.LogicalNode.Limit;
import io.lineal.planner.logical.LogicalNode.Range;
import io.lineal.planner.logical.LogicalNode.Repartition;
import io.lineal.planner.logical.LogicalNode.Values;
import io.lineal.planner.parser.SqlErrors;
import io.lineal.planner.parser.Syntax;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.apache.calcite.sql.JoinConditionType;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** Analyzes a FROM clause. */
public final class FromAnalyzer {
  private final QueryContext context;
  private final Set<String> broadcastNames;

  /** Creates an analyzer that marks the relations in {@code broadcastNames} for broadcast. */
  public FromAnalyzer(QueryContext context, Set<String> broadcastNames) {
    this.context = context;
    this.broadcastNames = broadcastNames;
  }

  static Relation readTable(SqlIdentifier name, QueryContext context) {
    Relation step = context.frame().findStep(name, context);
    if (step != null) {
      return step;
    }
    SharedRelation commonTable = context.commonTables().get(Namespace.getKey(name));
    Relation relation =
        commonTable != null
            ? commonTable.createRead(context.registry())
            : restoreColumnOrder(
                name, "", context.namespace().readRelation(name, context), context);
    return relation.withQualifier(name.names.getLast());
  }

  private static Relation restoreColumnOrder(
      SqlIdentifier name, String keySuffix, Relation input, QueryContext context) {
    View view = context.namespace().getViews().findOpenView();
    if (view == null) {
      return input;
    }
    return view.inputs.restoreColumnOrder(
        Namespace.getKey(name) + keySuffix,
        input,
        view.isStored() ? context.namespace().findSourceTable(name, input) : null);
  }

  public static Relation createSingleRow() {
    return new Relation(new Values(List.of(List.of()), List.of()), List.of());
  }

  public Relation analyzeRelation(SqlNode node) {
    if (node instanceof SqlJoin join) {
      Relation left = analyzeRelation(join.getLeft());
      SqlNode right =
          Syntax.unwrap(join.getRight()) instanceof Syntax.AliasedRelation aliased
              ? aliased.relation()
              : join.getRight();
      if (Generator.isCall(right)) {
        return joinGenerator(left, join);
      }
      boolean lateral = Syntax.unwrap(right) instanceof Syntax.LateralQuery;
      FromAnalyzer rightAnalyzer =
          lateral
              ? new FromAnalyzer(context.withOuter(context.createScope(left)), broadcastNames)
              : this;
      return JoinAnalyzer.joinRelations(
          join, left, rightAnalyzer.analyzeRelation(join.getRight()), lateral, context);
    }
    return switch (Syntax.unwrap(node)) {
      case Syntax.TableName table -> applyHint(analyzeTable(table), table.name().names.getLast());
      case Syntax.AliasedRelation aliased ->
          applyHint(
              analyzeRelation(aliased.relation())
                  .withNames(aliased.columns(), node)
                  .withQualifier(aliased.alias()),
              aliased.alias());
      // The aliases of a DataFrame remain visible, as the source of MERGE needs.
      case Syntax.DataFrame _ -> QueryAnalyzer.analyzeQuery(node, context);
      case Syntax.LateralQuery lateral -> analyzeRelation(lateral.query());
      case Syntax.Pivot pivot ->
          PivotAnalyzer.analyzePivot(pivot, analyzeRelation(pivot.relation()), null, context);
      case Syntax.Unpivot unpivot ->
          UnpivotAnalyzer.analyzeUnpivot(
              unpivot, node, analyzeRelation(unpivot.relation()), context);
      case Syntax.Sample sample -> analyzeSample(sample, node);
      case Syntax.LateralView view -> addLateralView(analyzeRelation(view.input()), view);
      case Syntax.FunctionCall call when call.name().equals("range") && call.isPlain() ->
          analyzeRange(call, node);
      case Syntax.FunctionCall _ ->
          addLateralView(
              createSingleRow(), new Syntax.LateralView(node, node, false, null, List.of()));
      case null, default -> QueryAnalyzer.analyzeQuery(node, context).withQualifier(null);
    };
  }

  private Relation analyzeTable(Syntax.TableName table) {
    TableVersion version = evaluateVersion(table);
    if (version == null) {
      return readTable(table.name(), context);
    }
    if (context.commonTables().containsKey(Namespace.getKey(table.name()))
        || context.namespace().getViews().isView(table.name())) {
      throw SqlErrors.createInvalid(table.name(), "AS OF needs a table, not a CTE or view");
    }
    Relation rows = context.namespace().readSnapshot(table.name(), version, context.registry());
    // A branch has the table's current columns.
    return (version instanceof TableVersion.Reference(String refName)
            ? restoreColumnOrder(table.name(), "@" + refName, rows, context)
            : rows)
        .withQualifier(table.name().names.getLast());
  }

  private @Nullable TableVersion evaluateVersion(Syntax.TableName table) {
    if (table.time() != null) {
      return new TableVersion.Time(
          (Instant) context.evaluateConstant(table.time(), DataType.TIMESTAMP, "TIMESTAMP AS OF"));
    }
    return table.version() == null
        ? null
        : TableVersion.parseVersion(
            (String) context.evaluateConstant(table.version(), DataType.STRING, "VERSION AS OF"));
  }

  private Relation applyHint(Relation relation, String name) {
    return broadcastNames.contains(name)
        ? relation.withPlan(new BroadcastHint(relation.plan()))
        : relation;
  }

  private Relation analyzeSample(Syntax.Sample sample, SqlNode node) {
    Relation input = analyzeRelation(sample.relation());
    SourcePosition position = SqlErrors.getPosition(node);
    SqlNode seed = sample.seed();
    if (seed != null && !sample.percent()) {
      throw SqlErrors.createInvalid(
          seed,
          "REPEATABLE needs a sample in PERCENT. For a repeatable number of rows, use ORDER BY rand(seed) LIMIT n");
    }
    if (!sample.percent()) {
      return input.withPlan(
          new Limit(
              input.plan(), 0, context.evaluateCount(sample.amount(), "TABLESAMPLE"), position));
    }
    double percent =
        (Double) context.evaluateConstant(sample.amount(), DataType.DOUBLE, "TABLESAMPLE");
    if (!(percent >= 0 && percent <= 100)) {
      throw SqlErrors.createInvalid(
          sample.amount(), "TABLESAMPLE needs 0 to 100 percent, not " + percent);
    }
    List<Expression> arguments =
        seed == null
            ? List.of()
            : List.of(
                Expressions.createBigint(
                    (Long) context.evaluateConstant(seed, DataType.BIGINT, "REPEATABLE")));
    Expression draw =
        context.factory().createCall("rand", arguments, context.source().identifyCall(node));
    Expression fraction = JavaValues.createLiteral(DataType.DOUBLE, percent / 100);
    return input.withPlan(
        new Filter(input.plan(), List.of(Expressions.createPredicate("<", draw, fraction))));
  }

  /** Analyzes {@code range([start,] end [, step [, partitions]])}. */
  private Relation analyzeRange(Syntax.FunctionCall call, SqlNode node) {
    List<Long> arguments =
        Lists.map(
            call.arguments(),
            value -> (Long) context.evaluateConstant(value, DataType.BIGINT, "range"));
    long step = arguments.size() > 2 ? arguments.get(2) : 1;
    long taskCount = arguments.size() > 3 ? arguments.get(3) : 0;
    if (arguments.isEmpty()
        || arguments.size() > 4
        || step == 0
        || taskCount < 0
        || taskCount > Repartition.MAX_PARTITION_COUNT) {
      throw SqlErrors.createInvalid(
          node,
          "range takes ([start,] end [, step [, partitions]]) with a step other than 0, not "
              + arguments);
    }
    long start = arguments.size() > 1 ? arguments.getFirst() : 0;
    BigDecimal length =
        BigDecimal.valueOf(arguments.get(arguments.size() > 1 ? 1 : 0))
            .subtract(BigDecimal.valueOf(start));
    BigDecimal rowCount =
        length.divide(BigDecimal.valueOf(step), 0, RoundingMode.CEILING).max(BigDecimal.ZERO);
    if (rowCount.toBigInteger().bitLength() >= Long.SIZE) {
      throw SqlErrors.createInvalid(
          node, "range has " + rowCount + " rows, more than a BIGINT can count");
    }
    ColumnReference column = context.registry().createColumn("id", DataType.BIGINT, List.of());
    return Relation.create(
        new Range(start, step, rowCount.longValue(), (int) taskCount, column),
        List.of("id"),
        List.of(column));
  }

  /** Analyzes {@code t, LATERAL explode(t.a) e(x)} as a LATERAL VIEW. */
  private Relation joinGenerator(Relation left, SqlJoin join) {
    if (join.getConditionType() != JoinConditionType.NONE
        || join.isNatural()
        || JoinAnalyzer.getKind(join) != JoinKind.INNER) {
      throw SqlErrors.createUnsupported(
          join, "A join with a table function, other than a cross join,");
    }
    SqlNode right = join.getRight();
    return addLateralView(
        left,
        Syntax.unwrap(right) instanceof Syntax.AliasedRelation aliased
            ? new Syntax.LateralView(
                join.getLeft(), aliased.relation(), false, aliased.alias(), aliased.columns())
            : new Syntax.LateralView(join.getLeft(), right, false, null, List.of()));
  }

  private Relation addLateralView(Relation input, Syntax.LateralView view) {
    PlanBuilder builder = new PlanBuilder(input.plan(), context);
    ExpressionAnalyzer analyzer =
        new ExpressionAnalyzer(
            context, context.createScope(input), builder, Clause.createPlain("a table function"));
    List<NamedColumn> columns =
        Generator.analyzeCall(
            view.generator(), view.outer(), view.alias(), view.columns(), analyzer);
    builder.prepareExpressions(Lists.map(columns, NamedColumn::column), view.generator());
    return new Relation(builder.getPlan(), Lists.concat(input.namedColumns(), columns));
  }
}
