package io.lineal.planner.analyzer.statement;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.table.TableTarget;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.planner.analyzer.query.Clause;
import io.lineal.planner.analyzer.query.ExpressionAnalyzer;
import io.lineal.planner.analyzer.query.JoinAnalyzer;
import io.lineal.planner.analyzer.query.Namespace;
import io.lineal.planner.analyzer.query.PlanBuilder;
import io.lineal.planner.analyzer.query.QueryContext;
import io.lineal.planner.analyzer.query.Relation;
import io.lineal.planner.analyzer.query.RewrittenTable;
import io.lineal.planner.analyzer.query.RowSet;
import io.lineal.planner.analyzer.query.Scope;
import io.lineal.planner.analyzer.query.SharedRelation;
import io.lineal.planner.logical.EquiCondition;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.JoinKind;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.LogicalNode.SharedRead;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.SharedPlan;
import io.lineal.planner.parser.RowChange;
import io.lineal.planner.parser.RowChange.Match;
import io.lineal.planner.parser.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.calcite.sql.JoinConditionType;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.jspecify.annotations.Nullable;

/**
 * Analyzes DELETE, UPDATE or MERGE. The source, the conditions and the assigned values form one
 * shared relation of changes, so each is evaluated once.
 */
public final class ChangeAnalyzer {
  /**
   * The effect of a statement. An updated row is removed and added.
   *
   * @param filePredicate over the table's schema; it is true for each removed row
   */
  public record Changes(RowSet removedRows, Relation addedRows, Expression filePredicate) {}

  /** The clause index of a match that no clause accepts, which still counts as a match. */
  private static final Expression NO_CLAUSE = Expressions.createInt(-1);

  private static final Expression NULL_INDEX = Expressions.createNull(DataType.INT);

  private final Statement.ChangeRows statement;
  private final List<RowChange> clauses;
  private final TableTarget table;
  private final QueryContext context;
  private final ColumnReference address;
  private final Relation target;

  /** The source with a last, unnamed column that is NULL only where an outer join pads it. */
  private final @Nullable Relation source;

  private final PlanBuilder builder;
  private final Set<Integer> updatedIndexes = new HashSet<>();

  /** The last column of {@code targetRows} is their address. Only MERGE has {@code sourceRows}. */
  public ChangeAnalyzer(
      Statement.ChangeRows statement,
      TableTarget table,
      Relation targetRows,
      @Nullable Relation sourceRows,
      QueryContext context) {
    this.statement = statement;
    this.table = table;
    this.context = context;
    clauses = statement.clauses();
    address = targetRows.getColumns().getLast();
    target = RewrittenTable.removeAddress(targetRows).withQualifier(statement.alias());
    source = sourceRows == null ? null : addPresenceColumn(sourceRows);
    builder = new PlanBuilder(target.plan(), context);
  }

  public Changes analyzeChanges() {
    SqlNode node = statement.table();
    SqlNode condition = statement.condition();
    if (source != null) {
      builder.setPlan(filterTarget(joinSource(source).plan()));
    } else if (condition != null) {
      builder.addFilter(createAnalyzer(Match.BOTH, "WHERE").analyzeFilter(condition), condition);
    }
    ColumnReference clauseIndex = builder.computeColumns(List.of(selectClause()), node).getFirst();
    builder.addFilter(Expressions.createPredicate("is_not_null", clauseIndex), node);
    List<ColumnReference> columns =
        Lists.concat(
            builder.computeColumns(computeValues(clauseIndex), node),
            List.of(clauseIndex, address));
    List<String> names = Lists.concat(Lists.map(table.schema(), Field::name), List.of("", ""));
    SharedRelation changes =
        new SharedRelation("changed rows", Relation.create(builder.getPlan(), names, columns));
    changes
        .source()
        .setWrite(
            new SharedPlan.Write(
                Namespace.getKey(statement.table()),
                true,
                hasClause(Match.SOURCE_ONLY),
                clauses.stream().anyMatch(clause -> clause.deletes()),
                Lists.select(columns, updatedIndexes),
                address,
                new SharedPlan.Clauses(clauseIndex, addsEveryRow())));
    return new Changes(findRemovedRows(changes), findAddedRows(changes), deriveFilePredicate());
  }

  private Relation addPresenceColumn(Relation rows) {
    PlanBuilder marked = new PlanBuilder(rows.plan(), context);
    marked.computeColumns(List.of(Expressions.TRUE), statement.table());
    return rows.withPlan(marked.getPlan());
  }

  private Relation joinSource(Relation sourceRows) {
    JoinType type =
        hasClause(Match.TARGET_ONLY)
            ? (hasClause(Match.SOURCE_ONLY) ? JoinType.FULL : JoinType.LEFT)
            : (hasClause(Match.SOURCE_ONLY) ? JoinType.RIGHT : JoinType.INNER);
    SqlParserPos position = statement.table().getParserPosition();
    SqlJoin join =
        new SqlJoin(
            position,
            statement.table(),
            SqlLiteral.createBoolean(false, position),
            type.symbol(position),
            Objects.requireNonNull(statement.source()),
            JoinConditionType.ON.symbol(position),
            statement.condition());
    return JoinAnalyzer.joinRelations(join, target, sourceRows, false, context);
  }

  /**
   * An outer join cannot broadcast the source that it preserves. A semi join with the source's keys
   * can, and then keeps the other rows and files of the target out of the shuffle.
   */
  private LogicalNode filterTarget(LogicalNode plan) {
    if (hasClause(Match.TARGET_ONLY)
        || !(plan instanceof Join join)
        || join.kind() != JoinKind.LEFT) {
      return plan;
    }
    List<Expression> keys =
        Lists.filter(
            Lists.map(EquiCondition.findAll(join), EquiCondition::toExpression),
            key -> !Expressions.isVolatile(key));
    if (keys.isEmpty()) {
      return plan;
    }
    List<ColumnReference> columns = join.left().getColumns();
    List<ColumnReference> aliases = Lists.map(columns, context.registry()::createAlias);
    List<ColumnReference> keyAliases = Lists.map(columns, context.registry()::createAlias);
    SharedPlan shared =
        new SharedPlan("source", Plans.renameColumns(join.left(), columns, aliases));
    return join.withInputs(
        List.of(
            new SharedRead(shared, aliases, columns),
            new Join(
                JoinKind.SEMI,
                join.right(),
                new SharedRead(shared, aliases, keyAliases),
                Lists.map(
                    keys,
                    key ->
                        Expressions.substituteColumns(key, Lists.zipToMap(columns, keyAliases))))));
  }

  private boolean hasClause(Match match) {
    return clauses.stream().anyMatch(clause -> clause.match() == match);
  }

  /** As in Spark, several matches are harmless only if no clause or a plain DELETE sees them. */
  private boolean countsMatches() {
    RowChange first = clauses.getFirst();
    return source != null
        && first.match() == Match.BOTH
        && !(first.deletes() && first.condition() == null);
  }

  /**
   * Returns the index of the first clause that accepts the row, or NULL if the row is unchanged.
   */
  private Expression selectClause() {
    List<Expression> branches = new ArrayList<>();
    if (hasClause(Match.SOURCE_ONLY)) {
      branches.add(Expressions.createPredicate("is_null", address));
      branches.add(selectClause(Match.SOURCE_ONLY, NULL_INDEX));
    }
    if (source != null && hasClause(Match.TARGET_ONLY)) {
      branches.add(Expressions.createPredicate("is_null", source.plan().getColumns().getLast()));
      branches.add(selectClause(Match.TARGET_ONLY, NULL_INDEX));
    }
    return createCase(branches, selectClause(Match.BOTH, countsMatches() ? NO_CLAUSE : NULL_INDEX));
  }

  private Expression selectClause(Match match, Expression otherwise) {
    List<Expression> branches = new ArrayList<>();
    for (int index : Lists.findIndexes(clauses, clause -> clause.match() == match)) {
      SqlNode condition = clauses.get(index).condition();
      if (condition == null) {
        return createCase(branches, Expressions.createInt(index));
      }
      branches.add(createAnalyzer(match, "WHEN").analyzeBoolean(condition));
      branches.add(Expressions.createInt(index));
    }
    return createCase(branches, otherwise);
  }

  /** Returns each column's value in the row that the selected clause adds. */
  private List<Expression> computeValues(ColumnReference clauseIndex) {
    List<List<Expression>> branches = Lists.map(table.schema(), _ -> new ArrayList<>());
    for (int index : Lists.findIndexes(clauses, clause -> !clause.deletes())) {
      RowChange clause = clauses.get(index);
      List<Expression> values =
          new RowAssignments(statement, table, createAnalyzer(clause.match(), "an assignment"))
              .computeRow(clause, target, source);
      for (int i = 0; i < values.size(); i++) {
        branches
            .get(i)
            .add(Expressions.createPredicate("=", clauseIndex, Expressions.createInt(index)));
        branches.get(i).add(values.get(i));
        if (clause.match() != Match.SOURCE_ONLY
            && !values.get(i).equals(target.getColumns().get(i))) {
          updatedIndexes.add(i);
        }
      }
    }
    return Lists.map(
        Lists.findIndexes(branches, _ -> true),
        i -> createCase(branches.get(i), Expressions.createNull(table.schema().get(i).type())));
  }

  private static Expression createCase(List<Expression> branches, Expression otherwise) {
    return branches.isEmpty()
        ? otherwise
        : new Expression.Call("case", Lists.append(branches, otherwise), otherwise.type(), null);
  }

  private Relation findAddedRows(SharedRelation changes) {
    Relation read = changes.createRead(context.registry());
    int columnCount = table.schema().size();
    ColumnReference clauseIndex = read.getColumns().get(columnCount);
    Expression addsRow =
        Expressions.combineDisjuncts(
            Lists.map(
                Lists.findIndexes(clauses, clause -> !clause.deletes()),
                index ->
                    Expressions.createPredicate("=", clauseIndex, Expressions.createInt(index))));
    return new Relation(
        Plans.addFilter(read.plan(), List.of(addsRow)),
        read.namedColumns().subList(0, columnCount));
  }

  private boolean addsEveryRow() {
    return clauses.stream().noneMatch(RowChange::deletes)
        && (!countsMatches()
            || clauses.stream()
                .anyMatch(clause -> clause.match() == Match.BOTH && clause.condition() == null));
  }

  private RowSet findRemovedRows(SharedRelation changes) {
    Relation read = changes.createRead(context.registry());
    ColumnReference key = read.getColumns().getLast();
    ColumnReference clauseIndex = read.getColumns().get(table.schema().size());
    return RowSet.create(
        Plans.addFilter(read.plan(), List.of(Expressions.createPredicate("is_not_null", key))),
        key,
        countsMatches() ? Expressions.createPredicate("<>", clauseIndex, NO_CLAUSE) : null,
        context);
  }

  /** Returns the conjuncts of WHERE or ON that depend on the target's row alone. */
  private Expression deriveFilePredicate() {
    SqlNode node = statement.condition();
    if (node == null || hasClause(Match.TARGET_ONLY)) {
      return Expressions.TRUE;
    }
    if (!hasClause(Match.BOTH)) {
      return Expressions.FALSE;
    }
    return bindToTable(Lists.filter(analyzeConjuncts(node), this::dependsOnTargetRow));
  }

  /** Returns WHERE over the table's schema, or null unless it depends on the target's row alone. */
  public @Nullable Expression findRowPredicate() {
    SqlNode node = statement.condition();
    List<Expression> conjuncts = node == null ? List.of() : analyzeConjuncts(node);
    return conjuncts.stream().allMatch(this::dependsOnTargetRow) ? bindToTable(conjuncts) : null;
  }

  /** The subqueries of this further analysis are never added to a plan. */
  private List<Expression> analyzeConjuncts(SqlNode condition) {
    return Expressions.splitConjuncts(
        new ExpressionAnalyzer(
                context,
                createScope(Match.BOTH),
                new PlanBuilder(builder.getPlan(), context),
                Clause.createPlain("WHERE"))
            .analyzeFilter(condition));
  }

  private boolean dependsOnTargetRow(Expression conjunct) {
    return Expressions.usesOnly(conjunct, target.getColumns()) && !Expressions.isVolatile(conjunct);
  }

  private Expression bindToTable(List<Expression> conjuncts) {
    Map<ColumnReference, ColumnReference> fields = new HashMap<>();
    for (ColumnReference column : target.getColumns()) {
      fields.put(column, new ColumnReference(fields.size(), column.type()));
    }
    return Expressions.substituteColumns(
        context.factory().simplifyExpression(Expressions.combineConjuncts(conjuncts)), fields);
  }

  private ExpressionAnalyzer createAnalyzer(Match match, String clauseName) {
    return new ExpressionAnalyzer(
        context, createScope(match), builder, Clause.createPlain(clauseName));
  }

  private Scope createScope(Match match) {
    return new Scope(
        Lists.concat(
            match == Match.SOURCE_ONLY ? List.of() : target.namedColumns(),
            match == Match.TARGET_ONLY || source == null ? List.of() : source.namedColumns()),
        context.outer());
  }
}
