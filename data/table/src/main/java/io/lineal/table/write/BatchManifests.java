package io.lineal.table.write;

import io.lineal.core.Digests;
import io.lineal.core.expression.Expression;
import io.lineal.core.file.DataFile;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.OutputFiles;
import io.lineal.core.table.OutputManifest;
import io.lineal.core.table.TableLayout;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.TableUpdate;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.storage.MemoryStore;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.table.iceberg.ManifestEncoder;
import io.lineal.table.iceberg.ManifestPrefetcher;
import io.lineal.table.iceberg.OutputManifests;
import io.lineal.table.iceberg.PartitionSpecs;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import org.apache.iceberg.PartitionSpec;

/** Writes the manifest of a batch, so that its files and their metrics never reach the leader. */
public final class BatchManifests {
  /** Bounds the manifest that a commit or a reader holds in memory, to about 8 MB. */
  private static final int MAX_METRICS_COUNT = 400_000;

  /** An entry's path and partition take about as many bytes as the metrics of this many columns. */
  private static final int ENTRY_OVERHEAD_METRICS_COUNT = 4;

  /** The table to which a process writes in memory, to load classes before its first job. */
  public static final TableTarget SAMPLE_TARGET =
      new TableTarget(
          "preload",
          TableTarget.WriteMode.OVERWRITE,
          Uris.LOCAL_ROOT_URI + "preload",
          new TableLayout(List.of(new Field("id", DataType.BIGINT)), Map.of("id", 1), List.of()));

  private BatchManifests() {}

  public static void preloadClasses() {
    var _ = writeSample(new MemoryStore(), "preload");
  }

  /** Writes an empty data file of {@link #SAMPLE_TARGET}, and its manifest. */
  public static List<OutputManifest> writeSample(Store store, String jobId) {
    Expression.Literal bound = new Expression.Literal("0", DataType.BIGINT);
    DataFile file =
        new DataFile(
            JobLayout.getDataDirectory(SAMPLE_TARGET, jobId) + "/0.parquet",
            0,
            1,
            0,
            List.of(),
            List.of(new DataFile.ColumnMetrics(0, 0, 0, 0, bound, bound)));
    store.putObject(file.uri(), List.of());
    return writeManifests(store, SAMPLE_TARGET, jobId, 0, List.of(file));
  }

  /**
   * Returns {@code update} with few large manifests in place of those of its batches.
   *
   * @throws LinealException COMMIT_CONFLICT if a batch's manifest is missing or damaged
   */
  public static TableUpdate concatenateManifests(
      Store store, String jobId, TableUpdate update, ManifestPrefetcher prefetcher) {
    if (!(update instanceof TableUpdate.DataChange change)
        || change.files().manifests().isEmpty()) {
      return update;
    }
    TableTarget target = change.target();
    List<OutputManifest> manifests =
        StagedFiles.readManifests(
            target,
            () ->
                OutputManifests.concatenateManifests(
                    store,
                    change.files().manifests(),
                    PartitionSpecs.getWriteSpec(target),
                    JobLayout.getMetadataDirectory(target, jobId),
                    prefetcher::takeContent));
    return new TableUpdate.DataChange(
        target,
        OutputFiles.createForTable(manifests, change.files().removedFileKeys()),
        change.stageAttemptIds(),
        change.refutedSpeculation());
  }

  /** Returns no manifest for no files, and several only for a very large batch. */
  public static List<OutputManifest> writeManifests(
      Store store, TableTarget target, String jobId, int stageId, List<DataFile> files) {
    if (files.isEmpty()) {
      return List.of();
    }
    PartitionSpec spec = PartitionSpecs.getWriteSpec(target);
    // Workers need not mount the directory of a table whose data files are elsewhere.
    String directoryUri =
        JobLayout.hasExternalData(target)
            ? JobLayout.getDataDirectory(target, jobId)
            : JobLayout.getMetadataDirectory(target, jobId);
    ManifestEncoder encoder =
        new ManifestEncoder(store, spec, directoryUri, computeSnapshotId(jobId, stageId));
    DataFileConverter converter = new DataFileConverter(target, spec);
    int maxFileCount =
        Math.ceilDiv(
            MAX_METRICS_COUNT, files.getFirst().metrics().size() + ENTRY_OVERHEAD_METRICS_COUNT);
    // A server that has just stored a file needs no probe.
    int serverNumber = store.locateObject(files.getLast().uri()).getServerIndex();
    return files.stream()
        .gather(Gatherers.windowFixed(maxFileCount))
        .map(
            window ->
                encoder.writeEntries(
                    window.stream().map(converter::convertFile).iterator(), serverNumber))
        .toList();
  }

  /** A stage is published at most once, so all of its batches can derive the id of its snapshot. */
  private static long computeSnapshotId(String jobId, int stageId) {
    return HexFormat.fromHexDigitsToLong(Digests.computeDigest(jobId + "/" + stageId), 0, 16) >>> 1;
  }
}
