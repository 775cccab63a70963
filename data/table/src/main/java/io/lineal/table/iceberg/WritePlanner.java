package io.lineal.table.iceberg;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.PartitionField;
import io.lineal.core.table.TableDeclaration;
import io.lineal.core.table.TableLayout;
import io.lineal.core.table.TableTarget.WriteMode;
import io.lineal.core.type.Field;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** Chooses the schema, field ids and partitioning of a write before any file exists. */
public final class WritePlanner {
  private final String name;
  private final @Nullable TableMetadata base;

  /** {@code base} is the table as the write will find it, or null if it will not exist. */
  public WritePlanner(String name, @Nullable TableMetadata base) {
    this.name = name;
    this.base = base;
  }

  /** Refuses a value with which later writes of the table would fail. */
  void checkWriteProperties(Map<String, String> values) {
    WriteProperties properties =
        new WriteProperties(
            name, values, Objects.requireNonNull(base).schema(), SortOrder.unsorted());
    properties.checkMetricsModes(values);
    var _ = properties.createOrder();
    var _ = properties.createFileOptions();
  }

  public void checkFormatVersion() {
    if (base != null && base.formatVersion() != TableChanges.FORMAT_VERSION) {
      throw IcebergErrors.createUnsupportedException(
          name,
          "has format version %d, but only version 2 can be written"
              .formatted(base.formatVersion()));
    }
  }

  public Schema planSchema(WriteMode mode, List<Field> querySchema) {
    if (base != null && mode == WriteMode.CREATE) {
      throw new LinealException(
          ErrorCode.SQL_INVALID,
          "Table %s already exists; use CREATE OR REPLACE TABLE or INSERT".formatted(name));
    }
    checkFormatVersion();
    if (base == null || mode.definesTable()) {
      return assignFieldIds(querySchema);
    }
    String unwritablePath = findUnwritableField(base.schema());
    if (unwritablePath != null) {
      throw IcebergErrors.createUnsupportedException(
          name,
          "has field %s, whose type or default value a write cannot honour"
              .formatted(unwritablePath));
    }
    return base.schema();
  }

  /** {@code schema} is the result of {@link #planSchema}. */
  public TableLayout planLayout(WriteMode mode, Schema schema, TableDeclaration declaration) {
    TableMetadata kept = mode.definesTable() ? null : base;
    Map<String, String> newProperties = checkProperties(declaration.properties());
    Map<String, String> allProperties = new HashMap<>(base == null ? Map.of() : base.properties());
    allProperties.putAll(newProperties);
    WriteProperties properties =
        new WriteProperties(
            name, allProperties, schema, kept == null ? SortOrder.unsorted() : kept.sortOrder());
    properties.checkMetricsModes(newProperties);
    return new TableLayout(
        IcebergSchemas.convertSchema(name, schema),
        IcebergSchemas.getFieldIds(schema),
        kept == null ? declaration.columns() : DeclaredTypes.readDeclarations(kept),
        kept == null ? planRequiredColumns(declaration) : listRequiredPaths(schema),
        planPartitioning(mode, schema, declaration.partitionFields()),
        properties.createOrder(),
        properties.createFileOptions(),
        newProperties,
        properties.listIgnoredProperties(),
        kept == null ? null : PartitionSpecParser.toJson(kept.spec()));
  }

  /** Returns the properties to store, which exclude the format version. */
  private Map<String, String> checkProperties(Map<String, String> declared) {
    Map<String, String> properties = new TreeMap<>(declared);
    String version = properties.remove(TableProperties.FORMAT_VERSION);
    if (version != null && !version.equals(Integer.toString(TableChanges.FORMAT_VERSION))) {
      throw IcebergErrors.createUnsupportedException(
          name,
          "would have format version %s, but only version 2 can be written".formatted(version));
    }
    for (String key : properties.keySet()) {
      if (TableProperties.RESERVED_PROPERTIES.contains(key)
          || DefinitionChanges.isInternalProperty(key)
          || key.equals("location")
          || key.equals("provider")) {
        throw new LinealException(
            ErrorCode.SQL_INVALID,
            "Property %s of table %s is reserved; remove it from TBLPROPERTIES"
                .formatted(key, name));
      }
    }
    return properties;
  }

  private List<String> planRequiredColumns(TableDeclaration declaration) {
    List<String> names =
        declaration.columns().entrySet().stream()
            .filter(column -> column.getValue().isNotNull())
            .map(Map.Entry::getKey)
            .toList();
    if (base != null
        && findOtherBranch(base) != null
        && !listRequiredPaths(base.schema()).containsAll(names)) {
      throw IcebergErrors.createUnsupportedException(
          name,
          "has branch %s, whose rows may violate NOT NULL on %s; omit the constraint or drop the branch"
              .formatted(findOtherBranch(base), names));
    }
    return names;
  }

  private List<PartitionField> planPartitioning(
      WriteMode mode, Schema schema, @Nullable List<PartitionField> declared) {
    if (base == null || (mode.definesTable() && declared != null)) {
      return declared == null ? List.of() : resolveFields(schema, declared);
    }
    List<PartitionField> current = PartitionSpecs.readFields(name, base);
    if (declared != null
        && !PartitionField.listColumnNames(resolveFields(schema, declared)).stream()
            .sorted()
            .toList()
            .equals(PartitionField.listColumnNames(current).stream().sorted().toList())) {
      throw new LinealException(
          ErrorCode.SQL_INVALID,
          "Table %s is partitioned by %s, not by %s; use CREATE OR REPLACE TABLE to change that"
              .formatted(name, current, declared));
    }
    return mode.definesTable() ? resolveFields(schema, current) : current;
  }

  private List<PartitionField> resolveFields(Schema schema, List<PartitionField> fields) {
    return fields.stream().map(field -> PartitionSpecs.resolveField(name, schema, field)).toList();
  }

  /** Returns a field with a fixed length or a default. */
  static @Nullable String findUnwritableField(Schema schema) {
    return IcebergSchemas.indexFields(schema).entrySet().stream()
        .filter(
            field ->
                field.getValue().type().typeId() == Type.TypeID.FIXED
                    || field.getValue().writeDefaultLiteral() != null)
        .map(Map.Entry::getKey)
        .findFirst()
        .orElse(null);
  }

  /** Omits map keys, which are never NULL. */
  static List<String> listRequiredPaths(Schema schema) {
    Map<String, Types.NestedField> fieldsByPath = IcebergSchemas.indexFields(schema);
    Set<Integer> keyIds =
        fieldsByPath.values().stream()
            .filter(field -> field.type().isMapType())
            .map(field -> field.type().asMapType().keyId())
            .collect(Collectors.toSet());
    return fieldsByPath.entrySet().stream()
        .filter(
            field -> field.getValue().isRequired() && !keyIds.contains(field.getValue().fieldId()))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** A field keeps its id if its path is unchanged and its old values fit the new type. */
  private Schema assignFieldIds(List<Field> querySchema) {
    Set<String> paths = new HashSet<>();
    Schema numbered =
        IcebergSchemas.createSchema(
            querySchema,
            path -> {
              if (!paths.add(path.toLowerCase(Locale.ROOT))) {
                throw new LinealException(
                    ErrorCode.SQL_INVALID,
                    "Table %s would have two columns named %s; give one an alias"
                        .formatted(name, path));
              }
              return paths.size();
            });
    if (base == null) {
      return numbered;
    }
    Map<String, Types.NestedField> newFields = IcebergSchemas.indexFields(numbered);
    Map<String, Types.NestedField> oldFields = IcebergSchemas.indexFields(base.schema());
    Map<String, Integer> oldIds = RetypedFields.indexIds(base.schema());
    AtomicInteger lastColumnId = new AtomicInteger(base.lastColumnId());
    return IcebergSchemas.createSchema(
        querySchema,
        path -> {
          Types.NestedField oldField = oldFields.get(path);
          Type newType = Objects.requireNonNull(newFields.get(path)).type();
          if (oldField != null && IcebergSchemas.canPromote(oldField.type(), newType)) {
            return oldField.fieldId();
          }
          if (oldField != null) {
            checkNoOtherBranch(
                base, path, "from %s to %s; keep the type".formatted(oldField.type(), newType));
          } else if (oldIds.containsKey(path)) {
            checkNoOtherBranch(base, path, "of letter case; keep the spelling");
          }
          return lastColumnId.incrementAndGet();
        });
  }

  /** A branch is read with the table's current schema, in which the field would have a new id. */
  private void checkNoOtherBranch(TableMetadata table, String path, String change) {
    String branch = findOtherBranch(table);
    if (branch != null) {
      throw IcebergErrors.createUnsupportedException(
          name,
          "has branch %s, which would read column %s as NULL after its change %s, rename the column or drop the branch"
              .formatted(branch, path, change));
    }
  }

  public static @Nullable String findOtherBranch(TableMetadata table) {
    return table.refs().entrySet().stream()
        .filter(ref -> ref.getValue().isBranch() && !ref.getKey().equals(SnapshotRef.MAIN_BRANCH))
        .map(Map.Entry::getKey)
        .findFirst()
        .orElse(null);
  }
}
