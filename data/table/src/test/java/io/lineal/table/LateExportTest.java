package io.lineal.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Verify;
import io.lineal.core.file.ExportFormat;
import io.lineal.core.table.TableTarget;
import io.lineal.storage.MemoryStore;
import io.lineal.storage.Store;
import io.lineal.storage.StoreMetrics;
import io.lineal.storage.Uris;
import io.lineal.storage.file.FileStore;
import io.lineal.table.export.ExportPublisher;
import io.lineal.table.export.ReplaceableFiles;
import io.lineal.table.location.ExportDirectory;
import io.lineal.table.maintenance.JobCleaner;
import io.lineal.testsupport.KnownIssue;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The directory changes between an export's decision and its publication. */
class LateExportTest {
  private static final class Kill extends Error {}

  @TempDir Path directory;
  private Store store = new MemoryStore();
  private String uri = "s3://bucket/out";

  @ParameterizedTest
  @CsvSource({
    "true, new.csv",
    "true, old.csv",
    "true, .hidden.csv",
    "false, new.csv",
    "false, old.csv",
    "false, day=1/part-00000-0123456789abcdef.csv"
  })
  void addedOrRewrittenFileIsKept(boolean isLocal, String name) {
    selectStore(isLocal);
    writeFile("old.csv", "1");
    TableTarget target = commitExport(10);
    writeFile(name, isLocal ? "99" : "9");
    List<String> rows = readRows();

    assertThatThrownBy(() -> publishLate(target))
        .hasMessageContaining("would delete " + uri + "/" + name);

    assertThat(readRows()).isEqualTo(rows);
    store.deleteObjects(List.of(uri + "/" + name));
    publishLate(target);
    assertThat(readRows()).containsExactly("10");
  }

  /** The publisher dies between _SUCCESS and its marker. */
  @ParameterizedTest
  @CsvSource({"true, read.csv", "false, read.csv", "true, done/read.csv"})
  void revealedExportIsPublishedDespiteAFileOfItsConsumer(boolean isLocal, String name) {
    selectStore(isLocal);
    writeFile("old.csv", "1");
    TableTarget target = commitExport(10);
    Store interrupted =
        new TestWarehouse(store, uri)
            .interceptRequests(
                argument -> {
                  if (argument.contains("/_published/")
                      && store.findObject(uri + "/_SUCCESS") != null) {
                    throw new Kill();
                  }
                })
            .store;
    assertThatThrownBy(new ExportPublisher(interrupted, target)::publishExport)
        .isInstanceOf(Kill.class);
    writeFile(name, "9");

    publishLate(target);

    assertThat(readRows()).containsExactlyInAnyOrder("10", "9");
    assertThat(new ExportDirectory(store, uri).isPublished(1)).isTrue();
  }

  /** The first export reveals its files after the decisions of two later ones. */
  @Test
  void filesOfAnOvertakenExportAreReplaced() {
    TableTarget target = commitExport(10);
    AtomicBoolean isOvertaken = new AtomicBoolean();
    Store interrupted =
        new TestWarehouse(store, uri)
            .interceptRequests(
                argument -> {
                  if (argument.startsWith("PendingWrite") && !isOvertaken.getAndSet(true)) {
                    var _ = commitExport(20);
                    var _ = commitExport(30);
                  } else if (!readRows().isEmpty()) {
                    throw new Kill();
                  }
                })
            .store;
    assertThatThrownBy(new ExportPublisher(interrupted, target)::publishExport)
        .isInstanceOf(Kill.class);
    assertThat(readRows()).containsExactly("10");

    publishLate(target);

    assertThat(readRows()).containsExactly("30");
    assertThat(store.listObjects(new ExportDirectory(store, uri).getStartMarkersUri())).hasSize(1);
  }

  /** As in a restore, each copy has another version, and a local one keeps its time. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void restoredFilesAreReplaced(boolean isLocal) throws IOException {
    selectStore(isLocal);
    new ExportPublisher(store, commitExport(10)).publishExport();
    TableTarget target = commitExport(20);
    for (Store.ObjectInfo file : store.listObjects(uri)) {
      byte[] content = store.readObject(file.uri());
      store.deleteObjects(List.of(file.uri()));
      assertThat(store.putIfAbsent(file.uri(), content)).isTrue();
      if (isLocal) {
        Files.setLastModifiedTime(
            Uris.convertToPath(file.uri()), FileTime.fromMillis(file.modifiedTimeMillis()));
      }
    }
    // The record suffices, also for the files of 0.4.0, which wrote no start marker.
    deleteStartMarkers();

    publishLate(target);

    assertThat(readRows()).containsExactly("20");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void fileFromTheFutureIsReplacedOnlyWithARecord(boolean hasRecord) throws IOException {
    selectStore(true);
    writeFile("past.csv", "1");
    writeFile("future.csv", "2");
    setAge("past.csv", Duration.ofDays(1));
    setAge("future.csv", Duration.ofDays(-1));
    TableTarget target = commitExport(10);

    if (!hasRecord) {
      // Releases up to 0.4.0 wrote none.
      new ReplaceableFiles(new ExportDirectory(store, uri), "job10").deleteRecord();
      assertThatThrownBy(() -> publishLate(target)).hasMessageContaining("future.csv");
      store.deleteObjects(List.of(uri + "/future.csv"));
    }
    publishLate(target);

    assertThat(readRows()).containsExactly("10");
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.PROTOCOL_LIMIT,
      spark = "Its overwrite also deletes a file that arrives before its deletion",
      trigger =
          "Another tool writes a file to a local directory during the [late publication](exports.md#publication) of an overwrite, between its last listing and the exchange",
      effect = "The file is deleted, as if it had preceded the export")
  @ExpectedToFail(
      value = "No exchange of directories has a condition on their entries",
      withExceptions = AssertionError.class)
  void fileThatArrivesDirectlyBeforeTheExchangeIsKept() {
    selectStore(true);
    writeFile("old.csv", "1");
    TableTarget target = commitExport(10);
    AtomicBoolean isChecked = new AtomicBoolean();
    AtomicBoolean isWritten = new AtomicBoolean();
    Store delayed =
        new TestWarehouse(store, uri)
            .interceptRequests(
                argument -> {
                  if (argument.contains("/_lineal-exporting/")) {
                    isChecked.set(true);
                  } else if (isChecked.get() && readRows().equals(List.of("1"))) {
                    writeFile("new.csv", "9");
                    isWritten.set(true);
                  }
                })
            .store;

    new ExportPublisher(delayed, target, () -> {}, target.location() + "/purged").publishExport();

    Verify.verify(isWritten.get(), "No request has followed the last listing");
    assertThat(readRows()).contains("9");
  }

  /** The copy has the same content and another version, like a restored multipart upload. */
  @Test
  @KnownIssue(
      category = KnownIssue.Category.FAILURE,
      trigger =
          "A backup has a committed but [unpublished export](exports.md#publication), whose S3 directory has another tool's multipart or KMS-encrypted upload",
      effect = "After a restore the export stays staged, until you delete that file")
  @ExpectedToFail(
      value = "A restore changes the ETag, which identifies the file",
      withExceptions = AssertionError.class)
  void restoredFileOfAnotherToolIsReplaced() {
    writeFile("old.csv", "1");
    TableTarget target = commitExport(10);
    writeFile("old.csv", "1");

    assertThatCode(() -> publishLate(target)).doesNotThrowAnyException();
  }

  private void deleteStartMarkers() {
    var _ =
        new JobCleaner(store).deleteDirectory(new ExportDirectory(store, uri).getStartMarkersUri());
  }

  private void setAge(String name, Duration age) throws IOException {
    Files.setLastModifiedTime(
        Uris.convertToPath(uri + "/" + name), FileTime.from(Instant.now().minus(age)));
  }

  private void selectStore(boolean isLocal) {
    if (isLocal) {
      store = new FileStore(new StoreMetrics());
      uri = Uris.convertToUri(directory.resolve("out"));
    }
  }

  private void publishLate(TableTarget target) {
    new ExportPublisher(store, target, () -> {}, target.location() + "/purged").publishExport();
  }

  private TableTarget commitExport(long id) {
    return new TestWarehouse(store, "s3://bucket/warehouse")
        .commitExport(uri, ExportFormat.Mode.REPLACE, "job" + id, id, 1);
  }

  private void writeFile(String name, String row) {
    store.putObject(uri + "/" + name, List.of(StandardCharsets.UTF_8.encode(row)));
  }

  private List<String> readRows() {
    return store.listObjects(uri).stream()
        .filter(object -> object.uri().endsWith(".csv"))
        .map(object -> new String(store.readObject(object.uri()), StandardCharsets.UTF_8))
        .toList();
  }
}
