package io.lineal.table.commit;

import io.lineal.core.Serialization;
import io.lineal.table.iceberg.IcebergErrors;
import io.lineal.transaction.Marker;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.iceberg.TableMetadata;

/** Stores each transaction's marker as JSON in the table property {@code lineal.transaction.ID}. */
public final class MarkerProperties {
  public static final String PREFIX = "lineal.transaction.";

  /** Identifies a commit in its snapshot, in case another engine replaces all table properties. */
  public static final String SUMMARY_PROPERTY = "lineal.transaction-id";

  private MarkerProperties() {}

  /** Omits the markers that were copied from another table. */
  public static List<Marker> listMarkers(TableMetadata table) {
    return new TreeMap<>(table.properties())
        .entrySet().stream()
            .filter(entry -> entry.getKey().startsWith(PREFIX))
            .map(
                entry ->
                    IcebergErrors.translateErrors(
                        "property %s of %s".formatted(entry.getKey(), table.location()),
                        () -> Serialization.JSON.readValue(entry.getValue(), Marker.class)))
            .filter(marker -> Objects.equals(marker.tableUuid(), table.uuid()))
            .toList();
  }

  /** Returns {@code table} with exactly these markers. */
  public static TableMetadata replaceMarkers(TableMetadata table, List<Marker> markers) {
    Map<String, String> properties = new TreeMap<>();
    for (Marker marker : markers) {
      properties.put(
          PREFIX + marker.transactionId(), Serialization.JSON.valueToTree(marker).toString());
    }
    Set<String> removedNames =
        table.properties().keySet().stream()
            .filter(name -> name.startsWith(PREFIX) && !properties.containsKey(name))
            .collect(Collectors.toSet());
    properties.entrySet().removeAll(table.properties().entrySet());
    return TableChanges.startChange(table)
        .removeProperties(removedNames)
        .setProperties(properties)
        .build();
  }
}
