package io.lineal.connect.translation;

import io.lineal.connect.session.SparkProperties;
import io.lineal.core.plan.Determinism;
import io.lineal.core.plan.PythonFunction;
import io.lineal.core.table.ColumnDescription;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.core.type.TypeKind;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.parser.SqlText;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.spark.connect.proto.CoGroupMap;
import org.apache.spark.connect.proto.CommonInlineUserDefinedFunction;
import org.apache.spark.connect.proto.Expression;
import org.apache.spark.connect.proto.GroupMap;
import org.apache.spark.connect.proto.MapPartitions;
import org.apache.spark.connect.proto.PythonUDF;
import org.apache.spark.connect.proto.Relation;

/** Translates Python functions. Their code is stored with the session, and never unpickled here. */
final class PythonTranslator {
  /** The properties that the runner reads. */
  private static final List<String> CONVERSION_PROPERTIES =
      List.of(
          "spark.sql.execution.arrow.maxRecordsPerBatch",
          "spark.sql.execution.pandas.convertToArrowArraySafely",
          "spark.sql.execution.pyspark.binaryAsBytes",
          "spark.sql.execution.pythonUDF.pandas.intToDecimalCoercionEnabled");

  private final RelationTranslator relations;
  private final QueryRunner runner;

  PythonTranslator(RelationTranslator relations, QueryRunner runner) {
    this.relations = relations;
    this.runner = runner;
  }

  PythonFunction defineFunction(CommonInlineUserDefinedFunction function) {
    String name = function.getFunctionName();
    Refusals.refuseIf(!function.hasPythonUdf(), "The Scala or Java function " + name);
    PythonUDF python = function.getPythonUdf();
    PythonFunction.Kind kind = PythonFunction.Kind.findKind(python.getEvalType());
    if (kind == null) {
      throw Refusals.createUnsupported(
          "The evaluation type %d of the Python function %s".formatted(python.getEvalType(), name));
    }
    Map<String, String> properties = new HashMap<>();
    for (String property : CONVERSION_PROPERTIES) {
      String value = runner.getConfiguration(property);
      if (value != null) {
        properties.put(property.substring(property.lastIndexOf('.') + 1), value);
      }
    }
    return new PythonFunction(
        name,
        python.getEvalType(),
        runner.storeCode(python.getCommand().toByteArray()),
        python.getPythonVer(),
        Types.convertType(python.getOutputType()),
        findDeterminism(function, kind),
        function.getDeterministic(),
        Lists.map(
            function.getArgumentsList(),
            argument -> argument.getNamedArgumentExpression().getKey()),
        properties,
        List.of());
  }

  /** PySpark flags every function as deterministic, so only the absence of the flag counts. */
  private Determinism findDeterminism(
      CommonInlineUserDefinedFunction function, PythonFunction.Kind kind) {
    String names =
        Objects.requireNonNullElse(
            runner.getConfiguration(SparkProperties.DETERMINISTIC_FUNCTIONS), "");
    if (!function.getDeterministic()
        || !SparkProperties.parseFunctionNames(names).contains(function.getFunctionName())) {
      return Determinism.RANDOM;
    }
    // The order of an aggregate's rows is the origin of the list that collects them.
    return kind == PythonFunction.Kind.SCALAR || kind == PythonFunction.Kind.AGGREGATE
        ? Determinism.DETERMINISTIC
        : Determinism.ORDER_SENSITIVE;
  }

  String translateCall(CommonInlineUserDefinedFunction function) {
    List<String> arguments = new ArrayList<>(List.of(formatFunction(function)));
    for (Expression argument : function.getArgumentsList()) {
      arguments.add(
          relations
              .getExpressions()
              .translateExpression(
                  argument.hasNamedArgumentExpression()
                      ? argument.getNamedArgumentExpression().getValue()
                      : argument));
    }
    String call =
        Names.quoteName(PythonFunction.CALL_NAME) + "(" + String.join(", ", arguments) + ")";
    // DataFrame.foreach discards its results, whose struct without fields no result file can hold.
    return function.getFunctionName().equals("foreach_func")
            && function.getPythonUdf().getOutputType().hasStruct()
            && function.getPythonUdf().getOutputType().getStruct().getFieldsCount() == 0
        ? "(" + call + " IS NULL)"
        : call;
  }

  Step translateMap(MapPartitions map) {
    Refusals.refuseIf(map.getIsBarrier(), "Barrier execution");
    Refusals.refuseIf(map.hasProfileId(), "A resource profile");
    return createStep(relations.addRelation(map.getInput()), map.getFunc(), List.of()).addList("*");
  }

  Step translateGroupMap(GroupMap map) {
    Refusals.refuseIf(
        map.hasOutputMode() || map.getSortingExpressionsCount() > 0,
        "A stateful or sorted group function");
    return createStep(
            relations.addRelation(map.getInput()),
            map.getFunc(),
            relations.getExpressions().translateItems(map.getGroupingExpressionsList()))
        .addList("*");
  }

  /**
   * Groups the union of the inputs. Each row is in the struct of its side, and the other is NULL.
   */
  Step translateCogroupMap(CoGroupMap map) {
    int keyCount = map.getInputGroupingExpressionsCount();
    if (keyCount != map.getOtherGroupingExpressionsCount()) {
      throw Refusals.createInvalid(
          "The sides of a cogroup have %d and %d keys"
              .formatted(keyCount, map.getOtherGroupingExpressionsCount()));
    }
    List<String> keys = IntStream.range(0, keyCount).mapToObj(i -> "key_" + i).toList();
    String left = addSide(map.getInput(), map.getInputGroupingExpressionsList(), "left_row");
    String right = addSide(map.getOther(), map.getOtherGroupingExpressionsList(), "right_row");
    List<ColumnDescription> leftColumns = relations.describeStep(left);
    List<ColumnDescription> rightColumns = relations.describeStep(right);
    for (int i = 0; i < keyCount; i++) {
      DataType leftType = leftColumns.get(i).type();
      DataType rightType = rightColumns.get(i).type();
      if (!canMatchKeys(leftType, rightType)) {
        throw Refusals.createInvalid(
            "Key %d of a cogroup is %s on one side and %s on the other; cast both to one type"
                .formatted(i + 1, leftType, rightType));
      }
    }
    Step union = new Step("set_operation", left, right).addList("'union'", true, true, true);
    return createStep(relations.addStep(union), map.getFunc(), keys)
        .addList("left_row", "right_row");
  }

  /** Spark converts no key, whereas the union would merge the groups '1' and '01' as BIGINT. */
  private static boolean canMatchKeys(DataType left, DataType right) {
    List<Field> leftFields = left.children();
    List<Field> rightFields = right.children();
    if (left.kind() == right.kind() && !leftFields.isEmpty()) {
      return leftFields.size() == rightFields.size()
          && IntStream.range(0, leftFields.size())
              .allMatch(i -> canMatchKeys(leftFields.get(i).type(), rightFields.get(i).type()));
    }
    return left.equals(right)
        || left.equals(DataType.NULL)
        || right.equals(DataType.NULL)
        || (left.isIntegral() && right.isIntegral())
        || (left.kind() == TypeKind.DECIMAL
            && right.kind() == TypeKind.DECIMAL
            && left.scale() == right.scale());
  }

  private String addSide(Relation input, List<Expression> keys, String rowName) {
    Step step = new Step("project", relations.addRelation(input));
    List<String> items = new ArrayList<>();
    for (Expression key : keys) {
      items.add(relations.getExpressions().translateExpression(key) + " AS key_" + items.size());
    }
    return relations.addStep(step.addAll(Lists.append(items, "struct(*) AS " + rowName)));
  }

  private Step createStep(
      String inputId, CommonInlineUserDefinedFunction function, List<String> keys) {
    return new Step("python_map", inputId).addList(formatFunction(function)).addAll(keys);
  }

  private String formatFunction(CommonInlineUserDefinedFunction function) {
    PythonFunction defined = defineFunction(function);
    if (defined.mayVaryBetweenJobs()) {
      relations.addAllKeys();
    }
    return SqlText.quoteString(defined.formatJson());
  }
}
