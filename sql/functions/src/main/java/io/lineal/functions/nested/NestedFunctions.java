package io.lineal.functions.nested;

import static io.lineal.functions.catalog.FunctionProperties.FALLIBLE;
import static io.lineal.functions.catalog.FunctionProperties.TOTAL;

import io.lineal.core.Heap;
import io.lineal.core.column.ArrayColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.ColumnBuilder;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.DictionaryColumn;
import io.lineal.core.column.StructColumn;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.expression.Expression;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.core.type.TypeKind;
import io.lineal.functions.catalog.Binding;
import io.lineal.functions.catalog.FunctionFamily;
import io.lineal.functions.catalog.FunctionProperties.Trait;
import io.lineal.functions.catalog.LiteralArguments;
import io.lineal.functions.expression.EvaluationFrame;
import io.lineal.functions.expression.Node;
import io.lineal.functions.kernel.CallSite;
import io.lineal.functions.kernel.Kernels;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Constructors and accessors of arrays and structs. They share their arguments' values. */
public final class NestedFunctions {
  private NestedFunctions() {}

  public static FunctionFamily createFamily() {
    FunctionFamily family = new FunctionFamily("Array, map and struct functions");
    family
        .define("array(T...) -> ARRAY<T>", TOTAL)
        .implementNode(site -> frame -> createArrays(site, frame));
    family
        .define("struct(ANY...) -> STRUCT", TOTAL)
        .deriveResult(
            arguments ->
                DataType.createStruct(
                    IntStream.range(0, arguments.size())
                        .mapToObj(i -> new Field("col" + (i + 1), arguments.get(i).type()))
                        .toList()))
        .implementNode(site -> createStruct(site.nodes()));
    family
        .define("named_struct(STRING, ANY, ANY...) -> STRUCT", TOTAL)
        .deriveResult(NestedFunctions::getNamedStructType)
        .implementNode(
            site ->
                createStruct(
                    IntStream.range(0, site.getArgumentCount() / 2)
                        .mapToObj(i -> site.getNode(2 * i + 1))
                        .toList()));
    family
        .define("get_field(STRUCT or ARRAY<STRUCT>, INT) -> T", TOTAL)
        .resolveWith(NestedFunctions::bindField)
        .implementNode(
            site -> {
              int index = getFieldIndex(site.arguments());
              return frame -> selectField(site.getNode(0).evaluate(frame), index);
            });
    family
        .define("element_at(ARRAY<T>, INT) -> T", FALLIBLE.with(Trait.PROPAGATES_NULL))
        .requireLosslessCasts(1)
        .addTryVariant("try_element_at")
        .implementNode(site -> new ElementAccess(site, true, !site.nullOnError()));
    family
        .define("get_item(ARRAY<T>, INT) -> T", FALLIBLE.with(Trait.PROPAGATES_NULL))
        .requireLosslessCasts(1)
        .implementNode(site -> new ElementAccess(site, false, true));
    family
        .define("get(ARRAY<T>, INT) -> T", TOTAL.with(Trait.PROPAGATES_NULL))
        .implementNode(site -> new ElementAccess(site, false, false));
    family
        .define("size(ARRAY<T>) -> INT", TOTAL)
        .addAliases("cardinality", "array_size")
        .implementKernel(Kernels.computeLong(row -> row.getElementCount(0)));
    ArraySearches.defineFunctions(family);
    ArrayTransforms.defineFunctions(family);
    Sequences.defineFunctions(family);
    ArrayZip.defineFunctions(family);
    MapFunctions.defineFunctions(family);
    HigherOrderFunctions.defineFunctions(family);
    return family;
  }

  private static Column createArrays(CallSite site, EvaluationFrame frame) {
    int rowCount = frame.getRowCount();
    int length = site.getArgumentCount();
    ColumnBuilder values = ColumnBuilder.create(site.resultType().getElementType());
    int[] ids = Heap.allocateInts(Math.multiplyExact(rowCount, length));
    int[] offsets = Heap.allocateInts(rowCount + 1);
    Arrays.setAll(offsets, i -> i * length);
    for (int argument = 0; argument < length; argument++) {
      values.appendRange(site.getNode(argument).evaluate(frame), 0, rowCount);
      for (int i = 0; i < rowCount; i++) {
        ids[i * length + argument] = argument * rowCount + i;
      }
    }
    return new ArrayColumn(rowCount, values.build().gatherRows(ids, 0, ids.length), offsets, null);
  }

  private static Node createStruct(List<Node> fields) {
    return frame ->
        new StructColumn(
            frame.getRowCount(),
            fields.stream().map(field -> field.evaluate(frame)).toList(),
            null);
  }

  private static DataType getNamedStructType(List<Expression> arguments) {
    if (arguments.size() % 2 != 0) {
      throw new LinealException(
          ErrorCode.SQL_INVALID,
          "named_struct takes pairs of a name and a value, but has "
              + arguments.size()
              + " arguments");
    }
    return DataType.createStruct(
        IntStream.range(0, arguments.size() / 2)
            .mapToObj(
                i ->
                    new Field(
                        LiteralArguments.requireString(
                            "A field name of named_struct", arguments.get(2 * i)),
                        arguments.get(2 * i + 1).type()))
            .toList());
  }

  private static int getFieldIndex(List<Expression> arguments) {
    return LiteralArguments.requireInteger("The index of get_field", arguments.get(1));
  }

  private static @Nullable Binding bindField(List<Expression> arguments) {
    DataType fieldType =
        arguments.size() == 2
            ? findFieldType(arguments.getFirst().type(), getFieldIndex(arguments))
            : null;
    return fieldType == null
        ? null
        : new Binding(List.of(arguments.getFirst().type(), DataType.INT), fieldType);
  }

  private static @Nullable DataType findFieldType(DataType type, int index) {
    if (type.kind() == TypeKind.ARRAY) {
      DataType fieldType = findFieldType(type.getElementType(), index);
      return fieldType == null ? null : DataType.createArray(fieldType);
    }
    return index >= 0 && index < type.children().size() ? type.children().get(index).type() : null;
  }

  static Column selectField(Column column, int index) {
    return switch (column) {
      case DictionaryColumn encoded ->
          selectField(encoded.dictionary(), index).gatherRows(encoded.ids(), 0, encoded.rowCount());
      case ConstantColumn constant ->
          new ConstantColumn(constant.rowCount(), selectField(constant.value(), index).flatten());
      case ArrayColumn array ->
          new ArrayColumn(
              array.rowCount(),
              selectField(array.elements(), index),
              array.offsets(),
              array.nulls());
      default -> ((StructColumn) column).fields().get(index);
    };
  }
}
