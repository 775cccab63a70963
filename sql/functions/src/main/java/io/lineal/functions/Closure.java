package io.lineal.functions;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.Call;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.expression.Lambdas;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** A lambda's body as an expression of its own input: the parameters, then the captured columns. */
final class Closure {
  private final List<Expression> parameters;
  private final List<ColumnReference> captures = new ArrayList<>();
  private final Expression body;

  Closure(Expression lambda) {
    parameters = Lambdas.getParameters(lambda);
    body = bindInputs(Lambdas.getBody(lambda), Set.of());
  }

  int getParameterCount() {
    return parameters.size();
  }

  List<ColumnReference> getCaptures() {
    return captures;
  }

  Expression getBody() {
    return body;
  }

  /** {@code hidden} has the parameters of the nested lambdas that enclose {@code expression}. */
  private Expression bindInputs(Expression expression, Set<Expression> hidden) {
    if (expression instanceof ColumnReference column) {
      if (!captures.contains(column)) {
        captures.add(column);
      }
      return new ColumnReference(parameters.size() + captures.indexOf(column), column.type());
    }
    if (!(expression instanceof Call call)) {
      return expression;
    }
    if (Lambdas.isParameter(call)) {
      return hidden.contains(call)
          ? call
          : new ColumnReference(parameters.indexOf(call), call.type());
    }
    Set<Expression> nested = new HashSet<>(hidden);
    if (Lambdas.isLambda(call)) {
      nested.addAll(Lambdas.getParameters(call));
    }
    return call.withArguments(
        call.arguments().stream().map(argument -> bindInputs(argument, nested)).toList());
  }
}
