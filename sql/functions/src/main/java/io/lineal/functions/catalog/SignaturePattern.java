package io.lineal.functions.catalog;

import io.lineal.core.expression.Expression;
import io.lineal.core.text.TypeParser;
import io.lineal.core.type.DataType;
import io.lineal.core.type.TypeKind;
import io.lineal.functions.type.DecimalTypes;
import io.lineal.functions.type.TypeCoercion;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A signature such as {@code (STRING, INT, INT?) -> STRING}. A parameter is optional with the
 * suffix {@code ?}, and the last one repeats any number of times with {@code ...}. Besides SQL
 * types:
 *
 * <ul>
 *   <li>{@code T}, {@code NUMERIC}, {@code INTEGRAL} and {@code INTERVAL} stand for the common type
 *       of the arguments that use them, also as the element of an {@code ARRAY<T>}. Beside such an
 *       array, a string is converted only in a variadic signature;
 *   <li>{@code ANY} keeps the argument's type, and {@code DECIMAL} its precision and scale.
 * </ul>
 */
record SignaturePattern(
    List<String> parameters, int requiredCount, boolean isVariadic, String result) {
  private static final String GENERIC_ARRAY = "ARRAY<T>";
  private static final Set<String> VARIABLES = Set.of("T", "NUMERIC", "INTEGRAL", "INTERVAL");

  static SignaturePattern parse(String signature) {
    String parameterList =
        signature.substring(signature.indexOf('(') + 1, signature.lastIndexOf(") -> "));
    List<String> parameters = new ArrayList<>();
    int requiredCount = 0;
    for (String parameter :
        parameterList.isEmpty() ? new String[0] : parameterList.split(", ", -1)) {
      String type = parameter.replace("...", "").replace("?", "");
      requiredCount += type.equals(parameter) ? 1 : 0;
      parameters.add(type);
    }
    return new SignaturePattern(
        parameters,
        requiredCount,
        parameterList.endsWith("..."),
        signature.substring(signature.lastIndexOf(" -> ") + 4));
  }

  /** Returns the parameter types, or null. The caller checks that the implicit casts exist. */
  @Nullable List<DataType> bindParameters(List<Expression> arguments) {
    if (arguments.size() < requiredCount || (!isVariadic && arguments.size() > parameters.size())) {
      return null;
    }
    DataType variable = bindVariable(arguments);
    if (variable == null || !hasDecimalIfRequired(arguments)) {
      return null;
    }
    List<DataType> types = new ArrayList<>();
    for (int i = 0; i < arguments.size(); i++) {
      types.add(
          switch (getParameter(i)) {
            case "ANY" -> arguments.get(i).type();
            case "DECIMAL" -> DecimalTypes.toDecimalType(arguments, i);
            default -> substituteVariable(getParameter(i), variable);
          });
    }
    return types;
  }

  /** The results {@code ANY} and {@code DECIMAL} are the type of the first argument. */
  DataType bindResult(List<Expression> arguments) {
    return result.equals("ANY") || result.equals("DECIMAL")
        ? arguments.getFirst().type()
        : substituteVariable(result, Objects.requireNonNull(bindVariable(arguments)));
  }

  private String getParameter(int index) {
    return parameters.get(Math.min(index, parameters.size() - 1));
  }

  /** Integers and NULL may join a decimal, but they alone do not select a decimal overload. */
  private boolean hasDecimalIfRequired(List<Expression> arguments) {
    boolean hasDecimal = false;
    for (int i = 0; i < arguments.size(); i++) {
      DataType type = arguments.get(i).type();
      if (getParameter(i).equals("DECIMAL")) {
        if (type.kind() != TypeKind.DECIMAL && type.kind() != TypeKind.NULL && !type.isIntegral()) {
          return false;
        }
        hasDecimal |= type.kind() == TypeKind.DECIMAL;
      }
    }
    return hasDecimal || !parameters.contains("DECIMAL");
  }

  private @Nullable DataType bindVariable(List<Expression> arguments) {
    List<DataType> types = new ArrayList<>();
    for (int i = 0; i < arguments.size(); i++) {
      DataType type = arguments.get(i).type();
      if (VARIABLES.contains(getParameter(i))) {
        types.add(type);
      } else if (getParameter(i).equals(GENERIC_ARRAY) && type.kind() == TypeKind.ARRAY) {
        types.add(type.getElementType());
      }
    }
    DataType common =
        parameters.contains(GENERIC_ARRAY) && !isVariadic
            ? TypeCoercion.findCommonTypeWithoutParsing(types)
            : TypeCoercion.findCommonType(types);
    if (common == null) {
      return null;
    }
    boolean isUntyped = common.kind() == TypeKind.NULL || common.kind() == TypeKind.STRING;
    if (parameters.contains("NUMERIC")) {
      return isUntyped ? DataType.DOUBLE : common.isNumeric() ? common : null;
    }
    if (parameters.contains("INTEGRAL")) {
      return common.kind() == TypeKind.NULL ? DataType.INT : common.isIntegral() ? common : null;
    }
    return parameters.contains("INTERVAL") && !TypeCoercion.isInterval(common) ? null : common;
  }

  private static DataType substituteVariable(String type, DataType variable) {
    if (VARIABLES.contains(type)) {
      return variable;
    }
    return type.equals(GENERIC_ARRAY) ? DataType.createArray(variable) : TypeParser.parseType(type);
  }
}
