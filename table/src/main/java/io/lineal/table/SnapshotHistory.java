package io.lineal.table;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.Store;
import io.lineal.table.iceberg.IcebergErrors;
import io.lineal.table.iceberg.StoreFileIO;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.jspecify.annotations.Nullable;

/**
 * The snapshots of a table after {@code startNumber}. Its earlier metadata files still list those
 * that have expired.
 *
 * @param unknownNumbers the sequence numbers that may belong to snapshots which were not found
 */
record SnapshotHistory(long startNumber, List<Snapshot> snapshots, Set<Long> unknownNumbers) {
  /** Starts after {@code sequenceNumber}, or after {@code startSnapshotId} if that is found. */
  static SnapshotHistory readHistory(
      Store store, TableMetadata table, long sequenceNumber, @Nullable Long startSnapshotId) {
    long startNumber = sequenceNumber;
    List<Snapshot> snapshots = new ArrayList<>();
    Set<Long> unknownNumbers = new HashSet<>();
    LongStream.rangeClosed(sequenceNumber + 1, table.lastSequenceNumber())
        .forEach(unknownNumbers::add);
    Set<String> visitedUris = new HashSet<>();
    TableMetadata version = table;
    while (version != null
        && Objects.equals(version.uuid(), table.uuid())
        && visitedUris.add(version.metadataFileLocation())) {
      for (Snapshot snapshot : version.snapshots()) {
        if (unknownNumbers.remove(snapshot.sequenceNumber())) {
          snapshots.add(snapshot);
        }
      }
      // A number that no version lists was used up without a commit, as by a revocation.
      long lastNumber = version.lastSequenceNumber();
      unknownNumbers.removeIf(number -> number > lastNumber);
      Snapshot start = startSnapshotId == null ? null : version.snapshot(startSnapshotId);
      if (start != null) {
        startNumber = Math.max(startNumber, start.sequenceNumber());
        unknownNumbers.removeIf(number -> number <= start.sequenceNumber());
        snapshots.removeIf(snapshot -> snapshot.sequenceNumber() <= start.sequenceNumber());
      }
      version = unknownNumbers.isEmpty() ? null : findPreviousVersion(store, version);
    }
    return new SnapshotHistory(startNumber, snapshots, unknownNumbers);
  }

  /** Returns null if it was deleted, or if only the catalog can read it. */
  private static @Nullable TableMetadata findPreviousVersion(Store store, TableMetadata table) {
    if (table.previousFiles().isEmpty()) {
      return null;
    }
    String uri = table.previousFiles().getLast().file();
    try {
      return IcebergErrors.translateErrors(
          uri, () -> TableMetadataParser.read(new StoreFileIO(store), uri));
    } catch (LinealException e) {
      if (e.getCode() == ErrorCode.STORE_UNAVAILABLE) {
        throw e;
      }
      return null;
    }
  }
}
