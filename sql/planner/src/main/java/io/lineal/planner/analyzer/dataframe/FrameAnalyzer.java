package io.lineal.planner.analyzer.dataframe;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.planner.analyzer.query.FileNameTable;
import io.lineal.planner.analyzer.query.FrameRows;
import io.lineal.planner.analyzer.query.Namespace;
import io.lineal.planner.analyzer.query.QueryAnalyzer;
import io.lineal.planner.analyzer.query.QueryContext;
import io.lineal.planner.analyzer.query.Relation;
import io.lineal.planner.analyzer.query.SharedRelation;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.SharedPlan;
import io.lineal.planner.parser.Frame;
import io.lineal.planner.parser.Frame.Step;
import io.lineal.planner.parser.SqlErrors;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.parser.SqlParserPos;

/**
 * Analyzes the steps of a DataFrame plan with the parts of the SQL analyzer. A step is analyzed
 * when it is first read, in the reader's scope, so that a subquery can be correlated. A step with
 * several readers is shared like a CTE, and so evaluates a volatile call once.
 */
public final class FrameAnalyzer {
  private record SharedStep(FrameRows rows, SharedRelation relation) {}

  private final Frame frame;
  private final Map<String, SharedStep> sharedSteps = new HashMap<>();
  private final Set<String> openIds = new HashSet<>();

  /** Covers the text of all steps. */
  private final SqlNode wholeText;

  FrameAnalyzer(Frame frame) {
    this.frame = frame;
    wholeText =
        new SqlIdentifier(
            "", SqlParserPos.sum(Lists.<Step, SqlNode>map(frame.steps().values(), Step::id)));
  }

  boolean hasStep(SqlIdentifier name) {
    return name.isSimple() && frame.steps().containsKey(name.getSimple());
  }

  Step getStep(SqlNode reference) {
    if (!(reference instanceof SqlIdentifier name) || !hasStep(name)) {
      throw SqlErrors.createInvalid(reference, "The id of a step is expected");
    }
    return Objects.requireNonNull(frame.steps().get(name.getSimple()));
  }

  boolean isRepeated(Step step) {
    return frame.repeatedIds().contains(step.id().getSimple());
  }

  FrameRows readStep(SqlNode reference, QueryContext context) {
    Step step = getStep(reference);
    String id = step.id().getSimple();
    SharedStep shared = sharedSteps.get(id);
    if (shared == null) {
      if (!openIds.add(id)) {
        throw SqlErrors.createInvalid(reference, "Step " + id + " reads itself");
      }
      FrameRows rows =
          context
              .namespace()
              .getCaches()
              .substituteStep(step, analyzeStep(new FrameStep(step, this, context)), context)
              .addPlanId(id);
      openIds.remove(id);
      if (!isRepeated(step) || !Plans.findOuterColumns(rows.getPlan()).isEmpty()) {
        return rows;
      }
      Relation reachable = rows.listReachableColumns();
      List<ColumnReference> columns = reachable.getColumns();
      shared =
          new SharedStep(
              rows,
              new SharedRelation(
                  new SharedPlan(id, rows.getPlan()),
                  Lists.map(columns, context.registry()::getName),
                  columns));
      sharedSteps.put(id, shared);
    }
    FrameRows read = shared.rows().createRead(shared.relation(), context.registry());
    return shared.rows().getPlan() instanceof LogicalNode.BroadcastHint
        ? read.withPlan(new LogicalNode.BroadcastHint(read.getPlan()))
        : read;
  }

  private FrameRows analyzeStep(FrameStep step) {
    QueryContext context = step.context();
    return switch (step.syntax().operator()) {
      case "query" -> createLeaf(analyzeQuery(step), context);
      case "files" ->
          createLeaf(
              context
                  .namespace()
                  .readLocation(step.getString(1, 0), step.getNode(), context.registry()),
              context);
      case "checkpoint" ->
          new FrameRows(
              context
                  .namespace()
                  .getCaches()
                  .readCheckpoint(step.getString(1, 0), step.getNode(), context));
      case "local" -> new FrameRows(analyzeLocalRows(step));
      case "alias" -> {
        Relation input = step.readInput().relation();
        yield new FrameRows(input.withQualifier(step.getString(1, 0)));
      }
      case "project" -> FrameProjections.selectItems(step);
      case "with_columns" -> FrameProjections.setColumns(step);
      case "drop" -> FrameProjections.dropColumns(step);
      case "rename" -> FrameProjections.renameColumns(step);
      case "rename_all" -> FrameProjections.renameAllColumns(step);
      case "name_by_values" -> {
        // The first column has the constant name "key".
        step.getStrings(1).stream().skip(1).forEach(context.namespace().literalNames::addName);
        yield FrameProjections.renameAllColumns(step);
      }
      case "complete" -> FrameSchemas.checkComplete(step);
      case "to_schema" -> FrameSchemas.convertColumns(step);
      case "fill_nulls" -> FrameMissingValues.fillNulls(step);
      case "drop_nulls" -> FrameMissingValues.dropRows(step);
      case "replace_values" -> FrameMissingValues.replaceValues(step);
      case "aggregate" -> FrameAggregations.aggregateRows(step, null, List.of());
      case "pivot" -> FrameAggregations.pivotRows(step);
      case "unpivot" -> FrameAggregations.unpivotRows(step);
      case "python_map" -> FramePythonMaps.mapRows(step);
      case "join" -> FrameJoins.joinInputs(step);
      case "set_operation" -> FrameJoins.combineInputs(step);
      case "filter" -> FrameRowOperators.filterRows(step);
      case "sort" -> FrameRowOperators.sortRows(step, true);
      case "repartition_by_range" -> FrameRowOperators.repartitionByRange(step);
      case "sort_partitions" -> FrameRowOperators.sortRows(step, false);
      case "limit" -> FrameRowOperators.limitRows(step);
      case "sample" -> FrameRowOperators.sampleRows(step);
      case "repeatable" -> FrameRowOperators.checkRepeatable(step);

      case "deduplicate" -> FrameRowOperators.removeDuplicates(step);
      case "repartition" -> FrameRowOperators.repartitionRows(step);
      case "coalesce" -> FrameRowOperators.coalesceRows(step);
      case "broadcast" -> {
        FrameRows input = step.readInput();
        yield input.withPlan(new LogicalNode.BroadcastHint(input.getPlan()));
      }
      default ->
          throw SqlErrors.createUnsupported(
              step.getNode(), "The DataFrame operator " + step.syntax().operator());
    };
  }

  /** Analyzes {@code query()(query)(id of its scope)(table option of its paths)}. */
  private static Relation analyzeQuery(FrameStep step) {
    SqlNode query = step.getExpression(1, 0);
    Namespace namespace = step.context().namespace();
    Supplier<Relation> analysis =
        () ->
            step.getItems(3).isEmpty()
                ? QueryAnalyzer.analyzeQuery(query, step.context())
                : namespace.analyzeReader(step.getString(3, 0), query, step.context());
    return step.getItems(2).isEmpty()
        ? analysis.get()
        : namespace.getViews().analyzeInScope(step.getString(2, 0), query, analysis);
  }

  private FrameRows createLeaf(Relation rows, QueryContext context) {
    return new FrameRows(FileNameTable.addColumn(rows, wholeText, context));
  }

  /** Analyzes {@code local()(typed NULL AS name, ...)(is nullable, ...)(value, ...)...}. */
  private static Relation analyzeLocalRows(FrameStep step) {
    QueryContext context = step.context();
    List<Field> fields = step.getFields(1);
    List<List<Expression>> rows = new ArrayList<>();
    for (int groupIndex = 3; groupIndex < step.syntax().groups().size(); groupIndex++) {
      List<Expression> row = new ArrayList<>();
      for (int i = 0; i < fields.size(); i++) {
        Expression value = step.getConstant(groupIndex, i);
        DataType type = fields.get(i).type();
        if (!context.factory().getFunctions().canCast(value.type(), type)) {
          throw SqlErrors.createInvalid(
              step.getNode(), value.type() + " cannot be cast to " + type);
        }
        row.add(context.factory().createCast(value, type));
      }
      rows.add(row);
    }
    List<ColumnReference> columns = new ArrayList<>();
    for (int i = 0; i < fields.size(); i++) {
      columns.add(
          context.registry().createColumn(fields.get(i).name(), fields.get(i).type(), List.of()));
      if (step.getBoolean(2, i)) {
        context.namespace().getNullableValues().add(columns.getLast());
      }
    }
    return Relation.create(
        new LogicalNode.Values(rows, columns), Lists.map(fields, Field::name), columns);
  }
}
