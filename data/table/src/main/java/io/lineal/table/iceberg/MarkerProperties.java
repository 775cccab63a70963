package io.lineal.table.iceberg;

import io.lineal.core.Serialization;
import io.lineal.transaction.Marker;
import io.lineal.transaction.TransactionRecord;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/** Stores each transaction's marker as JSON in the table property {@code lineal.transaction.ID}. */
public final class MarkerProperties {
  /** The key of a snapshot's summary that names the job which has written it. */
  public static final String JOB_ID_PROPERTY = "lineal.job-id";

  public static final String PREFIX = "lineal.transaction.";

  /** Identifies a commit in its snapshot, in case another engine replaces all table properties. */
  public static final String SUMMARY_PROPERTY = "lineal.transaction-id";

  /**
   * In the summary of a snapshot whose job has a submission key, or can be part of a dependency
   * cycle.
   */
  public static final String URI_PROPERTY = "lineal.transaction-uri";

  static final String KEY_PROPERTY = "lineal.key-sha256";

  /**
   * Names the last transaction of a job with several table commits, also after its marker's
   * removal.
   */
  static final String LAST_TRANSACTION_PROPERTY = "lineal.last-transaction";

  /** The ids of the last announced transactions that have added no snapshot, oldest first. */
  private static final String METADATA_TRANSACTIONS_PROPERTY = "lineal.metadata-transactions";

  private static final int MAX_METADATA_TRANSACTION_COUNT = 32;

  private MarkerProperties() {}

  /** Orders the commits that take no sequence number, among each other and against scans. */
  public static List<String> listMetadataTransactions(TableMetadata table) {
    String text = table.properties().get(METADATA_TRANSACTIONS_PROPERTY);
    return text == null ? List.of() : List.of(text.split(",", -1));
  }

  /** Returns null if Lineal has never committed to {@code table}. */
  public static @Nullable List<String> findMetadataTransactions(TableMetadata table) {
    return table.properties().keySet().stream().anyMatch(MarkerProperties::isTransactionProperty)
        ? listMetadataTransactions(table)
        : null;
  }

  public static TableMetadata addMetadataTransaction(TableMetadata table, String transactionId) {
    List<String> ids = listMetadataTransactions(table);
    String text =
        Stream.concat(ids.stream(), Stream.of(transactionId))
            .skip(Math.max(0, ids.size() + 1 - MAX_METADATA_TRANSACTION_COUNT))
            .collect(Collectors.joining(","));
    return TableChanges.startChange(table)
        .setProperties(Map.of(METADATA_TRANSACTIONS_PROPERTY, text))
        .build();
  }

  public static @Nullable String findLastTransactionId(TableMetadata table) {
    return table.properties().get(LAST_TRANSACTION_PROPERTY);
  }

  /** These identify commits, and so outlast the table's history. */
  public static boolean isTransactionProperty(String key) {
    return key.startsWith(PREFIX)
        || key.equals(LAST_TRANSACTION_PROPERTY)
        || key.equals(METADATA_TRANSACTIONS_PROPERTY);
  }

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
    List<Marker> oldMarkers = listMarkers(table);
    Map<String, String> properties = new TreeMap<>();
    for (Marker marker : markers) {
      String name = PREFIX + marker.transactionId();
      String json = Serialization.JSON.valueToTree(marker).toString();
      properties.put(name, json);
      if (!marker.wholeJob() && !oldMarkers.contains(marker)) {
        properties.put(LAST_TRANSACTION_PROPERTY, marker.transactionId());
      }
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

  /** Returns the snapshot properties that outlast the marker of {@code record}. */
  public static Map<String, String> createSummary(TransactionRecord record) {
    String keyDigest = record.job().keyDigest();
    return keyDigest == null
        ? Map.of(SUMMARY_PROPERTY, record.getId())
        : Map.of(
            SUMMARY_PROPERTY,
            record.getId(),
            URI_PROPERTY,
            record.getUri(),
            KEY_PROPERTY,
            keyDigest);
  }

  /**
   * Returns the directories of the transactions that have added a snapshot under a submission key.
   */
  public static Stream<String> streamTransactionUris(TableMetadata table, String keyDigest) {
    return table.snapshots().stream()
        .map(Snapshot::summary)
        .filter(summary -> summary != null && keyDigest.equals(summary.get(KEY_PROPERTY)))
        .flatMap(summary -> Stream.ofNullable(summary.get(URI_PROPERTY)));
  }
}
