package io.lineal.functions.nested;

import static io.lineal.functions.catalog.FunctionProperties.FALLIBLE;
import static io.lineal.functions.catalog.FunctionProperties.TOTAL;

import io.lineal.core.column.ArrayColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.ColumnBuilder;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.StructColumn;
import io.lineal.core.column.StructColumnBuilder;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.expression.Expression;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.core.type.TypeKind;
import io.lineal.functions.catalog.Binding;
import io.lineal.functions.catalog.FunctionFamily;
import io.lineal.functions.catalog.Overload;
import io.lineal.functions.kernel.Arguments;
import io.lineal.functions.kernel.CallSite;
import io.lineal.functions.kernel.CompiledArgument;
import io.lineal.functions.kernel.Kernel;
import io.lineal.functions.kernel.Kernels;
import io.lineal.functions.kernel.RowErrors;
import io.lineal.functions.string.MalformedUtf8;
import io.lineal.functions.type.TypeCoercion;
import io.lineal.functions.value.ColumnOperations;
import io.lineal.functions.value.ValueSet;
import java.util.Collections;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Constructors and accessors of maps, which are stored as arrays of key and value structs. */
public final class MapFunctions {
  /** Appends the entries of one map, or appends nothing and sets a null result. */
  private interface EntryWriter {
    void appendEntries(Arguments row, StructColumnBuilder entries);
  }

  private static final Pattern CHARACTER_BOUNDARY = Pattern.compile("(?=\\P{Cs})");

  private MapFunctions() {}

  static void defineFunctions(FunctionFamily family) {
    family
        .define("map(K, V, ...) -> MAP<K, V>", FALLIBLE)
        .resolveWith(MapFunctions::bindPairs)
        .acceptNulls()
        .implementKernel(createConstructor(MapFunctions::appendPairs));
    family
        .define("map_concat(MAP<K, V>...) -> MAP<K, V>", FALLIBLE)
        .resolveWith(MapFunctions::bindMaps)
        .implementKernel(createConstructor(MapFunctions::appendConcatenation));
    family
        .define("map_from_entries(ARRAY<STRUCT<K, V>>) -> MAP<K, V>", FALLIBLE)
        .resolveWith(MapFunctions::bindEntries)
        .implementKernel(createConstructor(MapFunctions::appendConcatenation));
    family
        .define("map_from_arrays(ARRAY<K>, ARRAY<V>) -> MAP<K, V>", FALLIBLE)
        .resolveWith(MapFunctions::bindArrays)
        .implementKernel(createConstructor(MapFunctions::appendArrays, MapFunctions::checkKeys));
    family
        .define("str_to_map(STRING, STRING?, STRING?) -> MAP<STRING, STRING>", FALLIBLE)
        .requireLosslessCasts(0, 1, 2)
        .implementPerCall(MapFunctions::createSplitter);
    defineAccessor(
            family,
            "map_entries(MAP<K, V>) -> ARRAY<STRUCT<K, V>>",
            map -> DataType.createArray(map.getElementType()))
        .implementNode(site -> site.getNode(0));
    defineAccessor(
            family,
            "map_keys(MAP<K, V>) -> ARRAY<K>",
            map -> DataType.createArray(map.getKeyType()))
        .implementNode(
            site -> frame -> NestedFunctions.selectField(site.getNode(0).evaluate(frame), 0));
    defineAccessor(
            family,
            "map_values(MAP<K, V>) -> ARRAY<V>",
            map -> DataType.createArray(map.getValueType()))
        .implementNode(
            site -> frame -> NestedFunctions.selectField(site.getNode(0).evaluate(frame), 1));
    defineAccessor(family, "size(MAP<K, V>) -> INT", _ -> DataType.INT)
        .implementKernel(Kernels.computeLong(row -> row.getElementCount(0)));
    MapLookup.defineFunctions(family);
  }

  /** Returns {@code maps}, or fails if one has a NULL or duplicate key. */
  public static ArrayColumn checkKeys(DataType type, ArrayColumn maps) {
    Column keys = NestedFunctions.selectField(maps.elements(), 0);
    ValueSet seen = new ValueSet(type.getKeyType());
    for (int row = 0; row < maps.rowCount(); row++) {
      int index = findInvalidKey(maps, row, keys, seen);
      if (index >= 0) {
        throw new LinealException(
            ErrorCode.INVALID_FUNCTION_ARGUMENT,
            keys.isNull(index)
                ? "A map key is NULL. Remove such entries first"
                : "A map has the key '%s' twice. Remove duplicate keys first"
                    .formatted(JavaValues.getValue(type.getKeyType(), keys, index)));
      }
    }
    return maps;
  }

  /**
   * Checks the keys of newly built maps, and stores the key -0.0 as 0.0, as Spark does except in
   * map_from_arrays.
   */
  private static ArrayColumn finishMaps(DataType type, ArrayColumn maps) {
    if (!type.getKeyType().isFloatingPoint()) {
      return checkKeys(type, maps);
    }
    Column keys =
        ColumnOperations.normalizeZeros(
            type.getKeyType(), NestedFunctions.selectField(maps.elements(), 0));
    Column entries =
        new StructColumn(
            keys.rowCount(), List.of(keys, NestedFunctions.selectField(maps.elements(), 1)), null);
    return checkKeys(type, new ArrayColumn(maps.rowCount(), entries, maps.offsets(), maps.nulls()));
  }

  /** Replaces each map that has a NULL or duplicate key by NULL. */
  public static Column nullifyInvalidMaps(DataType type, ArrayColumn maps) {
    Column keys = NestedFunctions.selectField(maps.elements(), 0);
    ValueSet seen = new ValueSet(type.getKeyType());
    ColumnBuilder output = ColumnBuilder.create(type);
    for (int row = 0; row < maps.rowCount(); row++) {
      if (findInvalidKey(maps, row, keys, seen) >= 0) {
        output.appendNull();
      } else {
        output.appendRow(maps, row);
      }
    }
    return output.build();
  }

  /** Returns the index in {@code keys} of the first NULL or duplicate key of one map, or -1. */
  private static int findInvalidKey(ArrayColumn maps, int row, Column keys, ValueSet seen) {
    for (int i = maps.offsets()[row]; i < maps.offsets()[row + 1]; i++) {
      if (keys.isNull(i) || seen.getEntryCount() != seen.addValue(row, keys, i)) {
        return i;
      }
    }
    return -1;
  }

  private static Kernel createConstructor(EntryWriter writer) {
    return createConstructor(writer, MapFunctions::finishMaps);
  }

  private static Kernel createConstructor(
      EntryWriter writer, BiFunction<DataType, ArrayColumn, ArrayColumn> finisher) {
    Kernel kernel =
        ArrayTransforms.createKernel(
            (row, entries) -> writer.appendEntries(row, (StructColumnBuilder) entries));
    return arguments ->
        finisher.apply(
            arguments.getSite().resultType(), (ArrayColumn) kernel.computeColumn(arguments));
  }

  private static Overload defineAccessor(
      FunctionFamily family, String signature, UnaryOperator<DataType> resultRule) {
    return family
        .define(signature, TOTAL)
        .resolveWith(
            arguments -> {
              List<DataType> types = getTypes(arguments);
              return types.size() == 1 && types.getFirst().kind() == TypeKind.MAP
                  ? new Binding(types, resultRule.apply(types.getFirst()))
                  : null;
            });
  }

  private static List<DataType> getTypes(List<Expression> arguments) {
    return arguments.stream().map(Expression::type).toList();
  }

  private static @Nullable Binding bindPairs(List<Expression> arguments) {
    DataType key = findAlternateType(arguments, 0);
    DataType value = findAlternateType(arguments, 1);
    return arguments.size() % 2 != 0 || key == null || value == null
        ? null
        : new Binding(
            IntStream.range(0, arguments.size()).mapToObj(i -> i % 2 == 0 ? key : value).toList(),
            DataType.createMap(key, value));
  }

  /** Returns the common type of every second argument, from {@code firstIndex} on. */
  private static @Nullable DataType findAlternateType(List<Expression> arguments, int firstIndex) {
    return TypeCoercion.findCommonType(
        IntStream.range(0, arguments.size() / 2)
            .mapToObj(i -> arguments.get(2 * i + firstIndex).type())
            .toList());
  }

  private static @Nullable Binding bindMaps(List<Expression> arguments) {
    DataType type = TypeCoercion.findCommonTypeWithoutParsing(getTypes(arguments));
    return type != null && type.kind() == TypeKind.MAP
        ? new Binding(Collections.nCopies(arguments.size(), type), type)
        : null;
  }

  private static @Nullable Binding bindEntries(List<Expression> arguments) {
    List<DataType> types = getTypes(arguments);
    List<Field> fields =
        types.size() == 1 && types.getFirst().kind() == TypeKind.ARRAY
            ? types.getFirst().getElementType().children()
            : List.of();
    return fields.size() == 2
        ? new Binding(types, DataType.createMap(fields.get(0).type(), fields.get(1).type()))
        : null;
  }

  private static @Nullable Binding bindArrays(List<Expression> arguments) {
    List<DataType> types = getTypes(arguments);
    return types.size() == 2 && types.stream().allMatch(type -> type.kind() == TypeKind.ARRAY)
        ? new Binding(
            types, DataType.createMap(types.get(0).getElementType(), types.get(1).getElementType()))
        : null;
  }

  private static void appendPairs(Arguments row, StructColumnBuilder entries) {
    for (int i = 0; i < row.getArgumentCount(); i += 2) {
      entries.getFieldBuilder(0).appendRow(row.getColumn(i), row.getRowIndex());
      entries.getFieldBuilder(1).appendRow(row.getColumn(i + 1), row.getRowIndex());
      entries.finishRow();
    }
  }

  /** As in Spark, a null entry gives a null map. */
  private static void appendConcatenation(Arguments row, StructColumnBuilder entries) {
    if (ArraySearches.hasNullElement(row, 0)) {
      row.setNullResult();
      return;
    }
    for (int i = 0; i < row.getArgumentCount(); i++) {
      entries.appendRange(row.getElements(i), row.getElementStart(i), row.getElementCount(i));
    }
  }

  private static void appendArrays(Arguments row, StructColumnBuilder entries) {
    if (row.getElementCount(0) != row.getElementCount(1)) {
      throw RowErrors.createInvalidArgument("the arrays must have the same length");
    }
    for (int i = 0; i < row.getElementCount(0); i++) {
      entries.getFieldBuilder(0).appendRow(row.getElements(0), row.getElementStart(0) + i);
      entries.getFieldBuilder(1).appendRow(row.getElements(1), row.getElementStart(1) + i);
      entries.finishRow();
    }
  }

  /** Both delimiters are regular expressions. */
  private static Kernel createSplitter(CallSite site) {
    Function<Arguments, Pattern> entryDelimiter = compileDelimiter(site, 1, ",");
    Function<Arguments, Pattern> keyDelimiter = compileDelimiter(site, 2, ":");
    return createConstructor(
        (row, entries) -> {
          Pattern keyPattern = keyDelimiter.apply(row);
          Pattern entryPattern = entryDelimiter.apply(row);
          if (entryPattern.pattern().isEmpty() || keyPattern.pattern().isEmpty()) {
            MalformedUtf8.requireValid(row.getSlice(0));
          }
          for (String entry : splitText(row.getString(0), entryPattern, -1)) {
            String[] parts = splitText(entry, keyPattern, 2);
            JavaValues.appendValue(DataType.STRING, entries.getFieldBuilder(0), parts[0]);
            JavaValues.appendValue(
                DataType.STRING, entries.getFieldBuilder(1), parts.length > 1 ? parts[1] : null);
            entries.finishRow();
          }
        });
  }

  /** The empty pattern matches between characters, but not after the last one. */
  private static String[] splitText(String text, Pattern delimiter, int limit) {
    return (delimiter.pattern().isEmpty() ? CHARACTER_BOUNDARY : delimiter).split(text, limit);
  }

  private static Function<Arguments, Pattern> compileDelimiter(
      CallSite site, int argument, String defaultText) {
    Pattern defaultPattern = Pattern.compile(defaultText);
    return argument < site.getArgumentCount()
        ? new CompiledArgument<>(site, argument, MapFunctions::compileDelimiter)::getValue
        : _ -> defaultPattern;
  }

  private static Pattern compileDelimiter(String source) {
    CompiledArgument.checkPatternMemory(source);
    return Pattern.compile(source);
  }
}
