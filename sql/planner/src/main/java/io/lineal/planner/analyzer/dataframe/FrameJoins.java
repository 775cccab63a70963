package io.lineal.planner.analyzer.dataframe;

import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.planner.analyzer.query.FrameRows;
import io.lineal.planner.analyzer.query.JoinAnalyzer;
import io.lineal.planner.analyzer.query.NamedColumn;
import io.lineal.planner.analyzer.query.QueryContext;
import io.lineal.planner.analyzer.query.Relation;
import io.lineal.planner.analyzer.query.SetOperations;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.parser.SqlErrors;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.apache.calcite.sql.JoinConditionType;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.parser.SqlParserPos;

/** The DataFrame steps with two inputs. */
final class FrameJoins {
  private static final Map<String, JoinType> JOIN_TYPES =
      Map.of(
          "inner", JoinType.INNER,
          "cross", JoinType.INNER,
          "left", JoinType.LEFT,
          "right", JoinType.RIGHT,
          "full", JoinType.FULL,
          "semi", JoinType.LEFT_SEMI_JOIN,
          "anti", JoinType.LEFT_ANTI_JOIN);
  private static final Map<String, SqlKind> SET_OPERATIONS =
      Map.of("union", SqlKind.UNION, "intersect", SqlKind.INTERSECT, "except", SqlKind.EXCEPT);

  private FrameJoins() {}

  /** Analyzes {@code join(left, right)(type, is lateral)(condition)(name of a key, ...)}. */
  static FrameRows joinInputs(FrameStep step) {
    QueryContext context = step.context();
    boolean isLateral = step.getBoolean(1, 1);
    Relation left = step.readInput().relation();
    Relation right =
        step.readInput(1, isLateral ? context.withOuter(context.createScope(left)) : context)
            .relation();
    SqlParserPos position = step.getNode().getParserPosition();
    List<String> keyNames = step.getStrings(3);
    SqlNode condition = step.getItems(2).isEmpty() ? null : step.getExpression(2, 0);
    JoinConditionType conditionType =
        condition == null ? JoinConditionType.NONE : JoinConditionType.ON;
    if (!keyNames.isEmpty()) {
      conditionType = JoinConditionType.USING;
      condition =
          new SqlNodeList(Lists.map(keyNames, name -> new SqlIdentifier(name, position)), position);
    }
    SqlJoin join =
        new SqlJoin(
            position,
            step.getNode(),
            SqlLiteral.createBoolean(false, position),
            getOption(step, JOIN_TYPES).symbol(position),
            step.getNode(),
            conditionType.symbol(position),
            condition);
    String joinId = step.syntax().id().getSimple();
    List<NamedColumn> rightColumns =
        Lists.map(
            right.namedColumns(),
            column -> column.withPlanIds(column.planIds().addRightInput(joinId)));
    Relation joined =
        JoinAnalyzer.joinRelations(
            join, left, new Relation(right.plan(), rightColumns), isLateral, context);
    // A key that one input supplies is that input's column, with its qualifier and plan ids.
    List<NamedColumn> columns = new ArrayList<>(joined.namedColumns());
    for (int i = 0; i < keyNames.size(); i++) {
      NamedColumn key = columns.get(i);
      for (int j = keyNames.size(); j < columns.size(); j++) {
        NamedColumn original = columns.get(j);
        if (original.column().equals(key.column())
            && original.name().equalsIgnoreCase(key.name())) {
          columns.set(i, columns.remove(j).spellAs(original.name()));
          break;
        }
      }
    }
    return new FrameRows(new Relation(joined.plan(), columns));
  }

  /**
   * Analyzes {@code set_operation(left, right)(kind, is ALL, is by name, permits missing names)}.
   */
  static FrameRows combineInputs(FrameStep step) {
    SqlKind kind = getOption(step, SET_OPERATIONS);
    List<Relation> inputs =
        List.of(step.readInput().relation(), step.readInput(1, step.context()).relation());
    if (step.getBoolean(1, 2)) {
      inputs =
          FrameSchemas.alignColumns(
              step, inputs.getFirst(), inputs.getLast(), step.getBoolean(1, 3));
    }
    Relation output =
        SetOperations.combineRelations(
            kind, step.getBoolean(1, 1), inputs, step.getNode(), step.context());
    List<NamedColumn> leftColumns =
        Lists.map(
            inputs.getFirst().getVisibleColumns(),
            column -> column.withPlanIds(column.planIds().addSetOperation()));
    List<ColumnReference> columns = output.getColumns();
    return new FrameRows(
        new Relation(
            output.plan() instanceof LogicalNode.Union union ? flattenUnion(union) : output.plan(),
            IntStream.range(0, columns.size())
                .<NamedColumn>mapToObj(i -> leftColumns.get(i).withColumn(columns.get(i)))
                .toList()));
  }

  /** A chain of unions becomes one operator, as in SQL. */
  private static LogicalNode flattenUnion(LogicalNode.Union union) {
    if (!(union.inputs().getFirst() instanceof LogicalNode.Union first)
        || !first.columns().equals(union.inputColumns().getFirst())) {
      return union;
    }
    return new LogicalNode.Union(
        Lists.append(first.inputs(), union.inputs().getLast()),
        Lists.append(first.inputColumns(), union.inputColumns().getLast()),
        union.columns());
  }

  private static <T> T getOption(FrameStep step, Map<String, T> options) {
    T option = options.get(step.getString(1, 0));
    if (option == null) {
      throw SqlErrors.createInvalid(
          step.getNode(),
          "'%s' is none of %s".formatted(step.getString(1, 0), new TreeSet<>(options.keySet())));
    }
    return option;
  }
}
