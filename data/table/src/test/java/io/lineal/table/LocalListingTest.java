package io.lineal.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.plan.Settings;
import io.lineal.storage.MemoryStore;
import io.lineal.storage.Store;
import io.lineal.storage.Stores;
import io.lineal.table.files.FileLister;
import io.lineal.table.planning.WarehouseCatalog;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A table of plain files has each file that it names once, or is refused. */
class LocalListingTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"t", "t/*/*.jsonl", "t/**/*.jsonl"})
  void directoryWhoseNameIsNotUtf8IsRefused(String path) throws Exception {
    writeFiles("t/a/1.jsonl", "t/b/2.jsonl");
    Process rename =
        new ProcessBuilder("sh", "-c", "mv t/b \"t/$(printf 'M\\374nchen')\"")
            .directory(directory.toFile())
            .start();
    assertThat(rename.waitFor()).isZero();

    assertThatThrownBy(() -> listFiles(path)).hasMessageContaining("not valid UTF-8");
  }

  @ParameterizedTest
  @ValueSource(strings = {"t", "t/day=*/*.jsonl", "t/**/*.jsonl"})
  void brokenLinkToADirectoryIsRefused(String path) throws IOException {
    writeFiles("t/day=1/1.jsonl");
    createLink("t/day=2", "unmounted");

    assertThatThrownBy(() -> listFiles(path)).hasMessageContaining("day=2 is a symbolic link");
    assertThat(listFiles("t/day=[01]/*")).containsExactly("t/day=1/1.jsonl");
  }

  @ParameterizedTest
  @ValueSource(strings = {"t", "t/*/*.jsonl"})
  void fileBehindLinksIsListedOnce(String path) throws IOException {
    writeFiles("t/day=1/1.jsonl");
    createLink("t/current", "day=1");
    createLink("t/day=1/latest.jsonl", "1.jsonl");
    assertThat(listFiles(path)).containsExactly("t/day=1/1.jsonl");

    createLink("t/day=2", "day=1");
    assertThatThrownBy(() -> listFiles(path)).hasMessageContaining("one file in two partitions");
  }

  @Test
  void linksToOneFileOutsideTheTableAreSeparateFiles() throws IOException {
    writeFiles("blobs/1", "t/day=1/0.jsonl", "t/day=2/0.jsonl");
    List<String> links = List.of("t/day=1/a.jsonl", "t/day=1/b.jsonl", "t/day=2/a.jsonl");
    for (String link : links) {
      createLink(link, "../../blobs/1");
    }
    createLink("t/day=1/latest.jsonl", "b.jsonl");

    assertThat(listFiles("t")).hasSize(5).containsAll(links);
  }

  @Test
  void globsSelectWhatAShellSelects() throws IOException {
    writeFiles("t/0.jsonl", "t/^.jsonl", "t/1.jsonl", "u/a/1.jsonl", "u/b\r/2.jsonl");

    assertThat(listFiles("t/[^0].jsonl")).containsExactly("t/1.jsonl", "t/^.jsonl");
    assertThat(listFiles("t/[0^].jsonl")).containsExactly("t/0.jsonl", "t/^.jsonl");
    assertThat(listFiles("u/**/*.jsonl")).containsExactly("u/a/1.jsonl", "u/b\r/2.jsonl");
  }

  @Test
  void onlyTheDirectoriesOfJobsAreHidden() throws IOException {
    writeFiles(
        "t/data/lineal-import/1.jsonl", "t/data/lineal-20270101-120000000-0123456789/2.jsonl");

    assertThat(listFiles("t")).containsExactly("t/data/lineal-import/1.jsonl");
    assertThatThrownBy(() -> listFiles("t/data")).hasMessageContaining("uncommitted");
  }

  @Test
  void emptyObjectDoesNotHideTheS3DirectoryOfItsName() {
    Store store = new MemoryStore();
    store.putObject("s3://bucket/t", List.of());
    store.putObject("s3://bucket/t/1.jsonl", List.of(ByteBuffer.allocate(1)));

    assertThat(new FileLister(store).listFiles("s3://bucket/t"))
        .extracting(FileLister.ListedFile::relativePath)
        .containsExactly("1.jsonl");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unmountDuringTheListingOmitsNoFile(boolean isBrief) throws IOException {
    writeFiles("t/day=1/1.jsonl", "t/day=2/2.jsonl");
    AtomicBoolean hasUnmounted = new AtomicBoolean();
    try (Stores files = Stores.create()) {
      Store store =
          (Store)
              Proxy.newProxyInstance(
                  Store.class.getClassLoader(),
                  new Class<?>[] {Store.class},
                  (_, method, arguments) -> {
                    String uri = (String) arguments[0];
                    boolean isUnmounted =
                        uri.endsWith("day=2")
                            ? !hasUnmounted.getAndSet(true)
                            : uri.endsWith("/t/") && hasUnmounted.get() && !isBrief;
                    arguments[0] = isUnmounted ? uri + "missing" : uri;
                    return method.invoke(files, arguments);
                  });
      String pattern = "file://" + directory + "/t/day=*";

      if (isBrief) {
        assertThat(new FileLister(store).listFiles(pattern)).hasSize(2);
      } else {
        assertThatThrownBy(() -> new FileLister(store).listFiles(pattern))
            .hasMessageContaining("no longer exists");
      }
    }
  }

  @Test
  void deletionOfADroppedTablesLastVersionIsNoOutage() throws IOException {
    Path metadataDirectory = Files.createDirectories(directory.resolve("dropped/metadata"));
    Files.createFile(metadataDirectory.resolve("_dropped-v2"));
    Path version = metadataDirectory.resolve("v2.metadata.json");
    try (Stores files = Stores.create()) {
      AtomicBoolean isListed = new AtomicBoolean();
      Files.createFile(version);
      Store store =
          (Store)
              Proxy.newProxyInstance(
                  Store.class.getClassLoader(),
                  new Class<?>[] {Store.class},
                  (_, method, arguments) -> {
                    Object result = method.invoke(files, arguments);
                    if (String.valueOf(result).contains("v2.metadata.json")) {
                      isListed.set(Files.deleteIfExists(version));
                    }
                    return result;
                  });

      assertThat(new FileLister(store).listFiles("file://" + directory + "/dropped"))
          .extracting(file -> file.relativePath())
          .containsExactly("metadata/v2.metadata.json");
      assertThat(isListed).isTrue();
    }
  }

  private List<String> listFiles(String path) {
    try (Stores store = Stores.create()) {
      return new WarehouseCatalog(
              store, Map.of("t", directory + "/" + path), null, Settings.DEFAULT)
          .findTable("t", null).planScan(List.of(0), null).getFileList().decodeFiles().stream()
              .map(file -> file.uri().replace("file://" + directory + "/", ""))
              .toList();
    }
  }

  private void writeFiles(String... names) throws IOException {
    for (String name : names) {
      Files.createDirectories(directory.resolve(name).getParent());
      Files.writeString(directory.resolve(name), "{\"id\": 1}\n");
    }
  }

  private void createLink(String name, String target) throws IOException {
    Files.createSymbolicLink(directory.resolve(name), Path.of(target));
  }
}
