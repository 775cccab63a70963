package io.lineal.format;

import static io.lineal.format.DataFileWriterTest.createPage;
import static io.lineal.format.TestFiles.*;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.column.Column;
import io.lineal.core.column.DictionaryColumn;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.Page;
import io.lineal.core.file.DataFile;
import io.lineal.core.text.TypeParser;
import io.lineal.core.type.Field;
import io.lineal.storage.Uris;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Data pages of strings that have no dictionary. */
class StringPageTest {
  private static final List<Field> SCHEMA = TypeParser.parseSchema("text STRING");

  @TempDir Path directory;
  private final Random random = new Random(1);

  @Test
  void writesViewsOfOneLargeArrayInOrder() {
    List<List<Object>> rows = new ArrayList<>();
    for (int i = 0; i < 80_000; i++) {
      // The first page keeps its dictionary, and the last rows are empty or NULL.
      String text = i < 25_000 ? "label" + i % 7 : generateHex(i < 79_000 ? random.nextInt(60) : 0);
      rows.add(createRow(random.nextInt(50) == 0 ? null : text));
    }
    FlatColumn source = createPage(SCHEMA, rows).getColumn(0).flatten();
    List<Page> pages = new ArrayList<>();
    List<List<Object>> expectedRows = new ArrayList<>();
    for (int start = 0; start < rows.size(); start += 4000) {
      // Runs of consecutive ids, with gaps, repetitions and steps backward.
      int[] ids =
          IntStream.range(start, start + 4000)
              .filter(_ -> random.nextInt(20) > 0)
              .map(id -> random.nextInt(30) == 0 ? Math.max(id - random.nextInt(3), 0) : id)
              .toArray();
      IntStream.of(ids).mapToObj(rows::get).forEach(expectedRows::add);
      pages.add(new Page(ids.length, new Column[] {new DictionaryColumn(ids.length, ids, source)}));
    }

    Path path = Uris.convertToPath(writeTable(directory, SCHEMA, pages).getFirst().uri());

    assertThat(runDuckDb("SELECT encodings FROM parquet_metadata('%s')".formatted(path)))
        .containsExactly("PLAIN, RLE, RLE_DICTIONARY");
    assertThat(readRows(planScan(path))).isEqualTo(expectedRows);
    assertThat(runDuckDb("SELECT coalesce(text, 'null') FROM '%s'".formatted(path)))
        .isEqualTo(expectedRows.stream().map(row -> Objects.toString(row.getFirst())).toList());
  }

  @Test
  void storesRandomHexadecimalTextNearItsEntropy() {
    int rowCount = 100_000;
    List<List<Object>> rows =
        IntStream.range(0, rowCount).mapToObj(_ -> createRow(generateHex(16))).toList();

    DataFile file = writeTable(directory, SCHEMA, List.of(createPage(SCHEMA, rows))).getFirst();

    // The 4-byte length of each PLAIN value adds about 2.5 bytes.
    assertThat((double) file.size() / rowCount).isBetween(16.0, 18.6);
  }

  @Test
  void writesPagesOfFewLongValuesWithTheirBounds() {
    List<List<Object>> rows =
        IntStream.range(0, 60).mapToObj(_ -> createRow(generateHex(50_000))).toList();
    List<Page> pages = rows.stream().map(row -> createPage(SCHEMA, List.of(row))).toList();

    Path path = Uris.convertToPath(writeTable(directory, SCHEMA, pages).getFirst().uri());

    assertThat(readRows(planScan(path))).isEqualTo(rows);
    assertThat(
            runDuckDb(
                """
                SELECT count(*) FROM '%1$s', parquet_metadata('%1$s')
                WHERE text BETWEEN stats_min_value AND stats_max_value AND encodings = 'PLAIN, RLE'
                """
                    .formatted(path)))
        .containsExactly("60");
  }

  private String generateHex(int byteCount) {
    byte[] bytes = new byte[byteCount];
    random.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }
}
