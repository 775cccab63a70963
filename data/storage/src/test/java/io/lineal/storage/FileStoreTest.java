package io.lineal.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.file.AtomicFiles;
import io.lineal.storage.file.FileStore;
import io.lineal.testsupport.KnownIssue;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class FileStoreTest extends StoreContract {
  @TempDir Path directory;

  @BeforeEach
  void createStore() {
    store = Stores.create(Map.of());
    root = Uris.convertToUri(directory);
  }

  @Test
  void reportsALinkLoopAsAPathError() throws IOException {
    Files.createSymbolicLink(directory.resolve("loop"), Path.of("loop"));

    assertThatThrownBy(() -> store.readObject(root + "/loop"))
        .hasMessageContaining("check the path");
  }

  @Test
  void deletesOnlyEmptyDirectoriesBelowTheGivenOne() throws IOException {
    Files.createDirectories(directory.resolve("job/empty/nested"));
    Files.createDirectories(directory.resolve("other"));
    store.putObject(root + "/job/full/file", wrapText("x"));

    store.deleteEmptyDirectories(root + "/job");

    assertThat(store.listDirectory(root + "/job").directoryUris())
        .containsExactly(root + "/job/full");
    assertThat(directory.resolve("other")).exists();
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.FAILURE,
      trigger = "A job that ran during a backup reads a plain local file that was restored too",
      effect = "It fails with `INPUT_CHANGED`. Submit it again")
  @ExpectedToFail(
      value = "Only its content tells a restored file from a replaced one",
      withExceptions = AssertionError.class)
  void restoredFileKeepsItsVersion() throws IOException {
    Path file = Files.writeString(directory.resolve("input"), "old");
    FileTime modificationTime = Files.getLastModifiedTime(file);
    Object changeTime = Files.getAttribute(file, "unix:ctime");
    Store.ObjectInfo pinned = store.findObject(root + "/input");

    do {
      Files.setLastModifiedTime(Files.writeString(file, "old"), modificationTime);
    } while (Files.getAttribute(file, "unix:ctime").equals(changeTime));

    assertThat(store.findObject(root + "/input")).isEqualTo(pinned);
  }

  @Test
  void detectsAReplacementThatKeepsTheSizeAndModificationTime() throws IOException {
    Path file = Files.writeString(directory.resolve("input"), "old");
    FileTime modificationTime = Files.getLastModifiedTime(file);
    Object changeTime = Files.getAttribute(file, "unix:ctime");
    String version = store.findObject(root + "/input").version();
    // The file system's clock advances in steps of some milliseconds.
    do {
      Files.setLastModifiedTime(Files.writeString(file, "new"), modificationTime);
    } while (Files.getAttribute(file, "unix:ctime").equals(changeTime));

    assertThatThrownBy(() -> store.readRange(root + "/input", version, 0, ByteBuffer.allocate(3)))
        .isInstanceOf(ObjectChangedException.class);
  }

  @Test
  void writesSurviveConcurrentCleanupOfTemporaryFiles() {
    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(
            () ->
                IntStream.range(0, 50)
                    .forEach(i -> store.putObject(root + "/job/" + i, wrapText("x"))));
    for (int round = 0; round < 50 && !writer.isDone(); round++) {
      store.deleteObjects(
          store.listObjects(root).stream()
              .map(Store.ObjectInfo::uri)
              .filter(AtomicFiles::isTemporaryFile)
              .toList());
      store.deleteEmptyDirectories(root + "/job");
    }
    writer.join();

    assertThat(store.listObjects(root)).hasSize(50);
  }

  @Test
  void brokenLinkIsListedAndCannotBeRead() throws IOException {
    Files.createSymbolicLink(directory.resolve("link"), directory.resolve("missing"));

    assertThat(store.listObjects(root))
        .extracting(Store.ObjectInfo::uri)
        .containsExactly(root + "/link");
    assertThatThrownBy(() -> store.readRange(root + "/link", null, 0, ByteBuffer.allocate(1)))
        .isInstanceOf(ObjectChangedException.class);
  }

  @Test
  void nearlyFullFileSystemAcceptsOnlyLogEntriesAndSmallObjects() {
    Store fullStore = new FileStore(new StoreMetrics(), Long.MAX_VALUE);
    byte[] content = new byte[1 << 20];

    assertThatThrownBy(() -> fullStore.putObject(root + "/data", List.of(ByteBuffer.wrap(content))))
        .isInstanceOfSatisfying(
            LinealException.class,
            e -> assertThat(e.getCode()).isEqualTo(ErrorCode.STORE_UNAVAILABLE))
        .hasMessageContaining("add space");
    assertThatThrownBy(
            () -> fullStore.putEquivalentObject(List.of(root + "/p=1/small"), wrapText("x")))
        .hasMessageContaining("add space");
    assertThat(fullStore.listDirectory(root).directoryUris()).isEmpty();
    fullStore.putObject(root + "/heartbeat", wrapText("x"));
    assertThat(fullStore.putIfAbsent(root + "/log-entry", content)).isTrue();
    assertThat(fullStore.listObjects(root))
        .extracting(Store.ObjectInfo::uri)
        .containsExactly(root + "/heartbeat", root + "/log-entry");
  }

  @Test
  void writeBelowAFileIsAUsageError() {
    store.putObject(root + "/file", wrapText("x"));

    assertThatThrownBy(() -> store.putObject(root + "/file/a/b", wrapText("x")))
        .isInstanceOfSatisfying(
            LinealException.class,
            e -> assertThat(e.getCode()).isEqualTo(ErrorCode.INVALID_ARGUMENT));
  }

  @Test
  void startUpCheckRefusesAStoreThatIgnoresTheCondition() {
    Store overwritingStore =
        new ForwardingStore(store) {
          @Override
          public boolean putIfAbsent(String uri, byte[] content) {
            putObject(uri, List.of(ByteBuffer.wrap(content)));
            return true;
          }
        };

    assertThatThrownBy(() -> ConditionalWrites.verifyPutIfAbsent(overwritingStore, root))
        .hasMessageContaining("ignores put-if-absent");
  }

  @ParameterizedTest
  @CsvSource({
    "/a/./b/../c/,file:///a/c",
    "file:/a b,file:///a b",
    "FILE://localhost/a,file:///a",
    "s3a://bucket/key/,s3://bucket/key",
    "/a:b,file:///a:b"
  })
  void normalizesLocations(String location, String expectedUri) {
    assertThat(Uris.normalizeUri(location)).isEqualTo(expectedUri);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "hdfs://host/a", "file://relative/a", "s3:///key"})
  void refusesInvalidLocations(String location) {
    assertThatThrownBy(() -> Uris.normalizeUri(location)).isInstanceOf(LinealException.class);
  }
}
