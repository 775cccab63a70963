package io.lineal.table.commit;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.TableTarget.WriteMode;
import io.lineal.core.type.Field;
import io.lineal.table.iceberg.IcebergErrors;
import io.lineal.table.iceberg.IcebergSchemas;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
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

  public Schema planSchema(WriteMode mode, List<Field> querySchema) {
    if (base != null && mode == WriteMode.CREATE) {
      throw new LinealException(
          ErrorCode.SQL_INVALID,
          "Table %s already exists; use CREATE OR REPLACE TABLE or INSERT".formatted(name));
    }
    if (base != null && base.formatVersion() != TableChanges.FORMAT_VERSION) {
      throw IcebergErrors.createUnsupportedException(
          name,
          "has format version %d, but only version 2 can be written"
              .formatted(base.formatVersion()));
    }
    if (base == null || mode.definesTable()) {
      return assignFieldIds(querySchema);
    }
    String unwritablePath = findUnwritableField(base.schema());
    if (unwritablePath != null) {
      throw IcebergErrors.createUnsupportedException(
          name,
          "has field %s, whose type, default value or NOT NULL constraint a write cannot honour"
              .formatted(unwritablePath));
    }
    return base.schema();
  }

  /** Returns the indexes of the partition columns; null {@code columnNames} keeps the table's. */
  public List<Integer> planPartitioning(
      WriteMode mode, Schema schema, @Nullable List<String> columnNames) {
    List<Integer> indexes =
        findColumns(schema, columnNames == null ? getPartitionColumnNames() : columnNames);
    if (base != null
        && !mode.definesTable()
        && columnNames != null
        && !Set.copyOf(indexes)
            .equals(Set.copyOf(findColumns(schema, getPartitionColumnNames())))) {
      throw new LinealException(
          ErrorCode.SQL_INVALID,
          "Table %s is partitioned by %s, not by %s; use CREATE OR REPLACE TABLE to change that"
              .formatted(name, getPartitionColumnNames(), columnNames));
    }
    return base == null || mode.definesTable()
        ? indexes
        : findColumns(schema, getPartitionColumnNames());
  }

  /** Returns a field with a fixed length or a default, or a required one with undetected nulls. */
  static @Nullable String findUnwritableField(Schema schema) {
    Map<String, Types.NestedField> fieldsByPath = IcebergSchemas.indexFields(schema);
    // Metrics count the nulls of top-level primitives, and the file writer refuses a NULL map key.
    Set<Integer> checkedIds = new HashSet<>();
    schema.columns().stream()
        .filter(column -> column.type().isPrimitiveType())
        .forEach(column -> checkedIds.add(column.fieldId()));
    fieldsByPath.values().stream()
        .filter(field -> field.type().isMapType())
        .forEach(field -> checkedIds.add(field.type().asMapType().keyId()));
    return fieldsByPath.entrySet().stream()
        .filter(
            entry -> {
              Types.NestedField field = entry.getValue();
              return field.type().typeId() == Type.TypeID.FIXED
                  || field.writeDefaultLiteral() != null
                  || (field.isRequired() && !checkedIds.contains(field.fieldId()));
            })
        .map(Map.Entry::getKey)
        .findFirst()
        .orElse(null);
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
    AtomicInteger lastColumnId = new AtomicInteger(base.lastColumnId());
    return IcebergSchemas.createSchema(
        querySchema,
        path -> {
          Types.NestedField oldField = oldFields.get(path);
          Type newType = Objects.requireNonNull(newFields.get(path)).type();
          if (oldField == null) {
            return lastColumnId.incrementAndGet();
          }
          if (IcebergSchemas.canPromote(oldField.type(), newType)) {
            return oldField.fieldId();
          }
          checkNoOtherBranch(base, path, oldField.type(), newType);
          return lastColumnId.incrementAndGet();
        });
  }

  /** A branch is read with the table's current schema, in which the field would have a new id. */
  private void checkNoOtherBranch(TableMetadata table, String path, Type oldType, Type newType) {
    String branch = findOtherBranch(table);
    if (branch != null) {
      throw IcebergErrors.createUnsupportedException(
          name,
          "has branch %s, which would read column %s as NULL after its change from %s to %s; keep the type, rename the column or drop the branch"
              .formatted(branch, path, oldType, newType));
    }
  }

  static @Nullable String findOtherBranch(TableMetadata table) {
    return table.refs().entrySet().stream()
        .filter(ref -> ref.getValue().isBranch() && !ref.getKey().equals(SnapshotRef.MAIN_BRANCH))
        .map(Map.Entry::getKey)
        .findFirst()
        .orElse(null);
  }

  private List<String> getPartitionColumnNames() {
    if (base == null) {
      return List.of();
    }
    List<String> columnNames = new ArrayList<>();
    for (PartitionField field : base.spec().fields()) {
      Types.NestedField source = base.schema().asStruct().field(field.sourceId());
      if (source == null || !field.transform().isIdentity()) {
        throw IcebergErrors.createUnsupportedException(
            name,
            "has partition field %s, but only identity partitions of top-level columns can be written"
                .formatted(field));
      }
      columnNames.add(source.name());
    }
    return columnNames;
  }

  private List<Integer> findColumns(Schema schema, List<String> columnNames) {
    List<Integer> indexes = new ArrayList<>();
    for (String columnName : columnNames) {
      Types.NestedField column = schema.asStruct().caseInsensitiveField(columnName);
      if (column == null
          || column.type().isNestedType()
          || indexes.contains(schema.columns().indexOf(column))) {
        throw new LinealException(
            ErrorCode.SQL_INVALID,
            "Partition column %s of table %s is repeated, nested or missing from the query"
                .formatted(columnName, name));
      }
      indexes.add(schema.columns().indexOf(column));
    }
    return indexes;
  }
}
