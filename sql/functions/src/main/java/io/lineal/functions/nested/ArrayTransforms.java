package io.lineal.functions.nested;

import static io.lineal.functions.catalog.FunctionProperties.EXPANDING;
import static io.lineal.functions.catalog.FunctionProperties.FALLIBLE;

import io.lineal.core.Heap;
import io.lineal.core.column.ArrayColumn;
import io.lineal.core.column.ArrayColumnBuilder;
import io.lineal.core.column.Column;
import io.lineal.core.column.ColumnBuilder;
import io.lineal.core.expression.Expression;
import io.lineal.core.type.DataType;
import io.lineal.core.type.TypeKind;
import io.lineal.functions.catalog.Binding;
import io.lineal.functions.catalog.FunctionFamily;
import io.lineal.functions.catalog.Overload;
import io.lineal.functions.kernel.Arguments;
import io.lineal.functions.kernel.Kernel;
import io.lineal.functions.kernel.Kernels;
import io.lineal.functions.kernel.RowErrors;
import io.lineal.functions.type.TypeCoercion;
import io.lineal.functions.value.ColumnOperations;
import io.lineal.functions.value.ValueSet;
import io.lineal.functions.value.ValueSorter;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Functions that build an array from the elements of others. */
final class ArrayTransforms {
  /** Appends the elements of one result, or appends nothing and sets a null result. */
  interface ElementWriter {
    void appendElements(Arguments row, ColumnBuilder elements);
  }

  /** The set holds the values of the whole page, with the row index as their group. */
  private interface SetOperation {
    void appendElements(Arguments row, ValueSet seen, ColumnBuilder elements);
  }

  private ArrayTransforms() {}

  static void defineFunctions(FunctionFamily family) {
    defineTransform(
            family,
            "sort_array(ARRAY<T>, BOOLEAN?)",
            (row, elements) -> appendSorted(row, row.getInt(1, 1) != 0, false, elements))
        .requireLosslessCasts(1)
        .refuseMaps();
    defineTransform(
            family,
            "array_sort(ARRAY<T>)",
            (row, elements) -> appendSorted(row, true, true, elements))
        .refuseMaps();
    defineTransform(family, "slice(ARRAY<T>, INT, INT)", ArrayTransforms::appendSlice);
    defineTransform(
        family,
        "array_compact(ARRAY<T>)",
        (row, elements) -> appendMatching(row, 0, i -> !row.getElements(0).isNull(i), elements));
    defineTransform(
            family,
            "array_remove(ARRAY<T>, T)",
            (row, elements) ->
                appendMatching(
                    row,
                    0,
                    i ->
                        ArraySearches.compareElement(row, i, row.getColumn(1), row.getRowIndex())
                            != 0,
                    elements))
        .requirePromotion()
        .resolveWith(ArrayTransforms::bindElement)
        .refuseMaps();
    defineSetOperation(
        family,
        "array_distinct(ARRAY<T>)",
        (row, seen, elements) -> appendUnseen(row, 0, seen, elements));
    defineSetOperation(
        family,
        "array_union(ARRAY<T>, ARRAY<T>)",
        (row, seen, elements) -> {
          appendUnseen(row, 0, seen, elements);
          appendUnseen(row, 1, seen, elements);
        });
    defineSetOperation(
        family,
        "array_except(ARRAY<T>, ARRAY<T>)",
        (row, seen, elements) -> {
          addSecondArray(row, seen, row.getRowIndex());
          appendUnseen(row, 0, seen, elements);
        });
    defineSetOperation(
        family,
        "array_intersect(ARRAY<T>, ARRAY<T>)",
        (row, seen, elements) -> {
          int otherGroup = ~row.getRowIndex();
          addSecondArray(row, seen, otherGroup);
          appendMatching(
              row,
              0,
              i ->
                  seen.containsValue(otherGroup, row.getElements(0), i)
                      && addIfUnseen(row, 0, i, seen),
              elements);
        });
    defineInsertions(family);
    family
        .define("flatten(ARRAY<T>) -> T", FALLIBLE)
        .resolveWith(ArrayTransforms::bindFlatten)
        .implementKernel(createKernel(ArrayTransforms::appendFlattened));
  }

  static Kernel createKernel(ElementWriter writer) {
    return Kernels.buildColumn(
        (row, output) -> {
          ArrayColumnBuilder array = (ArrayColumnBuilder) output;
          writer.appendElements(row, array.getElementBuilder());
          if (!row.isResultNull()) {
            array.finishRow();
          }
        });
  }

  private static Overload defineTransform(
      FunctionFamily family, String call, ElementWriter writer) {
    Overload overload = family.define(call + " -> ARRAY<T>", FALLIBLE);
    overload.implementKernel(createKernel(writer));
    return overload;
  }

  /** Where an element is added or removed, Spark's common type of FLOAT and an integer is FLOAT. */
  private static @Nullable Binding bindElement(List<Expression> arguments) {
    if (arguments.size() != 2 || arguments.getFirst().type().kind() != TypeKind.ARRAY) {
      return null;
    }
    List<DataType> types =
        List.of(arguments.getFirst().type().getElementType(), arguments.getLast().type());
    DataType element =
        types.contains(DataType.FLOAT) && types.stream().anyMatch(DataType::isIntegral)
            ? DataType.FLOAT
            : TypeCoercion.findCommonTypeWithoutParsing(types);
    return element == null
        ? null
        : new Binding(
            List.of(DataType.createArray(element), element), DataType.createArray(element));
  }

  private static void defineSetOperation(
      FunctionFamily family, String call, SetOperation operation) {
    family
        .define(call + " -> ARRAY<T>", FALLIBLE)
        .requirePromotion()
        .refuseMaps()
        .implementKernel(
            arguments -> {
              DataType type = arguments.getSite().resultType();
              ValueSet seen = new ValueSet(type.getElementType());
              return ColumnOperations.normalizeZeros(
                  type,
                  createKernel((row, elements) -> operation.appendElements(row, seen, elements))
                      .computeColumn(arguments));
            });
  }

  /** The inserted value may be null. */
  private static void defineInsertions(FunctionFamily family) {
    family
        .define("array_append(ARRAY<T>, T) -> ARRAY<T>", FALLIBLE)
        .requirePromotion()
        .resolveWith(ArrayTransforms::bindElement)
        .acceptNulls()
        .implementKernel(
            createKernel((row, elements) -> appendInserted(row, row.getElementCount(0), elements)));
    family
        .define("array_prepend(ARRAY<T>, T) -> ARRAY<T>", FALLIBLE)
        .requirePromotion()
        .resolveWith(ArrayTransforms::bindElement)
        .acceptNulls()
        .implementKernel(createKernel((row, elements) -> appendInserted(row, 0, elements)));
    family
        .define("array_repeat(T, INT) -> ARRAY<T>", EXPANDING)
        .requireLosslessCasts(1)
        .acceptNulls()
        .implementKernel(
            createKernel(
                (row, elements) -> {
                  if (row.isNull(1)) {
                    row.setNullResult();
                  }
                  for (long i = Sequences.checkLength(row.getInt(1)); i > 0; i--) {
                    elements.appendRow(row.getColumn(0), row.getRowIndex());
                  }
                }));
  }

  private static void appendInserted(Arguments row, int position, ColumnBuilder elements) {
    if (row.isNull(0)) {
      row.setNullResult();
      return;
    }
    elements.appendRange(row.getElements(0), row.getElementStart(0), position);
    elements.appendRow(row.getColumn(1), row.getRowIndex());
    elements.appendRange(
        row.getElements(0), row.getElementStart(0) + position, row.getElementCount(0) - position);
  }

  private static void appendMatching(
      Arguments row, int argument, IntPredicate isIncluded, ColumnBuilder elements) {
    for (int i = row.getElementStart(argument); i < row.getElementEnd(argument); i++) {
      if (isIncluded.test(i)) {
        elements.appendRow(row.getElements(argument), i);
      }
    }
  }

  private static void appendUnseen(
      Arguments row, int argument, ValueSet seen, ColumnBuilder elements) {
    appendMatching(row, argument, i -> addIfUnseen(row, argument, i, seen), elements);
  }

  private static boolean addIfUnseen(Arguments row, int argument, int element, ValueSet seen) {
    return seen.getEntryCount()
        == seen.addValue(row.getRowIndex(), row.getElements(argument), element);
  }

  private static void addSecondArray(Arguments row, ValueSet seen, int group) {
    for (int i = row.getElementStart(1); i < row.getElementEnd(1); i++) {
      seen.addValue(group, row.getElements(1), i);
    }
  }

  private static void appendSorted(
      Arguments row, boolean isAscending, boolean hasNullsLast, ColumnBuilder elements) {
    Column values = row.getElements(0);
    int[] order = Heap.allocateInts(row.getElementCount(0));
    // A descending sort reverses its input and its output, so 0.0 and -0.0 keep their order.
    Arrays.setAll(order, i -> row.getElementStart(0) + (isAscending ? i : order.length - 1 - i));
    ValueSorter.sortRows(
        row.getSite().resultType().getElementType(), values, order, 0, order.length);
    int rotation = hasNullsLast ? (int) Arrays.stream(order).filter(values::isNull).count() : 0;
    for (int i = 0; i < order.length; i++) {
      elements.appendRow(
          values, order[isAscending ? (i + rotation) % order.length : order.length - 1 - i]);
    }
  }

  private static void appendSlice(Arguments row, ColumnBuilder elements) {
    if (row.getLong(1) == 0 || row.getLong(2) < 0) {
      throw RowErrors.createInvalidArgument(
          "the start must not be 0, and the length must not be negative");
    }
    int length = row.getElementCount(0);
    int first = row.getInt(1) > 0 ? row.getInt(1) - 1 : length + row.getInt(1);
    if (first >= 0 && first < length) {
      elements.appendRange(
          row.getElements(0),
          row.getElementStart(0) + first,
          Math.min(row.getInt(2), length - first));
    }
  }

  private static @Nullable Binding bindFlatten(List<Expression> arguments) {
    DataType type = arguments.size() == 1 ? arguments.getFirst().type() : DataType.NULL;
    return type.kind() == TypeKind.ARRAY && type.getElementType().kind() == TypeKind.ARRAY
        ? new Binding(List.of(type), type.getElementType())
        : null;
  }

  private static void appendFlattened(Arguments row, ColumnBuilder elements) {
    if (ArraySearches.hasNullElement(row, 0)) {
      row.setNullResult();
      return;
    }
    ArrayColumn inner = (ArrayColumn) Column.getBase(row.getElements(0));
    for (int i = row.getElementStart(0); i < row.getElementEnd(0); i++) {
      int index = Column.getBaseRow(row.getElements(0), i);
      elements.appendRange(
          inner.elements(),
          inner.offsets()[index],
          inner.offsets()[index + 1] - inner.offsets()[index]);
    }
  }
}
