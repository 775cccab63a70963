package io.lineal.table.iceberg;

import io.lineal.core.table.ColumnDeclaration;
import io.lineal.core.table.TableTarget;
import io.lineal.core.type.DataType;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Types;

/** Keeps the column types that Iceberg lacks in table properties, by field id. */
public final class DeclaredTypes {
  static final String PROPERTY_PREFIX = "lineal.declared-type.";
  private static final String PARQUET_PARTITION_SUFFIX = ".parquet-partition";
  private static final Pattern VARCHAR = Pattern.compile("VARCHAR\\((\\d{1,9})\\)");
  private static final Map<String, DataType> NARROW_TYPES =
      Map.of("TINYINT", DataType.TINYINT, "SMALLINT", DataType.SMALLINT);

  private DeclaredTypes() {}

  public static String getKey(int fieldId) {
    return PROPERTY_PREFIX + fieldId;
  }

  /**
   * Ignores the property of a column whose type another engine has changed. A stored version must
   * first pass {@link #removeObsolete}.
   */
  public static Map<String, ColumnDeclaration> readDeclarations(TableMetadata table) {
    Map<String, ColumnDeclaration> declarations = new TreeMap<>();
    Map<String, String> properties = getProperties(table);
    for (Types.NestedField column : table.schema().columns()) {
      String key = getKey(column.fieldId());
      String text = properties.getOrDefault(key, "");
      Matcher varchar = VARCHAR.matcher(text);
      DataType narrowType =
          column.type() instanceof Types.IntegerType ? NARROW_TYPES.get(text) : null;
      Integer maxLength =
          column.type() instanceof Types.StringType && varchar.matches()
              ? Integer.valueOf(varchar.group(1))
              : null;
      declarations.put(
          column.name(),
          new ColumnDeclaration(
              column.doc(),
              narrowType,
              maxLength,
              column.isRequired(),
              properties.containsKey(key + PARQUET_PARTITION_SUFFIX)));
    }
    return declarations;
  }

  /** Applies only to a stored version: a planned one lacks the snapshots of the script's writes. */
  public static TableMetadata removeObsolete(TableMetadata table) {
    return areObsolete(table)
        ? TableChanges.startChange(table).removeProperties(getProperties(table).keySet()).build()
        : table;
  }

  /**
   * Returns whether another engine has replaced the table since Lineal's last commit. That keeps
   * the properties and field ids, but starts a new ancestry.
   */
  private static boolean areObsolete(TableMetadata table) {
    if (getProperties(table).isEmpty()) {
      return false;
    }
    Snapshot snapshot = table.currentSnapshot();
    while (snapshot != null
        && (snapshot.summary() == null
            || !snapshot.summary().containsKey(MarkerProperties.JOB_ID_PROPERTY))) {
      if (snapshot.parentId() == null) {
        return true;
      }
      snapshot = table.snapshot(snapshot.parentId());
    }
    return table.currentSnapshot() == null;
  }

  public static Map<String, String> createProperties(TableTarget target) {
    return createProperties(target, target.layout().declarations());
  }

  public static Map<String, String> createProperties(
      TableTarget target, Map<String, ColumnDeclaration> declarations) {
    Map<String, String> properties = new TreeMap<>();
    declarations.forEach(
        (column, declaration) -> {
          String key = PROPERTY_PREFIX + target.fieldIds().get(column);
          if (declaration.narrowType() != null) {
            properties.put(key, declaration.narrowType().kind().name());
          } else if (declaration.maxLength() != null) {
            properties.put(key, "VARCHAR(" + declaration.maxLength() + ")");
          }
          if (declaration.isParquetPartition()) {
            properties.put(key + PARQUET_PARTITION_SUFFIX, "true");
          }
        });
    return properties;
  }

  static Map<String, String> getProperties(TableMetadata table) {
    return table.properties().entrySet().stream()
        .filter(property -> property.getKey().startsWith(PROPERTY_PREFIX))
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }
}
