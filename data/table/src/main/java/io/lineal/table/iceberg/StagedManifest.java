package io.lineal.table.iceberg;

import io.lineal.core.table.OutputManifest;
import java.util.List;
import java.util.zip.CRC32C;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;

/** Presents an {@link OutputManifest} to Iceberg as an entry of a snapshot's manifest list. */
public record StagedManifest(OutputManifest manifest, String path, int partitionSpecId)
    implements ManifestFile {
  /** The writer of the manifest list replaces it with the snapshot's sequence number. */
  private static final long UNASSIGNED_SEQUENCE_NUMBER = -1;

  static int computeChecksum(byte[] content) {
    CRC32C checksum = new CRC32C();
    checksum.update(content);
    return (int) checksum.getValue();
  }

  @Override
  public Long snapshotId() {
    return manifest.snapshotId();
  }

  @Override
  public long length() {
    return manifest.length();
  }

  @Override
  public ManifestContent content() {
    return ManifestContent.DATA;
  }

  @Override
  public long sequenceNumber() {
    return UNASSIGNED_SEQUENCE_NUMBER;
  }

  @Override
  public long minSequenceNumber() {
    return UNASSIGNED_SEQUENCE_NUMBER;
  }

  @Override
  public Integer addedFilesCount() {
    return manifest.fileCount();
  }

  @Override
  public Long addedRowsCount() {
    return manifest.rowCount();
  }

  @Override
  public Integer existingFilesCount() {
    return 0;
  }

  @Override
  public Long existingRowsCount() {
    return 0L;
  }

  @Override
  public Integer deletedFilesCount() {
    return 0;
  }

  @Override
  public Long deletedRowsCount() {
    return 0L;
  }

  @Override
  public List<PartitionFieldSummary> partitions() {
    return manifest.partitions().stream().map(PartitionSummaries::decodeSummary).toList();
  }

  @Override
  public ManifestFile copy() {
    return this;
  }
}
