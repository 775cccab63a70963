package io.lineal.functions.catalog;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.expression.Expression;
import io.lineal.core.type.DataType;
import io.lineal.core.type.TypeKind;
import io.lineal.functions.type.TypeCoercion;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** All overloads of a canonical name. */
public record SqlFunction(String name, boolean nullOnError, List<Overload> overloads) {
  /** The overload that a call selects. */
  public record Resolution(Overload overload, Binding binding) {}

  public boolean isAggregate() {
    return overloads.getFirst().isAggregate();
  }

  public FunctionProperties getProperties(Overload overload) {
    return nullOnError ? overload.getProperties().toTryVariant() : overload.getProperties();
  }

  /** Selects the overload with the cheapest implicit casts, or raises SQL_INVALID. */
  public Resolution resolveOverload(List<Expression> arguments) {
    Resolution best = null;
    int bestCost = Integer.MAX_VALUE;
    for (int i = 0; i < overloads.size() && bestCost > 0; i++) {
      Binding binding = overloads.get(i).bindArguments(arguments);
      int cost = binding == null ? Integer.MAX_VALUE : sumCastCosts(arguments, binding);
      if (binding != null
          && (cost < bestCost
              || (cost == bestCost
                  && best != null
                  && widensLess(arguments, binding, best.binding())))) {
        best = new Resolution(overloads.get(i), binding);
        bestCost = cost;
      }
    }
    if (best == null) {
      throw new LinealException(
          ErrorCode.SQL_INVALID,
          "Cannot apply %s to (%s). Cast the arguments to match one of: %s"
              .formatted(
                  name,
                  arguments.stream()
                      .map(argument -> argument.type().toString())
                      .collect(Collectors.joining(", ")),
                  overloads.stream()
                      .map(Overload::getSignature)
                      .collect(Collectors.joining("; "))));
    }
    return best;
  }

  /** Returns whether {@code binding} differs from {@code other} only by narrower integers. */
  private static boolean widensLess(List<Expression> arguments, Binding binding, Binding other) {
    List<DataType> types = binding.argumentTypes();
    List<DataType> otherTypes = other.argumentTypes();
    return !types.equals(otherTypes)
        && IntStream.range(0, arguments.size())
            .allMatch(
                i ->
                    types.get(i).equals(otherTypes.get(i))
                        || isIntegerBetween(
                            arguments.get(i).type(), types.get(i), otherTypes.get(i)));
  }

  private static boolean isIntegerBetween(DataType narrow, DataType type, DataType wide) {
    List<DataType> types = List.of(narrow, type, wide);
    if (types.stream().allMatch(each -> each.kind() == TypeKind.ARRAY)) {
      return isIntegerBetween(
          narrow.getElementType(), type.getElementType(), wide.getElementType());
    }
    return types.stream().allMatch(DataType::isIntegral)
        && TypeCoercion.getBitCount(narrow) <= TypeCoercion.getBitCount(type)
        && TypeCoercion.getBitCount(type) <= TypeCoercion.getBitCount(wide);
  }

  private static int sumCastCosts(List<Expression> arguments, Binding binding) {
    int cost = 0;
    for (int i = 0; i < arguments.size(); i++) {
      cost += rankCast(arguments.get(i).type(), binding.argumentTypes().get(i));
    }
    return cost;
  }

  /** A decimal of any precision prefers a decimal, and a cast that drops a fraction loses a tie. */
  private static int rankCast(DataType source, DataType target) {
    if (source.kind() == TypeKind.ARRAY && target.kind() == TypeKind.ARRAY) {
      return rankCast(source.getElementType(), target.getElementType());
    }
    int cost = 2 * TypeCoercion.getImplicitCastCost(source, target);
    if (source.kind() == TypeKind.DECIMAL && target.kind() == TypeKind.DECIMAL) {
      return Math.min(cost, 1);
    }
    return source.isNumeric() && !source.isIntegral() && target.isIntegral() ? cost + 1 : cost;
  }
}
