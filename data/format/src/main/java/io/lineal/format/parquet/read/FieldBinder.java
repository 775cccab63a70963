package io.lineal.format.parquet.read;

import io.lineal.core.column.FlatColumn;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.file.InputFile;
import io.lineal.core.table.TableScan;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.core.type.Layout;
import io.lineal.core.type.TypeKind;
import io.lineal.format.parquet.read.ArrowDurations.DurationLeaf;
import io.lineal.format.schema.FieldNames;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Finds the fields of a table's schema in a file, by field id or by name, and creates their
 * readers.
 */
final class FieldBinder {
  private final ParquetFile file;
  private final TableScan scan;
  private final Map<String, Integer> fieldIds;
  private final Set<String> partitionKeys;
  private final CalendarRebase rebase;
  private final boolean truncatesNanoseconds;
  private final Decompressor decompressor;
  private final Runnable memoryCheck;
  private final ValueBuffer valueBuffer = new ValueBuffer(false);
  private final List<LeafReader> leaves = new ArrayList<>();

  FieldBinder(
      ParquetFile file,
      TableScan scan,
      Set<String> partitionKeys,
      CalendarRebase rebase,
      boolean truncatesNanoseconds,
      Decompressor decompressor,
      Runnable memoryCheck) {
    this.memoryCheck = memoryCheck;
    this.file = file;
    this.scan = scan;
    this.partitionKeys = partitionKeys;
    this.rebase = rebase;
    this.truncatesNanoseconds = truncatesNanoseconds;
    // A file that was added to an Iceberg table from outside has no ids.
    this.fieldIds =
        file.getFields().stream().anyMatch(field -> field.element().isSetField_id())
            ? scan.fieldIds()
            : Map.of();
    this.decompressor = decompressor;
  }

  /** Returns the leaf readers of all columns bound so far. */
  List<LeafReader> getLeaves() {
    return leaves;
  }

  /** Ends the chunks of all leaves, and drops their buffers. */
  void releaseBuffers() {
    leaves.forEach(LeafReader::releaseBuffers);
    valueBuffer.releaseBytes();
  }

  @Nullable FileField findColumn(Field column) {
    return findField(file.getFields(), column.name(), column.name());
  }

  /** Returns null if the file does not have the column. */
  @Nullable FieldReader bindColumn(Field column) {
    FileField stored = findFieldToRead(file.getFields(), column.name(), column.name());
    return stored == null ? null : bindField(stored, column.type(), column.name(), false);
  }

  /**
   * Fails if reading {@code columns} of an inferred schema would drop a nested field, or return
   * values without the meaning that the footer gives them.
   *
   * @param isWholeSchema whether to fail for a top-level column outside {@code columns} too
   */
  void checkInferredColumns(List<Field> columns, boolean isWholeSchema) {
    for (FileField stored : file.getFields()) {
      if (isWholeSchema || FieldNames.findField(columns, stored.getName()) >= 0) {
        checkSampledField(new Field(stored.getName(), stored.type()), columns, "");
        stored.streamLeaves().forEach(this::checkAnnotation);
        stored.streamLeaves().forEach(this::checkDurationUnit);
        checkCollation(stored);
      }
    }
  }

  /** Returns the unit from which a duration converts to {@code type}, or null if none applies. */
  @Nullable TimeUnit findDurationUnit(FileField stored, DataType type) {
    DurationLeaf duration = file.getDurations().findDuration(stored);
    return duration != null && type.kind() == TypeKind.INTERVAL_DAY_TIME ? duration.unit() : null;
  }

  private void checkDurationUnit(FileField leaf) {
    DurationLeaf duration = file.getDurations().findDuration(leaf);
    if (duration == null) {
      return;
    }
    String sampledUnit = scan.options().get(ArrowDurations.OPTION_PREFIX + duration.path());
    if (sampledUnit != null && !sampledUnit.equals(duration.unit().name())) {
      throw new LinealException(
          ErrorCode.CORRUPT_INPUT,
          "Column '%s' of %s is a duration in %s, but other files have it in %s. Declare it as INTERVAL DAY TO SECOND in the option schema"
              .formatted(duration.path(), file.getUri(), duration.unit(), sampledUnit));
    }
  }

  private void checkCollation(FileField column) {
    if (file.getSparkSchema().hasCollation(column.getName())) {
      throw new LinealException(
          ErrorCode.CORRUPT_INPUT,
          "Column '%s' of %s has a collation, which is not supported. To compare its strings by their bytes, declare it in the option schema"
              .formatted(column.getName(), file.getUri()));
    }
  }

  private void checkAnnotation(FileField leaf) {
    if (leaf.type().kind() != TypeKind.BINARY && StoredType.hasUnknownAnnotation(leaf.element())) {
      throw new LinealException(
          ErrorCode.CORRUPT_INPUT,
          "Column '%s' of %s has an unknown logical type. To read its stored values, declare it as %s in the option schema"
              .formatted(leaf.getName(), file.getUri(), leaf.type()));
    }
  }

  private void checkSampledField(Field stored, List<Field> sampled, String pathPrefix) {
    int index = FieldNames.findField(sampled, stored.name());
    if (index < 0) {
      throw new LinealException(
          ErrorCode.CORRUPT_INPUT,
          "Column '%s' of %s is not in the schema, which was inferred from a sample. Declare the option schema, or set sample_files=all"
              .formatted(pathPrefix + stored.name(), file.getUri()));
    }
    for (Field child : stored.type().children()) {
      checkSampledField(
          child, sampled.get(index).type().children(), pathPrefix + stored.name() + ".");
    }
  }

  /** A missing field reads as NULL, which a required field cannot be. */
  private @Nullable FileField findFieldToRead(
      List<FileField> candidates, String name, String path) {
    FileField stored = findField(candidates, name, path);
    if (stored == null && scan.isRequired(path)) {
      throw new LinealException(
          ErrorCode.CORRUPT_INPUT,
          "Column '%s' of table %s is NOT NULL, but %s does not have it. Read the file's snapshot with VERSION AS OF, or make the column optional"
              .formatted(path, scan.tableName(), file.getUri()));
    }
    String prefix = InputFile.NESTED_PARTITION_PREFIX + path + ".";
    if (stored == null && partitionKeys.stream().anyMatch(key -> (key + ".").startsWith(prefix))) {
      throw new LinealException(
          ErrorCode.TABLE_UNSUPPORTED,
          "%s does not have '%s', so a nested field of table %s has its value only in the file's partition; rewrite the file with the engine that added it"
              .formatted(file.getUri(), path, scan.tableName()));
    }
    return stored;
  }

  private @Nullable FileField findField(List<FileField> candidates, String name, String path) {
    Integer id = fieldIds.get(path);
    if (id == null && scan.isUnmapped(path)) {
      return null;
    }
    List<String> names = scan.listMappedNames(path, name);
    List<FileField> matches =
        candidates.stream()
            .filter(
                field ->
                    id == null
                        ? names.stream().anyMatch(field.getName()::equalsIgnoreCase)
                        : field.element().isSetField_id() && field.element().getField_id() == id)
            .filter(field -> field.streamLeaves().findAny().isPresent())
            .toList();
    if (matches.size() > 1) {
      throw new LinealException(
          ErrorCode.CORRUPT_INPUT,
          "%s has %d columns that match '%s'; names must differ in more than letter case"
              .formatted(file.getUri(), matches.size(), path));
    }
    return matches.isEmpty() ? null : matches.getFirst();
  }

  private FieldReader bindField(FileField stored, DataType type, String path, boolean isNested) {
    TypeKind storedKind = stored.type().kind();
    if (storedKind == TypeKind.NULL) {
      return new FieldReader.NullReader(bindLeaf(stored, stored.type(), path, isNested), type);
    } else if (stored.isLeaf()) {
      return bindLeaf(stored, type, path, isNested);
    } else if (stored.type().getLayout() != type.getLayout()) {
      throw createTypeError(stored, type, path);
    } else if (type.getLayout() == Layout.ARRAY) {
      return new FieldReader.ListReader(stored, bindElement(stored, type, path));
    }
    return bindStruct(stored, type, path, findChildren(stored, type, path));
  }

  /** A map's entry cannot gain fields as a struct can, so a field without a match is an error. */
  private FieldReader bindElement(FileField list, DataType type, String path) {
    FileField element = list.children().getFirst();
    DataType elementType = type.getElementType();
    boolean isMap = type.kind() == TypeKind.MAP;
    // The paths of a key and a value do not name the entry.
    String elementPath = isMap ? path : path + ".element";
    boolean isStoredMap = SchemaConverter.isMap(list.element());
    if (!(isMap || isStoredMap)
        || element.type().kind() != TypeKind.STRUCT
        || elementType.kind() != TypeKind.STRUCT) {
      return bindField(element, elementType, elementPath, true);
    }
    List<@Nullable FileField> children = new ArrayList<>();
    for (Field child : elementType.children()) {
      children.add(findField(element.children(), child.name(), elementPath + "." + child.name()));
    }
    if (children.contains(null)) {
      if (!isMap || !isStoredMap || element.children().size() > children.size()) {
        throw createTypeError(list, type, path);
      }
      // The format identifies a map's key and value by position, and allows a map without values.
      children.set(0, element.children().getFirst());
      children.set(1, element.children().size() == 2 ? element.children().getLast() : null);
    }
    return bindStruct(element, elementType, elementPath, children);
  }

  private List<@Nullable FileField> findChildren(FileField stored, DataType type, String path) {
    List<@Nullable FileField> children = new ArrayList<>();
    for (Field child : type.children()) {
      children.add(findFieldToRead(stored.children(), child.name(), path + "." + child.name()));
    }
    return children;
  }

  /** {@code storedChildren} has the stored field for each field of {@code type}, or null. */
  private FieldReader bindStruct(
      FileField stored, DataType type, String path, List<@Nullable FileField> storedChildren) {
    List<FieldReader> readers = new ArrayList<>();
    int[] storedIndexes = new int[type.children().size()];
    for (int i = 0; i < storedIndexes.length; i++) {
      Field child = type.children().get(i);
      String childPath = path + "." + child.name();
      FileField storedChild = storedChildren.get(i);
      storedIndexes[i] = storedChild == null ? -1 : readers.size();
      if (storedChild != null) {
        readers.add(bindField(storedChild, child.type(), childPath, true));
      }
    }
    if (readers.isEmpty()) {
      FileField anyChild = stored.children().getFirst();
      readers.add(bindField(anyChild, anyChild.type(), path + "." + anyChild.getName(), true));
    }
    return new FieldReader.StructReader(stored, type, readers, storedIndexes);
  }

  private LeafReader bindLeaf(FileField stored, DataType type, String path, boolean isNested) {
    TimeUnit durationUnit = findDurationUnit(stored, type);
    UnaryOperator<FlatColumn> conversion =
        durationUnit != null
            ? ValueConversions.convertToMicros(durationUnit)
            : ValueConversions.findConversion(stored.element(), type, rebase);
    if (conversion == null) {
      throw createTypeError(stored, type, path);
    }
    boolean checksNanoseconds =
        !truncatesNanoseconds
            && (durationUnit == TimeUnit.NANOSECONDS
                || StoredType.hasNanosecondUnit(stored.element()));
    UnaryOperator<FlatColumn> checkedConversion =
        values -> {
          if (checksNanoseconds && !ValueConversions.areWholeMicros(values)) {
            throw new LinealException(
                ErrorCode.CORRUPT_INPUT,
                "Column '%s' of %s has nanoseconds, but %s holds only microseconds. To round them down, set the option truncate_nanoseconds=true"
                    .formatted(path, file.getUri(), type));
          }
          try {
            return conversion.apply(values);
          } catch (ArithmeticException e) {
            throw new LinealException(
                ErrorCode.CORRUPT_INPUT,
                "Column '%s' of %s has a value that does not fit the table's type %s: %s. Declare a type that holds it with the option schema"
                    .formatted(path, file.getUri(), type, e.getMessage()),
                e);
          }
        };
    LeafReader reader =
        new LeafReader(
            stored, type, checkedConversion, isNested, decompressor, valueBuffer, memoryCheck);
    leaves.add(reader);
    return reader;
  }

  private LinealException createTypeError(FileField stored, DataType type, String path) {
    return new LinealException(
        ErrorCode.CORRUPT_INPUT,
        "Column '%s' of %s has the type %s, which does not convert to the table's type %s. Rewrite the file, or widen the table's type with the option schema or sample_files=all"
            .formatted(path, file.getUri(), stored.type(), type));
  }
}
