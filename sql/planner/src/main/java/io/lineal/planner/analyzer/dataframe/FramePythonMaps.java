package io.lineal.planner.analyzer.dataframe;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.plan.Determinism;
import io.lineal.core.plan.PythonFunction;
import io.lineal.core.type.Field;
import io.lineal.core.type.TypeKind;
import io.lineal.planner.analyzer.query.FrameRows;
import io.lineal.planner.analyzer.query.Grouping;
import io.lineal.planner.analyzer.query.NamedColumn;
import io.lineal.planner.analyzer.query.PythonCalls;
import io.lineal.planner.analyzer.query.Relation;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.Ordering;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.RowOrder;
import io.lineal.planner.parser.SqlErrors;
import java.util.List;
import java.util.Set;

/** Analyzes the DataFrame step that passes whole rows to a Python function. */
final class FramePythonMaps {
  private FramePythonMaps() {}

  /** Analyzes {@code python_map(input)(function)(key, ...)(argument, ...)}. */
  static FrameRows mapRows(FrameStep step) {
    FrameRows input = step.readInput();
    if (!Plans.findOuterColumns(input.getPlan()).isEmpty()) {
      throw SqlErrors.createUnsupported(step.getNode(), "A Python function of correlated rows");
    }
    PythonFunction function = PythonFunction.parseJson(step.getString(1, 0));
    if (!Set.of(PythonFunction.Kind.MAP, PythonFunction.Kind.GROUPED_MAP)
            .contains(function.findKind())
        || function.determinism() == Determinism.DETERMINISTIC
        || function.resultType().kind() != TypeKind.STRUCT) {
      throw SqlErrors.createInvalid(
          step.getNode(),
          "The Python function '%s' cannot map rows; it needs a schema of columns"
              .formatted(function.name()));
    }
    List<FrameProjections.Item> keyItems =
        FrameProjections.expandItems(step, input, step.getItems(2));
    FrameRows prepared =
        FrameProjections.projectItems(
            step,
            input,
            Lists.concat(keyItems, FrameProjections.expandItems(step, input, step.getItems(3))));
    List<NamedColumn> named = prepared.getColumns();
    List<ColumnReference> sent = Lists.map(named, NamedColumn::column);
    List<ColumnReference> keys = List.copyOf(sent.subList(0, keyItems.size()));
    Grouping.refuseMapKeys(List.copyOf(keys), step.getNode());
    Expression call =
        PythonCalls.createCall(
            function.withArgumentNames(Lists.map(named, NamedColumn::name)),
            false,
            List.copyOf(sent.subList(keys.size(), sent.size())),
            step.getExpression(1, 0),
            prepared.createAnalyzer("python_map", step.context()));
    List<Field> fields = function.resultType().children();
    List<ColumnReference> columns =
        Lists.map(
            fields,
            field ->
                step.context().registry().createColumn(field.name(), field.type(), List.of(call)));
    LogicalNode plan = prepared.getPlan();
    // A group keeps the order of a preceding sort.
    List<Ordering> orderings =
        function.findKind() == PythonFunction.Kind.MAP ? null : RowOrder.findOrder(plan).keys();
    return new FrameRows(
        Relation.create(
            RowOrder.exposeKeys(
                new LogicalNode.PythonMap(plan, keys, orderings, (Expression.Call) call, columns),
                step.context().registry()),
            Lists.map(fields, Field::name),
            columns));
  }
}
