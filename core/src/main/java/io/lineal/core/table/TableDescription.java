package io.lineal.core.table;

import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * An Iceberg table, as DESCRIBE and SHOW present it.
 *
 * @param properties with those that Spark derives, such as {@code format-version}
 */
public record TableDescription(
    List<ColumnDescription> columns,
    List<PartitionField> partitionFields,
    String location,
    Map<String, String> properties) {
  /** Shown like properties, but computed from other metadata. */
  public static final Set<String> DERIVED_PROPERTIES =
      Set.of("current-snapshot-id", "format", "identifier-fields", "sort-order");
}
