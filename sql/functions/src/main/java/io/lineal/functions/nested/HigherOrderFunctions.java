package io.lineal.functions.nested;

import static io.lineal.functions.catalog.FunctionProperties.FALLIBLE;

import io.lineal.core.Heap;
import io.lineal.core.column.ArrayColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.StructColumn;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Lambdas;
import io.lineal.core.type.DataType;
import io.lineal.core.type.TypeKind;
import io.lineal.functions.catalog.Binding;
import io.lineal.functions.catalog.FunctionFamily;
import io.lineal.functions.expression.EvaluationFrame;
import io.lineal.functions.expression.LambdaNode;
import io.lineal.functions.kernel.CallSite;
import io.lineal.functions.value.ColumnOperations;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Functions that apply a lambda to the elements of arrays or the entries of maps. */
final class HigherOrderFunctions {
  /** Combines the elements with the lambda's value for each. */
  private interface Combiner {
    Column combineValues(CallSite site, Elements elements, Column values);
  }

  private HigherOrderFunctions() {}

  static void defineFunctions(FunctionFamily family) {
    defineFunction(
        family,
        "transform(ARRAY<T>, (T, INT?) -> U) -> ARRAY<U>",
        null,
        (_, body) -> DataType.createArray(body),
        (_, elements, values) -> elements.replaceValues(values));
    for (String signature :
        List.of(
            "filter(ARRAY<T>, (T, INT?) -> BOOLEAN) -> ARRAY<T>",
            "map_filter(MAP<K, V>, (K, V) -> BOOLEAN) -> MAP<K, V>")) {
      defineFunction(
          family,
          signature,
          DataType.BOOLEAN,
          (input, _) -> input,
          (_, elements, values) -> elements.filterValues(values));
    }
    defineFunction(
        family,
        "exists(ARRAY<T>, T -> BOOLEAN) -> BOOLEAN",
        DataType.BOOLEAN,
        (_, body) -> body,
        (_, elements, values) -> testElements(elements, values, 1));
    defineFunction(
        family,
        "forall(ARRAY<T>, T -> BOOLEAN) -> BOOLEAN",
        DataType.BOOLEAN,
        (_, body) -> body,
        (_, elements, values) -> testElements(elements, values, 0));
    defineFunction(
        family,
        "transform_keys(MAP<K, V>, (K, V) -> U) -> MAP<U, V>",
        null,
        (map, body) -> DataType.createMap(body, map.getValueType()),
        (site, entries, keys) ->
            MapFunctions.checkKeys(
                site.resultType(), replaceEntries(entries, keys, entries.getFields().get(1))));
    defineFunction(
        family,
        "transform_values(MAP<K, V>, (K, V) -> U) -> MAP<K, U>",
        null,
        (map, body) -> DataType.createMap(map.getKeyType(), body),
        (_, entries, values) -> replaceEntries(entries, entries.getFields().get(0), values));
    family
        .define("aggregate(ARRAY<T>, S, (S, T) -> S, S -> U?) -> S or U", FALLIBLE)
        .addAliases("reduce")
        .requireWidening()
        .requireLosslessCasts(2)
        .refuseTypes(types -> types.get(2).equals(DataType.STRING) && types.get(1).isIntegral())
        .resolveWith(HigherOrderFunctions::bindFold)
        .implementNode(ArrayFold::new);
    family
        .define("array_sort(ARRAY<T>, (T, T) -> INT) -> ARRAY<T>", FALLIBLE)
        .requireWidening()
        .resolveWith(arguments -> bindLambda(arguments, DataType.INT, (input, _) -> input))
        .implementNode(site -> frame -> sortElements(site, frame));
  }

  /** {@code resultRule} gets the input's type and the lambda's, which {@code bodyType} may fix. */
  private static void defineFunction(
      FunctionFamily family,
      String signature,
      @Nullable DataType bodyType,
      BinaryOperator<DataType> resultRule,
      Combiner combiner) {
    family
        .define(signature, FALLIBLE)
        .requireLosslessCasts(1)
        .resolveWith(arguments -> bindLambda(arguments, bodyType, resultRule))
        .implementNode(
            site ->
                frame -> {
                  Elements elements = Elements.create(site.getNode(0).evaluate(frame));
                  Column[] parameters =
                      site.getType(0).kind() == TypeKind.MAP
                          ? elements.getFields().toArray(Column[]::new)
                          : new Column[] {elements.arrays().elements(), elements.computeIndexes()};
                  return combiner.combineValues(
                      site,
                      elements,
                      ((LambdaNode) site.getNode(1))
                          .applyBody(frame, elements.parentRows(), parameters));
                });
  }

  /**
   * The planner has derived the lambda's parameters from the input, and so has checked its type.
   */
  private static @Nullable Binding bindLambda(
      List<Expression> arguments,
      @Nullable DataType bodyType,
      BinaryOperator<DataType> resultRule) {
    if (arguments.size() != 2 || !Lambdas.isLambda(arguments.get(1))) {
      return null;
    }
    DataType input = arguments.getFirst().type();
    DataType body = Objects.requireNonNullElse(bodyType, arguments.get(1).type());
    return new Binding(List.of(input, body), resultRule.apply(input, body));
  }

  private static @Nullable Binding bindFold(List<Expression> arguments) {
    if (arguments.size() < 3
        || arguments.size() > 4
        || !arguments.stream().skip(2).allMatch(Lambdas::isLambda)) {
      return null;
    }
    List<DataType> types = new ArrayList<>(arguments.stream().map(Expression::type).toList());
    types.set(2, types.get(1));
    return new Binding(types, types.getLast());
  }

  private static ArrayColumn replaceEntries(Elements entries, Column keys, Column values) {
    return entries.replaceValues(new StructColumn(keys.rowCount(), List.of(keys, values), null));
  }

  /** Computes a three-valued OR if {@code decidingValue} is 1, and AND if it is 0. */
  private static Column testElements(Elements elements, Column conditions, long decidingValue) {
    long[] flags = ColumnOperations.getLongs(conditions);
    ArrayColumn arrays = elements.arrays();
    long[] results = Heap.allocateLongs(arrays.rowCount());
    boolean[] nulls = Heap.allocateBooleans(results.length);
    for (int row = 0; row < results.length; row++) {
      boolean isDecided = false;
      boolean isUnknown = arrays.isNull(row);
      for (int i = arrays.offsets()[row]; i < arrays.offsets()[row + 1] && !isDecided; i++) {
        isUnknown |= conditions.isNull(i);
        isDecided = !conditions.isNull(i) && flags[i] == decidingValue;
      }
      results[row] = isDecided ? decidingValue : 1 - decidingValue;
      nulls[row] = isUnknown && !isDecided;
    }
    return ColumnOperations.createLongs(results.length, results, nulls);
  }

  /** Each comparison depends on the previous ones, so the comparator runs on one row at a time. */
  private static Column sortElements(CallSite site, EvaluationFrame frame) {
    Elements elements = Elements.create(site.getNode(0).evaluate(frame));
    Column values = elements.arrays().elements();
    int[] offsets = elements.arrays().offsets();
    Integer[] order =
        IntStream.range(0, elements.parentRows().length).boxed().toArray(Integer[]::new);
    Comparator<Integer> comparator =
        (left, right) -> {
          int[] pair = {left, right};
          Column result =
              ((LambdaNode) site.getNode(1))
                  .applyBody(
                      frame,
                      new int[] {elements.parentRows()[left]},
                      values.gatherRows(pair, 0, 1),
                      values.gatherRows(pair, 1, 1));
          if (result.isNull(0)) {
            throw new IllegalArgumentException("it returned NULL");
          }
          return (int) ColumnOperations.getLongs(result)[0];
        };
    try {
      for (int row = 0; row < frame.getRowCount(); row++) {
        Arrays.sort(order, offsets[row], offsets[row + 1], comparator);
      }
    } catch (IllegalArgumentException e) {
      throw new LinealException(
          ErrorCode.INVALID_FUNCTION_ARGUMENT,
          "The comparator of array_sort must define a total order: " + e.getMessage());
    }
    int[] rows = Arrays.stream(order).mapToInt(Integer::intValue).toArray();
    return elements.replaceValues(values.gatherRows(rows, 0, rows.length));
  }
}
