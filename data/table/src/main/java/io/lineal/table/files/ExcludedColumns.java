package io.lineal.table.files;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.table.location.TableDefinition;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;

/** The option {@code exclude_columns}. */
public final class ExcludedColumns {
  private ExcludedColumns() {}

  /** Returns a set that ignores letter case. */
  public static Set<String> parseNames(TableDefinition definition) {
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    Stream.of(definition.options().getOrDefault("exclude_columns", "").split(",", -1))
        .map(String::strip)
        .filter(name -> !name.isEmpty())
        .forEach(names::add);
    return names;
  }

  /**
   * Returns the ids of the columns, which may be renamed or missing in one of the {@code schemas}.
   * A name that none has is refused, because the column that it was meant to hide would be visible.
   */
  public static Set<Integer> findFieldIds(
      String tableName, TableDefinition definition, Schema... schemas) {
    Set<Integer> ids = new HashSet<>();
    for (String name : parseNames(definition)) {
      Set<Integer> matches = new HashSet<>();
      Stream.of(schemas)
          .flatMap(schema -> schema.columns().stream())
          .filter(column -> column.name().equalsIgnoreCase(name))
          .forEach(column -> matches.add(column.fieldId()));
      if (matches.isEmpty()) {
        throw new LinealException(
            ErrorCode.INVALID_ARGUMENT,
            "The option exclude_columns names '%s', but the columns of table %s are %s"
                .formatted(
                    name,
                    tableName,
                    schemas[0].columns().stream().map(Types.NestedField::name).toList()));
      }
      ids.addAll(matches);
    }
    return ids;
  }
}
