package io.lineal.core.expression;

import io.lineal.core.expression.Expression.Call;
import io.lineal.core.expression.Expression.Literal;
import io.lineal.core.type.DataType;
import java.util.List;
import java.util.stream.Stream;

/**
 * Lambda arguments as expressions. A lambda is a call whose arguments are its parameters, then its
 * body, and whose type is the body's. A parameter hides one with the same id in an enclosing
 * lambda.
 */
public final class Lambdas {
  private static final String LAMBDA = "->";
  private static final String PARAMETER = "$";

  private Lambdas() {}

  public static Call createLambda(List<Expression> parameters, Expression body) {
    return new Call(
        LAMBDA, Stream.concat(parameters.stream(), Stream.of(body)).toList(), body.type(), null);
  }

  public static Call createParameter(int id, DataType type) {
    return new Call(
        PARAMETER, List.of(new Literal(Integer.toString(id), DataType.INT)), type, null);
  }

  public static boolean isLambda(Expression expression) {
    return expression instanceof Call call && call.function().equals(LAMBDA);
  }

  public static boolean isParameter(Expression expression) {
    return expression instanceof Call call && call.function().equals(PARAMETER);
  }

  public static List<Expression> getParameters(Expression lambda) {
    List<Expression> arguments = ((Call) lambda).arguments();
    return arguments.subList(0, arguments.size() - 1);
  }

  public static Expression getBody(Expression lambda) {
    return ((Call) lambda).arguments().getLast();
  }
}
