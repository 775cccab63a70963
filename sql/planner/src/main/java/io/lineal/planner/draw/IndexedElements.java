package io.lineal.planner.draw;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.Call;
import io.lineal.core.expression.Expression.Literal;
import io.lineal.core.expression.Lambdas;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import java.util.ArrayList;
import java.util.List;

/**
 * Rewrites the array functions whose lambdas get no index, so that equal elements can draw
 * independently. An indexed element is a struct of the element and its index.
 *
 * @param parameterId new parameters have this id and the next lower one
 */
record IndexedElements(int parameterId) {
  static Expression getIndex(Expression indexed) {
    return Expressions.createFieldAccess(indexed, 1);
  }

  Expression addIndexes(Expression array) {
    List<Expression> parameters =
        List.of(
            Lambdas.createParameter(parameterId, array.type().getElementType()),
            Lambdas.createParameter(parameterId - 1, DataType.INT));
    return createTransform(array, parameters, createPair(parameters));
  }

  Expression removeIndexes(Expression array) {
    Expression indexed = Lambdas.createParameter(parameterId, array.type().getElementType());
    return createTransform(array, List.of(indexed), Expressions.createFieldAccess(indexed, 0));
  }

  /** Makes the parameters of {@code lambda} from {@code firstElement} on take indexed elements. */
  Expression adaptLambda(Expression lambda, int firstElement) {
    List<Expression> parameters = new ArrayList<>(Lambdas.getParameters(lambda));
    Expression body = Lambdas.getBody(lambda);
    for (int i = firstElement; i < parameters.size(); i++) {
      Expression element = parameters.get(i);
      DataType type = createPair(List.of(element, Expressions.createInt(0))).type();
      parameters.set(i, Lambdas.createParameter(parameterId - i, type));
      body = createLet(element, Expressions.createFieldAccess(parameters.get(i), 0), body);
    }
    return Lambdas.createLambda(parameters, body);
  }

  /** Converts {@code zip_with} to a {@code transform} of the zipped pairs. */
  Call convertZip(Call zip) {
    Expression lambda = zip.arguments().getLast();
    List<Expression> parameters = Lambdas.getParameters(lambda);
    Expression zipped = createPair(parameters);
    Expression pair = Lambdas.createParameter(parameterId, zipped.type());
    Expression body = Lambdas.getBody(lambda);
    for (int i = 0; i < parameters.size(); i++) {
      body = createLet(parameters.get(i), Expressions.createFieldAccess(pair, i), body);
    }
    List<Expression> arguments =
        Lists.append(zip.arguments().subList(0, 2), Lambdas.createLambda(parameters, zipped));
    return createTransform(
        new Call(zip.function(), arguments, DataType.createArray(pair.type()), null, zip.site()),
        List.of(pair),
        body);
  }

  private static Call createTransform(
      Expression array, List<Expression> parameters, Expression body) {
    return Expressions.createCall(
        "transform",
        DataType.createArray(body.type()),
        array,
        Lambdas.createLambda(parameters, body));
  }

  private static Expression createLet(Expression parameter, Expression value, Expression body) {
    return Expressions.createCall(
        "let", body.type(), value, Lambdas.createLambda(List.of(parameter), body));
  }

  private static Expression createPair(List<Expression> values) {
    return Expressions.createCall(
        "named_struct",
        DataType.createStruct(
            List.of(
                new Field("first", values.getFirst().type()),
                new Field("second", values.getLast().type()))),
        new Literal("first", DataType.STRING),
        values.getFirst(),
        new Literal("second", DataType.STRING),
        values.getLast());
  }
}
