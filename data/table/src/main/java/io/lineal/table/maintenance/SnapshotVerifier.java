package io.lineal.table.maintenance;

import io.lineal.core.Digests;
import io.lineal.core.table.DataFileName;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.OutputManifest;
import io.lineal.storage.Store;
import io.lineal.table.expiry.FileGroup;
import io.lineal.table.expiry.JobRecords;
import io.lineal.table.iceberg.DroppedSources;
import io.lineal.table.iceberg.Manifests;
import io.lineal.table.iceberg.Relocation;
import io.lineal.table.write.ConsistencyRecord;
import io.lineal.table.write.ConsistencyRecord.OutputFile;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.zip.CRC32C;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/** Reads every data file of a snapshot and compares it with the record of the job that wrote it. */
final class SnapshotVerifier {
  private record LiveFile(String uri, long size, long rowCount, @Nullable Long sequenceNumber) {}

  private static final int CONCURRENT_FILE_COUNT = 16;
  private static final int READ_BYTES = 4 << 20;

  private final Store store;
  private final TableMetadata table;
  private final Manifests manifests;
  private final Relocation relocation;

  SnapshotVerifier(Store store, TableMetadata table) {
    this.store = store;
    this.table = table;
    this.manifests = new Manifests(store, table);
    this.relocation = manifests.getRelocation();
  }

  Verification verifySnapshot(Snapshot snapshot) {
    List<ManifestFile> dataManifests = manifests.listLiveManifests(snapshot, ManifestContent.DATA);
    List<LiveFile> files =
        manifests.mapDataFiles(
            dataManifests,
            file ->
                new LiveFile(
                    relocation.resolveUri(file.location()),
                    file.fileSizeInBytes(),
                    file.recordCount(),
                    file.fileSequenceNumber()));
    Set<String> liveUris = files.stream().map(LiveFile::uri).collect(Collectors.toSet());
    Map<String, OutputFile> recordedFiles = findRecordedFiles(files, liveUris);

    SnapshotInfo info = SnapshotInfo.create(snapshot, table.currentSnapshot());
    List<String> problems =
        new ArrayList<>(
            checkRecord(
                info,
                liveUris,
                files.stream()
                    .filter(
                        file -> Objects.equals(file.sequenceNumber(), snapshot.sequenceNumber()))
                    .toList()));
    dataManifests.stream()
        .gather(Gatherers.mapConcurrent(CONCURRENT_FILE_COUNT, this::checkFieldIds))
        .distinct()
        .forEach(problem -> problem.ifPresent(problems::add));
    if (liveUris.size() < files.size()) {
      problems.add("The manifests list a data file more than once");
    }
    files.stream()
        .gather(
            Gatherers.mapConcurrent(
                CONCURRENT_FILE_COUNT, file -> checkFile(file, recordedFiles.get(file.uri()))))
        .forEach(problem -> problem.ifPresent(problems::add));
    manifests
        .readDeleteFiles(manifests.listLiveManifests(snapshot, ManifestContent.DELETES))
        .stream()
        .gather(Gatherers.mapConcurrent(CONCURRENT_FILE_COUNT, this::checkDeleteFile))
        .distinct()
        .forEach(problem -> problem.ifPresent(problems::add));
    int unrecordedCount =
        (int) files.stream().filter(file -> !recordedFiles.containsKey(file.uri())).count();
    return new Verification(
        info,
        files.stream().mapToLong(LiveFile::rowCount).sum(),
        files.size(),
        unrecordedCount,
        problems);
  }

  /** A record lists its files, or else gives the group whose names have their checksums. */
  private Map<String, OutputFile> findRecordedFiles(List<LiveFile> files, Set<String> uris) {
    Map<String, OutputFile> recordedFiles = new HashMap<>();
    Set<String> groupNames = new HashSet<>();
    for (ConsistencyRecord record : JobRecords.readRecords(store, table, uris).values()) {
      record.files().forEach(file -> recordedFiles.put(relocation.resolveUri(file.uri()), file));
      Optional.ofNullable(FileGroup.findForRecord(record))
          .ifPresent(group -> groupNames.add(group.getShortName()));
    }
    for (LiveFile file : files) {
      FileGroup group = FileGroup.findForFile(file.uri());
      if (group != null && groupNames.contains(group.getShortName())) {
        int checksum = Objects.requireNonNull(DataFileName.parseUri(file.uri())).checksum();
        recordedFiles.put(
            file.uri(),
            new OutputFile(
                file.uri(), file.size(), file.rowCount(), HexFormat.of().toHexDigits(checksum)));
      }
    }
    return recordedFiles;
  }

  private List<String> checkRecord(
      SnapshotInfo snapshot, Set<String> liveUris, List<LiveFile> addedFiles) {
    String location = snapshot.summary().get(ConsistencyRecord.URI_PROPERTY);
    if (location == null) {
      return List.of();
    }
    String uri = relocation.resolveUri(location);
    byte[] content = store.readObject(uri);
    String copyLocation = snapshot.summary().get(ConsistencyRecord.COPY_URI_PROPERTY);
    if (content == null && copyLocation != null) {
      // Iceberg's orphan file removal leaves only the copy.
      content = store.readObject(relocation.resolveUri(copyLocation));
    }
    if (content == null
        || !Digests.computeDigest(content)
            .equals(snapshot.summary().get(ConsistencyRecord.DIGEST_PROPERTY))) {
      return List.of(uri + " is missing or does not match the SHA-256 in the snapshot summary");
    }
    ConsistencyRecord record = ConsistencyRecord.decodeRecord(uri, content);
    if (record.output() != null) {
      return checkTotals(record.output().manifests(), addedFiles);
    }
    return record.files().stream()
        .map(file -> relocation.resolveUri(file.uri()))
        .filter(fileUri -> !liveUris.contains(fileUri))
        .map(fileUri -> fileUri + " was committed but is not in the manifests")
        .toList();
  }

  private static List<String> checkTotals(List<OutputManifest> committed, List<LiveFile> added) {
    String format = "%d files with %d rows and %d bytes";
    String expected =
        format.formatted(
            committed.stream().mapToLong(OutputManifest::fileCount).sum(),
            committed.stream().mapToLong(OutputManifest::rowCount).sum(),
            committed.stream().mapToLong(OutputManifest::fileBytes).sum());
    String actual =
        format.formatted(
            added.size(),
            added.stream().mapToLong(LiveFile::rowCount).sum(),
            added.stream().mapToLong(LiveFile::size).sum());
    return actual.equals(expected)
        ? List.of()
        : List.of(
            "The commit added %s, but the manifests have %s from it".formatted(expected, actual));
  }

  /** A schema never changes, and a job's manifest has a copy of the schema of its snapshot. */
  private Optional<String> checkFieldIds(ManifestFile manifest) {
    Snapshot snapshot =
        JobRecords.isJobFile(manifest.path()) && manifest.hasAddedFiles()
            ? table.snapshot(manifest.snapshotId())
            : null;
    Schema schema =
        snapshot == null || snapshot.schemaId() == null
            ? null
            : table.schemasById().get(snapshot.schemaId());
    if (schema == null) {
      return Optional.empty();
    }
    Map<Integer, String> actual = new TreeMap<>(schema.idToName());
    Map<Integer, String> expected = new TreeMap<>(manifests.readWriteSchema(manifest).idToName());
    expected
        .entrySet()
        .removeIf(field -> field.getValue().equals(DroppedSources.formatName(field.getKey())));
    return actual.equals(expected)
        ? Optional.empty()
        : Optional.of(
            "Schema %d in the table's metadata has the field ids %s, but was committed with %s"
                .formatted(schema.schemaId(), actual, expected));
  }

  /** A file of deletion vectors holds several, each with its own entry. */
  private Optional<String> checkDeleteFile(DeleteFile file) {
    String uri = relocation.resolveUri(file.location());
    Store.ObjectInfo object = store.findObject(uri);
    return object != null && object.size() == file.fileSizeInBytes()
        ? Optional.empty()
        : Optional.of(
            "The delete file %s is missing or does not have %s bytes"
                .formatted(uri, file.fileSizeInBytes()));
  }

  private Optional<String> checkFile(LiveFile file, @Nullable OutputFile recorded) {
    Store.ObjectInfo object = store.findObject(file.uri());
    if (object == null || object.size() != file.size()) {
      return Optional.of(
          "%s is missing or does not have %s bytes".formatted(file.uri(), file.size()));
    }
    if (recorded == null) {
      return JobLayout.JOB_FILE.matcher(file.uri()).find()
          ? Optional.of(file.uri() + " is in no consistency record")
          : Optional.empty();
    }
    OutputFile actual =
        new OutputFile(recorded.uri(), file.size(), file.rowCount(), computeChecksum(object));
    return actual.equals(recorded)
        ? Optional.empty()
        : Optional.of(
            "%s has %s rows and CRC32C %s, but was committed with %s rows and CRC32C %s"
                .formatted(
                    file.uri(),
                    actual.rowCount(),
                    actual.crc32c(),
                    recorded.rowCount(),
                    recorded.crc32c()));
  }

  private String computeChecksum(Store.ObjectInfo object) {
    CRC32C checksum = new CRC32C();
    ByteBuffer buffer = ByteBuffer.allocate((int) Math.min(READ_BYTES, object.size()));
    for (long offset = 0; offset < object.size(); offset += buffer.limit()) {
      store.readRange(
          object.uri(),
          object.version(),
          offset,
          buffer.clear().limit((int) Math.min(READ_BYTES, object.size() - offset)));
      checksum.update(buffer.flip());
    }
    return HexFormat.of().toHexDigits((int) checksum.getValue());
  }
}
