package io.lineal.table;

import static io.lineal.core.table.TableTarget.WriteMode.APPEND;
import static io.lineal.core.table.TableTarget.WriteMode.CREATE;
import static io.lineal.core.table.TableTarget.WriteMode.OVERWRITE;
import static io.lineal.table.TestWarehouse.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.file.DataFile;
import io.lineal.core.plan.Settings;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableTarget;
import io.lineal.storage.MemoryStore;
import io.lineal.storage.Store;
import io.lineal.storage.StoreMetrics;
import io.lineal.storage.Stores;
import io.lineal.storage.Uris;
import io.lineal.storage.file.FileStore;
import io.lineal.table.catalog.CatalogTable;
import io.lineal.table.catalog.ExpiryIntents;
import io.lineal.table.expiry.DeletedFiles;
import io.lineal.table.expiry.ExpiredFiles;
import io.lineal.table.iceberg.Manifests;
import io.lineal.table.maintenance.SnapshotInfo;
import io.lineal.table.maintenance.TableMaintenance;
import io.lineal.table.maintenance.Verification;
import io.lineal.table.planning.WarehouseCatalog;
import io.lineal.table.scan.TableResolver;
import io.lineal.testsupport.KnownIssue;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class TableMaintenanceTest {
  private static final Instant FUTURE = Instant.parse("2200-01-01T00:00:00Z");

  @TempDir Path directory;
  private TestWarehouse warehouse;
  private TableMaintenance maintenance;

  @BeforeEach
  void createWarehouse() {
    warehouse = new TestWarehouse(Stores.create(), directory.toString());
    maintenance = warehouse.openMaintenance();
  }

  @ParameterizedTest
  @ValueSource(strings = {".*-m0.avro", ".*/snap-.*"})
  void changeOfAnyByteOfAManifestIsDetected(String uriPattern) throws Exception {
    warehouse.commitRow(CREATE, "a", 1);
    Path file = findFile(uriPattern);
    byte[] content = Files.readAllBytes(file);

    for (int offset = 0; offset < content.length; offset += offset < 4 ? 1 : 7) {
      byte[] damaged = content.clone();
      damaged[offset] ^= (byte) (1 << (offset % 8));
      Files.write(file, damaged);
      TestWarehouse.assertFailure(ErrorCode.CORRUPT_INPUT, "", warehouse::readIds);
    }
  }

  @Test
  void flippedBitOfAMetadataFileIsDetected() throws Exception {
    TableTarget target = warehouse.planWrite(CREATE);
    PendingCommit intent =
        warehouse.prepareCommit(target, "a", warehouse.stageFile(target, "a", 1));
    assertThat(intent.trySend()).isTrue();
    Path file = findFile(".*/v1.metadata.json");
    byte[] content = Files.readAllBytes(file);
    int jsonLength = Files.readString(file).strip().length();

    for (int offset = 0; offset < content.length; offset++) {
      byte[] damaged = content.clone();
      damaged[offset] ^= (byte) (1 << (offset % 8));
      Files.write(file, damaged);
      if (offset < jsonLength) {
        TestWarehouse.assertFailure(ErrorCode.CORRUPT_INPUT, "v1.metadata", warehouse::readIds);
        TestWarehouse.assertFailure(ErrorCode.CORRUPT_INPUT, "", () -> intent.revoke());
      } else {
        assertThat(warehouse.readIds()).containsExactly(1L);
        assertThat(intent.revoke()).isTrue();
      }
    }
  }

  @Test
  void verifyFindsAChangedFieldIdInAFileWithoutAChecksum() throws Exception {
    warehouse.commitRow(CREATE, "a", 1);
    Path file = findFile(".*/v1.metadata.json");
    Files.writeString(
        file, Files.readString(file).strip().replaceFirst("\"id\" ?: ?2", "\"id\":3"));

    assertThat(warehouse.openMaintenance().verifySnapshot(null).problems())
        .singleElement()
        .asString()
        .contains("{1=id, 3=region}", "{1=id, 2=region}");
  }

  @Test
  void historyWritesAMissingHintAfterTheCommitOfAnotherEngine() throws Exception {
    warehouse.commitRow(CREATE, "a", 1);
    warehouse.commitForeignSnapshot(table -> table.newFastAppend());
    Path hint = findFile(".*/version-hint.text");
    Files.delete(hint);

    assertThat(maintenance.listHistory()).hasSize(2);

    assertThat(hint).hasContent("2");
  }

  private Path findFile(String pattern) throws Exception {
    try (Stream<Path> files = Files.walk(directory)) {
      return files.filter(file -> file.toString().matches(pattern)).findAny().orElseThrow();
    }
  }

  @Test
  void historyShowsEachCommitsRecord() {
    warehouse.commitRow(CREATE, "a", 1);
    warehouse.commitRow(OVERWRITE, "b", 2);

    assertThat(maintenance.listHistory())
        .extracting(SnapshotInfo::operation)
        .containsExactly("append", "overwrite");
    assertThat(maintenance.listHistory())
        .extracting(SnapshotInfo::current)
        .containsExactly(false, true);
    assertThat(maintenance.listHistory().getLast().summary())
        .containsAllEntriesOf(
            Map.of(
                "lineal.job-id",
                "b",
                "lineal.stage-attempts",
                "2=77",
                "lineal.row-count",
                "1",
                "total-records",
                "1"));
  }

  @Test
  void verificationFindsChangedAndMissingFiles() throws IOException {
    warehouse.commitRow(CREATE, "a", 1);
    TableCommit commit = warehouse.commitRow(APPEND, "b", 2);
    assertThat(maintenance.verifySnapshot(null).problems()).isEmpty();
    List<Store.ObjectInfo> files =
        warehouse.store.listObjects(Uris.convertToUri(directory.resolve("t/data")));

    Files.writeString(Uris.convertToPath(files.getFirst().uri()), "9");
    Files.delete(Uris.convertToPath(files.getLast().uri()));
    Files.writeString(Uris.convertToPath(commit.recordUri()), " ", StandardOpenOption.APPEND);

    assertThat(String.join("\n", maintenance.verifySnapshot(null).problems()))
        .contains("CRC32C", "is missing or does not have 1 bytes", "SHA-256")
        .hasLineCount(3);
  }

  @Test
  void expiryKeepsLiveFilesTheirRecordsAndRunningJobsFiles() {
    TableCommit overwritten = warehouse.commitRow(CREATE, "a", 1);
    warehouse.commitRow(OVERWRITE, "b", 2);
    warehouse.commitRow(APPEND, "c", 3);
    TableTarget target = warehouse.planWrite(APPEND);
    DataFile stagedFile = warehouse.stageFile(target, "running", 4);

    assertThat(maintenance.expireSnapshots(Instant.EPOCH, 1).snapshotIds()).isEmpty();
    assertThat(maintenance.expireSnapshots(FUTURE, 1).snapshotIds()).hasSize(2);
    warehouse.cleanJob("a", List.of(target), List.of(overwritten));
    warehouse.commitFiles(target, "running", stagedFile);

    assertThat(directory.resolve("t/data/lineal-a")).doesNotExist();
    assertThat(warehouse.listFiles(JobLayout.getMetadataDirectory(target, "a"))).isEmpty();
    assertThat(warehouse.readIds()).containsExactly(2L, 3L, 4L);
    assertThat(maintenance.verifySnapshot(null))
        .returns(List.of(), Verification::problems)
        .returns(0, Verification::unrecordedFileCount);
  }

  @Test
  void retainedCountSpansASchemaChange() {
    warehouse.commitRow(CREATE, "a", 1);
    TableCommit retained = warehouse.commitRow(OVERWRITE, "b", 2);
    warehouse.commitFiles(warehouse.planWrite(TableTarget.WriteMode.REPLACE, "region"), "c");

    assertThat(maintenance.expireSnapshots(FUTURE, 2).snapshotIds()).hasSize(1);
    assertThat(warehouse.readIds(retained.snapshotId(), null)).containsExactly(2L);
  }

  @Test
  void expiryRefusesACopyOfATable() throws IOException {
    warehouse.commitRow(CREATE, "a", 1);
    Files.copy(
        directory.resolve("t/metadata/v1.metadata.json"),
        Files.createDirectories(directory.resolve("copy/metadata")).resolve("v1.metadata.json"));

    assertFailure(
        ErrorCode.TABLE_UNSUPPORTED,
        "may share its files",
        () ->
            new TableMaintenance(warehouse.store, "copy", Map.of(), warehouse.location)
                .expireSnapshots(FUTURE, 1));
  }

  @Test
  void expiryKeepsAFileImportedFromAnotherTable() {
    TableTarget source =
        warehouse.createCatalog().planWrite("source", CREATE, TestWarehouse.SCHEMA, null, false);
    DataFile file = warehouse.stageFile(source, "a", 1);
    warehouse.commitFiles(source, "a", file);
    warehouse.commitRow(CREATE, "b", 2);
    appendForeignFile(file.uri());
    warehouse.commitRow(OVERWRITE, "c", 3);

    assertThat(maintenance.expireSnapshots(FUTURE, 1).snapshotIds()).hasSize(2);

    assertThat(warehouse.store.findObject(file.uri())).isNotNull();
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.STRAY_FILES,
      trigger = "Another engine writes files to a `write.data.path` outside the table's directory",
      effect =
          "`table expire` removes their snapshots and leaves the files. Expire with that engine")
  @ExpectedToFail(
      value = "Another engine's file outside the table's directory looks imported",
      withExceptions = AssertionError.class)
  void expiryDeletesAnotherEnginesFileInTheDataPath() {
    String dataUri = warehouse.location + "/bulk";
    warehouse.commitRow(CREATE, "a", 1);
    warehouse.changeMetadata(builder -> builder.setProperties(Map.of("write.data.path", dataUri)));
    String uri = appendNewForeignFile("bulk");
    warehouse.commitRow(OVERWRITE, "b", 2);

    maintenance.expireSnapshots(FUTURE, 1);

    assertThat(warehouse.store.findObject(uri)).isNull();
  }

  @Test
  void expiryBeyondItsBudgetDeletesEachExpiredFileOnce() {
    warehouse.commitRow(CREATE, "a", 0);
    LongStream.range(1, 6).forEach(id -> warehouse.commitRow(APPEND, "a" + id, id));
    warehouse.commitRow(OVERWRITE, "b", 10);
    LongStream.range(11, 15).forEach(id -> warehouse.commitRow(APPEND, "b" + id, id));
    CatalogTable catalog =
        new TableResolver(warehouse.store, Map.of(), warehouse.location).getCatalog("t");
    TableMetadata base = catalog.loadMetadata();
    List<Snapshot> expired = base.snapshots().subList(0, 10);
    ExpiryIntents.writeIntent(warehouse.store, base, expired);
    warehouse.changeMetadata(builder -> builder.removeSnapshots(expired));

    DeletedFiles files =
        ExpiredFiles.deleteFiles(
            warehouse.store,
            catalog.loadMetadata(),
            ExpiryIntents.readIntents(warehouse.store, base),
            () -> {},
            2);

    assertThat(files.dataCount()).isEqualTo(6);
    assertThat(warehouse.listFiles(base.location() + "/data"))
        .filteredOn(uri -> uri.endsWith(".parquet"))
        .hasSize(5);
    assertThat(maintenance.verifySnapshot(null).problems()).isEmpty();
  }

  @Test
  void onlyAFileInAJobDirectoryNeedsARecord() {
    warehouse.commitRow(CREATE, "a", 1);
    appendNewForeignFile("lineal-data");
    String jobFileUri = appendNewForeignFile("lineal-20270109-010203004-0123456789");

    assertThat(maintenance.verifySnapshot(null).problems())
        .containsExactly(jobFileUri + " is in no consistency record");
  }

  private String appendNewForeignFile(String directoryName) {
    String uri = Uris.convertToUri(directory.resolve(directoryName).resolve("0.parquet"));
    warehouse.store.putIfAbsent(uri, new byte[1]);
    appendForeignFile(uri);
    return uri;
  }

  private void appendForeignFile(String uri) {
    warehouse.commitForeignSnapshot(
        table ->
            table
                .newAppend()
                .appendFile(
                    DataFiles.builder(table.spec())
                        .withPath(uri)
                        .withFileSizeInBytes(warehouse.store.findObject(uri).size())
                        .withRecordCount(1)
                        .build()));
  }

  @Test
  void expiryMayUseTheReservedDiskSpace() {
    for (int id = 0; id < 30; id++) {
      warehouse.commitRow(OVERWRITE, "job" + id, id);
    }
    Store fullStore = new FileStore(new StoreMetrics(), Long.MAX_VALUE / 2);

    assertThat(
            new TestWarehouse(fullStore, warehouse.location)
                .openMaintenance()
                .expireSnapshots(FUTURE, 1)
                .snapshotIds())
        .hasSize(29);
  }

  @Test
  void expiryWithoutTheMountOfItsDataDirectoryIsCompletedByTheNext() throws IOException {
    Path mountPoint = directory.resolve("bulk");
    String definition = directory.resolve("t") + "?data_directory=" + mountPoint.resolve("t");
    for (String jobId : List.of("a", "b")) {
      TableTarget target =
          new WarehouseCatalog(warehouse.store, Map.of("t", definition), null, Settings.DEFAULT)
              .planWrite("t", OVERWRITE, TestWarehouse.SCHEMA, null, false);
      warehouse.commitFiles(target, jobId, warehouse.stageFile(target, jobId, 1));
    }
    Path disk = Files.move(mountPoint, directory.resolve("disk"));
    Files.createDirectory(mountPoint);

    assertThatThrownBy(() -> maintenance.expireSnapshots(FUTURE, 1)).hasMessageContaining("Mount");
    Files.delete(mountPoint);
    Files.move(disk, mountPoint);
    maintenance.expireSnapshots(FUTURE, 1);

    assertThat(mountPoint.resolve("t/lineal-a")).isDirectoryNotContaining("glob:**.parquet");
  }

  @Test
  void expiryDeletesTheTablesOwnFilesInAnotherDataDirectory() {
    String definition = directory.resolve("t") + "?data_directory=" + directory.resolve("bulk");
    TableTarget target =
        new WarehouseCatalog(warehouse.store, Map.of("t", definition), null, Settings.DEFAULT)
            .planWrite("t", CREATE, TestWarehouse.SCHEMA, null, false);
    DataFile file = warehouse.stageFile(target, "a", 1);
    warehouse.commitFiles(target, "a", file);
    warehouse.commitRow(OVERWRITE, "b", 2);

    maintenance.expireSnapshots(FUTURE, 1);

    assertThat(file.uri()).contains("/bulk/");
    assertThat(warehouse.store.findObject(file.uri())).isNull();
  }

  @Test
  void nextExpiryCompletesOneThatStoppedAtAnyRequest() {
    int faultIndex = 0;
    AtomicInteger remainingCount = new AtomicInteger();
    do {
      TestWarehouse reliable = new TestWarehouse(new MemoryStore(), "s3://bucket");
      reliable.commitRow(CREATE, "a", 1);
      reliable.commitRow(APPEND, "b", 2);
      reliable.commitRow(OVERWRITE, "c", 3);
      remainingCount.set(faultIndex++);
      TestWarehouse stopping =
          reliable.interceptRequests(
              _ -> {
                if (remainingCount.decrementAndGet() < 0) {
                  throw new IllegalStateException("Stopped");
                }
              });

      Throwable failure =
          catchThrowable(() -> stopping.openMaintenance().expireSnapshots(FUTURE, 1));
      reliable.openMaintenance().expireSnapshots(FUTURE, 1);

      assertThat(failure != null).isEqualTo(remainingCount.get() < 0);
      assertThat(reliable.readIds()).containsExactly(3L);
      assertThat(reliable.listFiles("s3://bucket/t"))
          .allMatch(uri -> uri.matches(".*/(lineal-c/.*|v\\d.metadata.json|version-hint.text)"));
    } while (remainingCount.get() < 0);
    assertThat(faultIndex).isGreaterThan(10);
  }

  @Test
  void expiryEndsIfAnAppendCommitsWheneverItReadsARecord() {
    warehouse.commitRow(CREATE, "a", 1);
    warehouse.commitRow(OVERWRITE, "b", 2);
    AtomicInteger appendCount = new AtomicInteger();
    TestWarehouse slow =
        warehouse.interceptRequests(
            argument -> {
              if (argument.contains("/lineal-a/consistency-")) {
                assertThat(appendCount.incrementAndGet()).isLessThan(5);
                warehouse.commitRow(APPEND, "append" + appendCount, 3);
              }
            });

    assertThat(slow.openMaintenance().expireSnapshots(FUTURE, 1).snapshotIds()).hasSize(1);
    assertThat(directory.resolve("t/data/lineal-a")).doesNotExist();
  }

  @Test
  void copyIsReadAndVerifiedFromItsOwnFiles(@TempDir Path copyDirectory) throws IOException {
    warehouse.commitRow(CREATE, "a", 1);
    warehouse.commitRow(APPEND, "b", 2);
    try (Stream<Path> paths = Files.walk(directory.resolve("t"))) {
      for (Path path : paths.toList()) {
        Files.copy(path, copyDirectory.resolve(directory.relativize(path)));
      }
    }
    TestWarehouse copy = new TestWarehouse(warehouse.store, copyDirectory.toString());
    String fileUri =
        copy.store.listObjects(Uris.convertToUri(copyDirectory.resolve("t/data"))).getFirst().uri();

    Files.writeString(Uris.convertToPath(fileUri), "9");
    assertThat(copy.openMaintenance().verifySnapshot(null).problems())
        .singleElement()
        .asString()
        .contains(fileUri, "CRC32C");
    assertFailure(ErrorCode.TABLE_UNSUPPORTED, "is a copy of", () -> copy.planWrite(APPEND));

    Files.writeString(Uris.convertToPath(fileUri), "1");
    Files.move(directory.resolve("t"), directory.resolve("dropped"));
    assertThat(copy.readIds()).containsExactly(1L, 2L);
    assertThat(copy.openMaintenance().verifySnapshot(null).problems()).isEmpty();
  }

  @Test
  void movedTableHasTheFilesOfAWriteThroughALink(@TempDir Path otherDirectory) throws IOException {
    warehouse.commitRow(CREATE, "a", 1);
    Path link = Files.createSymbolicLink(otherDirectory.resolve("link"), directory);
    new TestWarehouse(warehouse.store, link.toString()).commitRow(APPEND, "b", 2);

    Files.move(directory.resolve("t"), otherDirectory.resolve("t"));

    TestWarehouse moved = new TestWarehouse(warehouse.store, otherDirectory.toString());
    assertThat(moved.readIds()).containsExactly(1L, 2L);
    assertThat(moved.openMaintenance().verifySnapshot(null).problems()).isEmpty();
  }

  @Test
  void symbolicLinkIsNoCopy(@TempDir Path linkDirectory) throws IOException {
    warehouse.commitRow(CREATE, "a", 1);
    Path link = Files.createSymbolicLink(linkDirectory.resolve("link"), directory);
    TestWarehouse linked = new TestWarehouse(warehouse.store, link.toString());

    linked.commitRow(APPEND, "b", 2);

    assertThat(linked.openMaintenance().verifySnapshot(null).problems()).isEmpty();
    assertThat(warehouse.readIds()).containsExactly(1L, 2L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/lineal-a/[^/]*-m0.avro", "/lineal-b/snap-[^/]*"})
  void everyTruncationOfAManifestOrManifestListIsDetected(String uriPattern) {
    TestWarehouse memory = new TestWarehouse(new MemoryStore(), "s3://bucket");
    memory.commitRow(CREATE, "a", 1);
    memory.commitRow(APPEND, "b", 2);
    String uri =
        memory.store.listObjects("s3://bucket").stream()
            .map(Store.ObjectInfo::uri)
            .filter(candidate -> candidate.matches(".*" + uriPattern))
            .findFirst()
            .orElseThrow();
    byte[] content = memory.store.readObject(uri);

    // The range includes the end of the header, where the rest is a valid file without records.
    for (int length = content.length - 1; length > content.length - 400; length--) {
      memory.store.putObject(uri, List.of(ByteBuffer.wrap(content, 0, length)));
      assertFailure(ErrorCode.CORRUPT_INPUT, uri, memory::readIds);
    }
    assertFailure(
        ErrorCode.CORRUPT_INPUT, uri, () -> memory.openMaintenance().verifySnapshot(null));
    assertFailure(ErrorCode.CORRUPT_INPUT, uri, () -> memory.commitRow(OVERWRITE, "c", 3));
  }

  @Test
  void wrongTotalsOfACompleteManifestListAreAccepted() throws IOException {
    warehouse.commitRow(CREATE, "a", 1);
    Path metadata = directory.resolve("t/metadata/v1.metadata.json");
    String json = Files.readString(metadata).strip();
    assertThat(json).contains("\"total-data-files\":\"1\"");
    Files.writeString(
        metadata, json.replace("\"total-data-files\":\"1\"", "\"total-data-files\":\"2\""));

    assertThat(warehouse.readIds()).containsExactly(1L);
  }

  @Test
  void verificationFindsAMissingDeleteFile() throws IOException {
    warehouse.commitRow(CREATE, "a", 1);
    Path path = Files.writeString(directory.resolve("t/data/deletes.parquet"), "rows");
    warehouse.commitForeignSnapshot(
        table ->
            table
                .newRowDelta()
                .addDeletes(
                    FileMetadata.deleteFileBuilder(table.spec())
                        .ofPositionDeletes()
                        .withPath(path.toString())
                        .withFileSizeInBytes(4)
                        .withRecordCount(1)
                        .build()));
    assertThat(maintenance.verifySnapshot(null).problems()).isEmpty();

    Files.delete(path);

    assertThat(maintenance.verifySnapshot(null).problems())
        .singleElement()
        .asString()
        .contains("deletes.parquet");
  }

  @Test
  void optionSnapshotSelectsWhatIsVerifiedAndPreventsExpiry() {
    long snapshotId = warehouse.commitRow(CREATE, "a", 1).snapshotId();
    warehouse.commitRow(OVERWRITE, "b", 2);
    TableMaintenance pinned =
        new TableMaintenance(
            warehouse.store,
            "t",
            Map.of("t", directory.resolve("t") + "?snapshot=" + snapshotId),
            null);

    assertThat(pinned.verifySnapshot(null).snapshot().snapshotId()).isEqualTo(snapshotId);
    assertFailure(ErrorCode.INVALID_ARGUMENT, "read-only", () -> pinned.expireSnapshots(FUTURE, 1));
  }

  @Test
  void appendIsPreparedAgainIfItsBaseExpires() {
    warehouse.commitRow(CREATE, "a", 1);
    TableTarget target = warehouse.planWrite(APPEND);
    DataFile file = warehouse.stageFile(target, "b", 2);
    TestWarehouse slow = expireBeforeReading("/lineal-a/snap-");

    assertFailure(
        ErrorCode.STORE_UNAVAILABLE, "expired", () -> slow.commitFiles(target, "b", file));
    slow.commitFiles(target, "b", file);
    assertThat(warehouse.readIds()).containsExactly(1L, 2L, 3L);
  }

  @Test
  void expirySucceedsBesideAnotherExpiry() {
    warehouse.commitRow(CREATE, "a", 1);
    warehouse.commitRow(OVERWRITE, "b", 2);

    expireBeforeReading("/lineal-b/snap-").openMaintenance().expireSnapshots(FUTURE, 1);

    assertThat(warehouse.readIds()).containsExactly(2L, 3L);
  }

  /** Appends the id 3 and expires all earlier snapshots at the first request for such a URI. */
  private TestWarehouse expireBeforeReading(String uriPart) {
    AtomicBoolean hasExpired = new AtomicBoolean();
    return warehouse.interceptRequests(
        argument -> {
          if (argument.contains(uriPart) && !hasExpired.getAndSet(true)) {
            warehouse.commitRow(APPEND, "c", 3);
            maintenance.expireSnapshots(FUTURE, 1);
          }
        });
  }

  @Test
  void tableVerifiesAfterOrphanRemoval() {
    assertVerifiesAfterOrphanRemoval(false);
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.FAILURE,
      trigger = "Iceberg's orphan file removal runs with `prefix_listing`",
      effect = "It deletes the consistency records and their copies, so `verify` fails")
  @ExpectedToFail(
      value = "No metadata file names the record or its copy",
      withExceptions = AssertionError.class)
  void tableVerifiesAfterOrphanRemovalWithPrefixListing() {
    assertVerifiesAfterOrphanRemoval(true);
  }

  private void assertVerifiesAfterOrphanRemoval(boolean listsHiddenPaths) {
    warehouse.commitRow(CREATE, "a", 1);
    TableMetadata table =
        new TableResolver(warehouse.store, Map.of(), warehouse.location)
            .getCatalog("t")
            .loadMetadata();
    Set<String> reachableUris =
        new Manifests(warehouse.store, table).collectReachableUris(table.snapshots());
    warehouse.store.deleteObjects(
        warehouse.store.listObjects(table.location() + "/metadata/lineal-a").stream()
            .map(Store.ObjectInfo::uri)
            .filter(
                uri -> !reachableUris.contains(uri) && (listsHiddenPaths || !uri.contains("/_")))
            .toList());

    assertThat(warehouse.readIds()).containsExactly(1L);
    assertThat(maintenance.verifySnapshot(null).problems()).isEmpty();
  }
}
