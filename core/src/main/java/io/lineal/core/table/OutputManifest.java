package io.lineal.core.table;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A reference to an Iceberg manifest of new data files. Its entries inherit their sequence number,
 * so it is valid after whichever commit.
 *
 * @param snapshotId of its entries, because PyIceberg 0.11 cannot inherit one
 * @param checksum the CRC32C of the manifest
 * @param specChecksum identifies the partition spec in the manifest's header
 * @param fileBytes the total size of the data files
 * @param partitions one summary per partition field
 */
public record OutputManifest(
    String uri,
    long snapshotId,
    long length,
    int checksum,
    int specChecksum,
    int fileCount,
    long rowCount,
    long fileBytes,
    List<PartitionSummary> partitions) {
  /** The bounds are in Iceberg's binary form, as Base64, and null if no value is comparable. */
  public record PartitionSummary(
      boolean containsNull,
      boolean containsNan,
      @Nullable String lowerBound,
      @Nullable String upperBound) {}
}
