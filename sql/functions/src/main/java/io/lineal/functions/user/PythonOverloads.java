package io.lineal.functions.user;

import io.lineal.core.column.Column;
import io.lineal.core.column.Page;
import io.lineal.core.expression.Expression;
import io.lineal.core.plan.Determinism;
import io.lineal.core.plan.PythonFunction;
import io.lineal.core.type.DataType;
import io.lineal.functions.catalog.Binding;
import io.lineal.functions.catalog.FunctionFamily;
import io.lineal.functions.catalog.FunctionProperties;
import io.lineal.functions.catalog.SqlFunction;
import io.lineal.functions.expression.Node;
import io.lineal.functions.kernel.CallSite;
import java.util.List;
import java.util.function.Function;

/** Defines {@link PythonFunction#CALL_NAME}, whose first argument selects the overload. */
public final class PythonOverloads {
  public static final SqlFunction FUNCTION = createFunction();

  private PythonOverloads() {}

  private static SqlFunction createFunction() {
    FunctionFamily family = new FunctionFamily("Python functions");
    for (Determinism determinism : Determinism.values()) {
      family
          .define(
              PythonFunction.CALL_NAME + "(STRING, ANY...) -> ANY",
              FunctionProperties.createFallible(determinism))
          .resolveWith(
              arguments -> {
                PythonFunction function = PythonFunction.parseArguments(arguments);
                return function.determinism() == determinism
                    ? new Binding(listTypes(arguments), function.resultType())
                    : null;
              })
          .implementNode(PythonOverloads::createNode);
    }
    return new SqlFunction(PythonFunction.CALL_NAME, false, family.getOverloads());
  }

  private static Node createNode(CallSite site) {
    int count = site.getArgumentCount();
    List<Node> nodes = site.nodes().subList(1, count);
    Function<Page, Column> call =
        site.environment()
            .python()
            .bindFunction(
                PythonFunction.parseArguments(site.arguments()),
                listTypes(site.arguments().subList(1, count)));
    return frame ->
        call.apply(
            new Page(
                frame.getRowCount(),
                nodes.stream().map(node -> node.evaluate(frame)).toArray(Column[]::new)));
  }

  private static List<DataType> listTypes(List<Expression> arguments) {
    return arguments.stream().map(Expression::type).toList();
  }
}
