package io.lineal.functions.nested;

import static io.lineal.functions.catalog.FunctionProperties.FALLIBLE;

import io.lineal.core.column.Column;
import io.lineal.core.column.StructColumnBuilder;
import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Lambdas;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.core.type.TypeKind;
import io.lineal.functions.catalog.Binding;
import io.lineal.functions.catalog.FunctionFamily;
import io.lineal.functions.expression.LambdaNode;
import io.lineal.functions.expression.Node;
import io.lineal.functions.kernel.Arguments;
import io.lineal.functions.kernel.CallSite;
import io.lineal.functions.kernel.Kernel;
import io.lineal.functions.kernel.KernelNode;
import java.util.List;
import java.util.stream.IntStream;

/** Functions that pair the elements of several arrays by index, and pad shorter ones with NULL. */
final class ArrayZip {
  private static final Kernel ZIP =
      ArrayTransforms.createKernel(
          (row, structs) -> appendZipped(row, (StructColumnBuilder) structs));

  private ArrayZip() {}

  static void defineFunctions(FunctionFamily family) {
    family
        .define("arrays_zip(ARRAY, ARRAY...) -> ARRAY<STRUCT>", FALLIBLE)
        .resolveWith(
            arguments ->
                areArrays(arguments) ? bindUnchanged(arguments, getZippedType(arguments)) : null)
        .implementKernel(ZIP);
    family
        .define("zip_with(ARRAY<T>, ARRAY<U>, (T, U) -> V) -> ARRAY<V>", FALLIBLE)
        .resolveWith(
            arguments ->
                arguments.size() == 3
                        && areArrays(arguments.subList(0, 2))
                        && Lambdas.isLambda(arguments.get(2))
                    ? bindUnchanged(arguments, DataType.createArray(arguments.get(2).type()))
                    : null)
        .implementNode(ArrayZip::createZipWith);
  }

  private static boolean areArrays(List<Expression> arguments) {
    return !arguments.isEmpty()
        && arguments.stream()
            .allMatch(
                argument ->
                    argument.type().kind() == TypeKind.ARRAY && !Lambdas.isLambda(argument));
  }

  private static Binding bindUnchanged(List<Expression> arguments, DataType resultType) {
    return new Binding(arguments.stream().map(Expression::type).toList(), resultType);
  }

  private static DataType getZippedType(List<Expression> arrays) {
    return DataType.createArray(
        DataType.createStruct(
            IntStream.range(0, arrays.size())
                .mapToObj(
                    i -> new Field(Integer.toString(i), arrays.get(i).type().getElementType()))
                .toList()));
  }

  private static Node createZipWith(CallSite site) {
    Node zipped =
        new KernelNode(
            site.selectArguments(2, getZippedType(site.arguments().subList(0, 2))), ZIP, false);
    return frame -> {
      Elements pairs = Elements.create(zipped.evaluate(frame));
      return pairs.replaceValues(
          ((LambdaNode) site.getNode(2))
              .applyBody(frame, pairs.parentRows(), pairs.getFields().toArray(Column[]::new)));
    };
  }

  private static void appendZipped(Arguments row, StructColumnBuilder structs) {
    int length =
        IntStream.range(0, row.getArgumentCount()).map(row::getElementCount).max().orElse(0);
    for (int index = 0; index < length; index++) {
      for (int argument = 0; argument < row.getArgumentCount(); argument++) {
        if (index < row.getElementCount(argument)) {
          structs
              .getFieldBuilder(argument)
              .appendRow(row.getElements(argument), row.getElementStart(argument) + index);
        } else {
          structs.getFieldBuilder(argument).appendNull();
        }
      }
      structs.finishRow();
    }
  }
}
