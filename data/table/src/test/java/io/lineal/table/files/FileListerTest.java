package io.lineal.table.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.storage.MemoryStore;
import io.lineal.storage.Store;
import io.lineal.storage.Stores;
import io.lineal.storage.Uris;
import io.lineal.storage.file.VolumeGuard;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FileListerTest {
  private final Store store = new MemoryStore();

  @BeforeEach
  void createFiles() {
    Stream.of(
            "a.csv",
            "b.csv",
            "x[1].csv",
            "_SUCCESS",
            ".a.csv.crc",
            "d/",
            "d_$folder$",
            "d/c.csv",
            "d/e/f.json",
            "_temporary/g.csv",
            "_k=1/h.csv",
            "data/lineal-20270101-120000000-0123456789/1.csv")
        .forEach(name -> store.putObject("s3://bucket/t/" + name, List.of()));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      t                | _k=1/h.csv a.csv b.csv d/c.csv d/e/f.json x[1].csv
      t/*.csv          | a.csv b.csv x[1].csv
      t/?.csv          | a.csv b.csv
      t/{a,c}.csv      | a.csv
      t/[b-d]*         | b.csv d/c.csv d/e/f.json
      t/*/c.csv        | d/c.csv
      t/**/?.{csv,json}| _k=1/h.csv a.csv b.csv d/c.csv d/e/f.json
      t/d/**           | c.csv e/f.json
      t/x[1].csv       | x[1].csv
      t/x\\[1\\].*     | x[1].csv
      t/_temporary     | g.csv
      t/_SUCCESS       | _SUCCESS
      """)
  void expandsPatterns(String pattern, String expectedPaths) {
    assertThat(new FileLister(store).listFiles("s3://bucket/" + pattern))
        .extracting(FileLister.ListedFile::relativePath)
        .containsExactly(expectedPaths.split(" "));
  }

  @Test
  void refusesInvalidGlobsAndDeltaTables() {
    store.putObject("s3://bucket/delta/_delta_log/0.json", List.of());

    assertThatThrownBy(() -> new FileLister(store).listFiles("s3://bucket/t/[a"))
        .hasMessageContaining("Invalid glob segment '[a'");
    assertThatThrownBy(() -> new FileLister(store).listFiles("s3://bucket/delta"))
        .hasMessageContaining("Delta");
  }

  @ParameterizedTest
  @CsvSource({"u", "u/*/*.csv", "u/**/*.csv"})
  void keyWithAnEmptySegmentIsADataFile(String pattern) {
    store.putObject("s3://bucket/u/day=1//a.csv", List.of());

    assertThat(new FileLister(store).listFiles("s3://bucket/" + pattern))
        .extracting(FileLister.ListedFile::relativePath)
        .containsExactly("day=1//a.csv");
  }

  @ParameterizedTest
  @CsvSource({
    "mnt, true",
    "mnt/v[01]/*.csv, true",
    "mnt/**/*.csv, true",
    "links, true",
    "mnt/v[0]/*.csv, false",
    "mnt/v0, false"
  })
  void refusesOnlyAListingThatEntersALostMount(
      String pattern, boolean isRefused, @TempDir Path directory) throws IOException {
    Path volume = Files.createDirectories(directory.resolve("mnt/v0"));
    Path mountPoint = Files.createDirectories(directory.resolve("mnt/v1")).toRealPath();
    Path links = Files.createDirectory(directory.resolve("links"));
    Files.createSymbolicLink(links.resolve("a"), volume);
    Files.createSymbolicLink(links.resolve("b"), mountPoint);
    Files.writeString(volume.resolve("a.csv"), "1");
    Path mountTable =
        Files.writeString(
            directory.resolve("mountinfo"), "2 1 0:1 / " + mountPoint + " rw - tmpfs none rw\n");
    FileLister lister =
        new FileLister(Stores.create(), new VolumeGuard(Stores.create(), mountTable));
    Files.writeString(mountTable, "");
    String uri = Uris.convertToUri(directory) + "/" + pattern;

    if (isRefused) {
      assertThatThrownBy(() -> lister.listFiles(uri)).hasMessageContaining("no longer mounted");
    } else {
      assertThat(lister.listFiles(uri)).hasSize(1);
    }
  }
}
