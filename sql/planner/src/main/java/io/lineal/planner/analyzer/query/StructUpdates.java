package io.lineal.planner.analyzer.query;

import io.lineal.core.expression.Expression;
import io.lineal.core.type.DataType;
import io.lineal.core.type.TypeKind;
import io.lineal.planner.analyzer.query.ExpressionAnalyzer.NamedValue;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.parser.SqlErrors;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/**
 * Analyzes {@code with_field(struct, name, ..., value)} and {@code drop_field(struct, name, ...)},
 * whose names are a path of nested fields. A NULL struct stays NULL.
 */
record StructUpdates(ExpressionAnalyzer analyzer, SqlNode node, @Nullable Expression newValue) {
  static Expression analyzeCall(FunctionAnalyzer function) {
    ExpressionAnalyzer analyzer = function.analyzer();
    String name = function.call().name();
    List<SqlNode> arguments = new ArrayList<>(function.call().arguments());
    boolean hasValue = name.equals("with_field");
    if (arguments.size() < (hasValue ? 3 : 2)) {
      throw SqlErrors.createInvalid(function.node(), name + " needs a struct and a field name");
    }
    StructUpdates updates =
        new StructUpdates(
            analyzer,
            function.node(),
            hasValue ? analyzer.analyzeExpression(arguments.removeLast()) : null);
    Expression struct = analyzer.analyzeExpression(arguments.removeFirst());
    List<String> path =
        Lists.map(
            arguments,
            part -> (String) analyzer.context().evaluateConstant(part, DataType.STRING, name));
    // A column keeps a chain of updates from copying its operand once per field.
    boolean isInLambda = !LambdaScope.getScope(analyzer.clause()).parameters().isEmpty();
    return !isInLambda && Expressions.isLarge(struct)
        ? updates.updateField(analyzer.builder().shareValue(struct), path)
        : analyzer.context().factory().bindValue(struct, value -> updates.updateField(value, path));
  }

  private Expression updateField(Expression struct, List<String> path) {
    String name = path.getFirst();
    if (struct.type().kind() != TypeKind.STRUCT) {
      throw SqlErrors.createInvalid(
          node, "Field '%s' needs a struct, not %s".formatted(name, struct.type()));
    }
    Expression value =
        path.size() == 1
            ? newValue
            : updateField(
                analyzer.getFields(struct, List.of(name), node), path.subList(1, path.size()));
    List<NamedValue> fields = new ArrayList<>(ExpressionAnalyzer.listFields(struct));
    Predicate<NamedValue> hasName = field -> field.name().equalsIgnoreCase(name);
    if (value == null) {
      fields.removeIf(hasName);
    } else if (fields.stream().anyMatch(hasName)) {
      fields.replaceAll(field -> hasName.test(field) ? new NamedValue(name, value) : field);
    } else {
      fields.add(new NamedValue(name, value));
    }
    if (fields.isEmpty()) {
      throw SqlErrors.createInvalid(node, "Field '%s' is the last of its struct".formatted(name));
    }
    return Expressions.createIf(
        Expressions.createPredicate("is_not_null", struct), analyzer.createStruct(node, fields));
  }
}
