package io.lineal.functions;

import io.lineal.functions.aggregate.AggregateFunctions;
import io.lineal.functions.aggregate.SketchFunctions;
import io.lineal.functions.catalog.FunctionFamily;
import io.lineal.functions.catalog.SqlFunction;
import io.lineal.functions.datetime.DateTimeFunctions;
import io.lineal.functions.json.JsonFunctions;
import io.lineal.functions.nested.NestedFunctions;
import io.lineal.functions.regex.RegexFunctions;
import io.lineal.functions.scalar.HashFunctions;
import io.lineal.functions.scalar.MathFunctions;
import io.lineal.functions.scalar.Operators;
import io.lineal.functions.scalar.TransformFunctions;
import io.lineal.functions.scalar.VolatileFunctions;
import io.lineal.functions.string.StringFunctions;
import io.lineal.functions.url.UrlFunctions;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The built-in families. A lookup loads them in order until it finds the name, so a job that uses
 * only operators does not link the lambdas of several hundred other functions at start-up.
 */
public final class BuiltInFunctions {
  public static final int FAMILY_COUNT = 12;

  private static final Map<String, SqlFunction> FUNCTIONS = new ConcurrentHashMap<>();
  private static int loadedFamilyCount;

  private BuiltInFunctions() {}

  static @Nullable SqlFunction findFunction(String name) {
    if (name.startsWith(TransformFunctions.NAME_PREFIX)) {
      return TransformFunctions.FUNCTIONS.get(name);
    }
    SqlFunction function = FUNCTIONS.get(name);
    return function == null ? loadFunction(name) : function;
  }

  static Map<String, SqlFunction> loadAllFunctions() {
    // No function has this name, so every family is loaded.
    var _ = loadFunction("");
    return FUNCTIONS;
  }

  public static FunctionFamily createFamily(int index) {
    return switch (index) {
      case 0 -> Operators.createFamily();
      case 1 -> VolatileFunctions.createFamily();
      case 2 -> AggregateFunctions.createFamily();
      case 3 -> MathFunctions.createFamily();
      case 4 -> StringFunctions.createFamily();
      case 5 -> DateTimeFunctions.createFamily();
      case 6 -> HashFunctions.createFamily();
      case 7 -> NestedFunctions.createFamily();
      case 8 -> RegexFunctions.createFamily();
      case 9 -> UrlFunctions.createFamily();
      case 10 -> JsonFunctions.createFamily();
      case 11 -> SketchFunctions.createFamily();
      default -> throw new IndexOutOfBoundsException(index);
    };
  }

  private static synchronized @Nullable SqlFunction loadFunction(String name) {
    while (!FUNCTIONS.containsKey(name) && loadedFamilyCount < FAMILY_COUNT) {
      FUNCTIONS.putAll(createFamily(loadedFamilyCount++).indexFunctions());
    }
    return FUNCTIONS.get(name);
  }
}
