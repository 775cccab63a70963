package io.lineal.table.files;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.storage.MemoryStore;
import io.lineal.storage.Store;
import io.lineal.table.location.TableDefinition;
import java.nio.charset.StandardCharsets;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StoredListingTest {
  private final Store store = new MemoryStore();

  /** The first CSV file has a guessed header, and the second a mixed text column. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      csv  | a,b;x,y
      csv  | a,b;1,2;2,3;3,4;4,x
      json | {"a": 1.5, "b": {"c": [1]}, "d": null}
      """)
  void restoresATableWithoutReadingItsFiles(String format, String lines) {
    String uri = "s3://bucket/t/day=1/part." + format;
    store.putIfAbsent(uri, lines.replace(';', '\n').getBytes(StandardCharsets.UTF_8));
    TableDefinition definition = new TableDefinition("s3://bucket/t", Map.of("format", format));
    TableListing files = TableListing.listPatterns(store, definition, _ -> {});
    FileTable first = new FileTable(store, "t", definition, files, ZoneOffset.UTC, null);
    StoredListing stored =
        StoredListing.decodeListing(StoredListing.encodeListing(files, first.getSample()));
    store.deleteObjects(List.of(uri));

    FileTable restored =
        new FileTable(
            store, "t", definition, stored.restoreFiles(), ZoneOffset.UTC, stored.sample());

    assertThat(restored.planScan(List.of(0), null)).isEqualTo(first.planScan(List.of(0), null));
    assertThat(restored.estimateStatistics(0)).isEqualTo(first.estimateStatistics(0));
    assertThat(restored.getGuesses()).isEqualTo(first.getGuesses());
  }
}
