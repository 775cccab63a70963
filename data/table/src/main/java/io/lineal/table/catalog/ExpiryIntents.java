package io.lineal.table.catalog;

import com.fasterxml.jackson.databind.JsonNode;
import io.lineal.core.Serialization;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.table.iceberg.IcebergErrors;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionStatisticsFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.StatisticsFile;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Stores the snapshots that an expiry or DROP TABLE is about to remove, so that a later expiry can
 * delete their files. An intent proves nothing: the table decides which files are unreachable.
 */
public final class ExpiryIntents {
  /**
   * Snapshots that are about to expire, and the URIs of their statistics files.
   *
   * @param baseUri the metadata file on which an expiry has decided; null for DROP TABLE
   */
  public record Removal(
      List<Snapshot> snapshots,
      List<String> statisticsUris,
      @Nullable String baseUri,
      long baseSequenceNumber) {}

  /** {@code snapshots} are in Iceberg's JSON form. */
  private record Intent(
      int formatVersion,
      @Nullable String tableUuid,
      long lastSequenceNumber,
      List<String> snapshots,
      List<String> statisticsUris,
      @Nullable String baseUri) {}

  private static final int FORMAT_VERSION = 1;

  /** Iceberg's orphan file removal skips names that start with an underscore. */
  private static final String NAME_PREFIX = "_lineal-expiry-";

  private ExpiryIntents() {}

  public static void writeIntent(Store store, TableMetadata table, List<Snapshot> snapshots) {
    writeIntent(store, table, snapshots, table.metadataFileLocation());
  }

  public static void writeDropIntent(Store store, TableMetadata table) {
    writeIntent(store, table, table.snapshots(), null);
  }

  private static void writeIntent(
      Store store, TableMetadata table, List<Snapshot> snapshots, @Nullable String baseUri) {
    String uri = getDirectoryUri(table) + "/" + NAME_PREFIX + UUID.randomUUID() + ".json";
    Intent intent =
        new Intent(
            FORMAT_VERSION,
            table.uuid(),
            table.lastSequenceNumber(),
            snapshots.stream().map(SnapshotParser::toJson).toList(),
            listStatisticsUris(table, snapshots),
            baseUri);
    byte[] content =
        IcebergErrors.translateErrors(uri, () -> Serialization.JSON.writeValueAsBytes(intent));
    // Unlike putObject, this may use the reserved space of a full disk, which the expiry frees.
    store.putIfAbsent(uri, content);
  }

  public static List<String> listStatisticsUris(TableMetadata table, List<Snapshot> snapshots) {
    Set<Long> ids = snapshots.stream().map(Snapshot::snapshotId).collect(Collectors.toSet());
    return Stream.concat(
            table.statisticsFiles().stream()
                .filter(file -> ids.contains(file.snapshotId()))
                .map(StatisticsFile::path),
            table.partitionStatisticsFiles().stream()
                .filter(file -> ids.contains(file.snapshotId()))
                .map(PartitionStatisticsFile::path))
        .map(Uris::normalizeUri)
        .toList();
  }

  /** Returns each intent, by URI, of which {@code table} is a later version. */
  public static Map<String, Removal> readIntents(Store store, TableMetadata table) {
    Map<String, Removal> removalsByUri = new TreeMap<>();
    for (Store.ObjectInfo object : store.listDirectory(getDirectoryUri(table)).objects()) {
      String uri = object.uri();
      byte[] content = Uris.getFileName(uri).startsWith(NAME_PREFIX) ? store.readObject(uri) : null;
      if (content != null) {
        IcebergErrors.translateErrors(uri, () -> decodeRemoval(content, table))
            .ifPresent(removal -> removalsByUri.put(uri, removal));
      }
    }
    return removalsByUri;
  }

  private static Optional<Removal> decodeRemoval(byte[] content, TableMetadata table)
      throws IOException {
    JsonNode json = Serialization.JSON.readTree(content);
    if (json.required("format_version").asInt() != FORMAT_VERSION) {
      return Optional.empty();
    }
    Intent intent = Serialization.JSON.treeToValue(json, Intent.class);
    return Objects.equals(intent.tableUuid(), table.uuid())
            && intent.lastSequenceNumber() <= table.lastSequenceNumber()
        ? Optional.of(
            new Removal(
                intent.snapshots().stream().map(SnapshotParser::fromJson).toList(),
                Objects.requireNonNullElse(intent.statisticsUris(), List.of()),
                intent.baseUri(),
                intent.lastSequenceNumber()))
        : Optional.empty();
  }

  private static String getDirectoryUri(TableMetadata table) {
    return Uris.normalizeUri(table.location()) + "/metadata";
  }
}
