package io.lineal.functions.numeric;

import static io.lineal.functions.catalog.FunctionProperties.FALLIBLE;
import static io.lineal.functions.catalog.FunctionProperties.TOTAL;

import io.lineal.core.expression.Expression;
import io.lineal.core.type.DataType;
import io.lineal.functions.catalog.Binding;
import io.lineal.functions.catalog.FunctionFamily;
import io.lineal.functions.catalog.LiteralArguments;
import io.lineal.functions.kernel.Kernels;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@code to_number}, and {@code to_char} of a number. */
public final class NumberText {
  private NumberText() {}

  public static void defineParser(FunctionFamily family) {
    family
        .define("to_number(STRING, STRING) -> DECIMAL", FALLIBLE)
        .addTryVariant("try_to_number")
        .deriveResult(arguments -> parseFormat(arguments).getType())
        .implementPerCall(
            site -> {
              NumberPattern pattern = parseFormat(site.arguments());
              return Kernels.computeObject(
                  row -> new NumberScanner(row.getString(0), pattern).readNumber());
            });
  }

  public static void definePrinter(FunctionFamily family) {
    family
        .define("to_char(DECIMAL, STRING) -> STRING", TOTAL)
        .resolveWith(NumberText::bindPrinter)
        .implementPerCall(
            site -> {
              NumberPattern pattern = parseFormat(site.arguments());
              return Kernels.computeObject(
                  row -> NumberPrinter.formatNumber(row.getDecimal(0), pattern));
            });
  }

  private static @Nullable Binding bindPrinter(List<Expression> arguments) {
    DataType type = arguments.isEmpty() ? DataType.NULL : arguments.getFirst().type();
    if (arguments.size() != 2 || !type.isNumeric()) {
      return null;
    }
    var _ = parseFormat(arguments);
    DataType decimal =
        switch (type.kind()) {
          case DECIMAL -> type;
          case DOUBLE -> DataType.createDecimal(30, 15);
          case FLOAT -> DataType.createDecimal(14, 7);
          default -> DataType.createDecimal(20, 0);
        };
    return new Binding(List.of(decimal, DataType.STRING), DataType.STRING);
  }

  private static NumberPattern parseFormat(List<Expression> arguments) {
    return NumberPattern.parse(LiteralArguments.requireString("A number format", arguments.get(1)));
  }
}
