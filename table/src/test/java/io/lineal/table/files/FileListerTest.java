package io.lineal.table.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.storage.MemoryStore;
import io.lineal.storage.Store;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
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

  @Test
  void keyWithAnEmptySegmentIsADataFile() {
    store.putObject("s3://bucket/u/day=1//a.csv", List.of());

    assertThat(new FileLister(store).listFiles("s3://bucket/u"))
        .extracting(FileLister.ListedFile::relativePath)
        .containsExactly("day=1//a.csv");
  }
}
