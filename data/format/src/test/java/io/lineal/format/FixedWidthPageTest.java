package io.lineal.format;

import static io.lineal.format.DataFileWriterTest.createPage;
import static io.lineal.format.TestFiles.createRow;
import static io.lineal.format.TestFiles.planScan;
import static io.lineal.format.TestFiles.readRows;
import static io.lineal.format.TestFiles.writeTable;
import static io.lineal.format.TestFiles.writeWithDuckDb;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.column.ColumnViews;
import io.lineal.core.column.Page;
import io.lineal.core.text.TypeParser;
import io.lineal.core.type.Field;
import io.lineal.storage.Uris;
import io.lineal.testsupport.Slow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Pages that are compressed without a search, written from views of views. */
class FixedWidthPageTest {
  private static final List<Field> SCHEMA =
      TypeParser.parseSchema("id STRING, amount BIGINT, micros BIGINT, rare BIGINT");
  private static final int PAGE_ROW_COUNT = 4000;
  private static final List<List<Object>> EXPECTED_ROWS = new ArrayList<>();

  @TempDir static Path directory;
  private static Path path;

  @BeforeAll
  static void writeFile() {
    Random random = new Random(1);
    List<Page> pages = new ArrayList<>();
    for (int pageIndex = 0; pageIndex < 30; pageIndex++) {
      // Some pages have identifiers of several lengths, and so need the search again.
      boolean hasShortIds = pageIndex % 12 == 11;
      List<List<Object>> rows =
          IntStream.range(0, PAGE_ROW_COUNT)
              .mapToObj(_ -> generateRow(random, hasShortIds))
              .toList();
      Page page = createPage(SCHEMA, rows);
      for (int selection = 0; selection < 2; selection++) {
        int[] selectedRows = random.ints(rows.size() - 100, 0, 20).toArray();
        int rowCount = rows.size();
        IntStream.range(0, selectedRows.length)
            .forEach(i -> selectedRows[i] = selectedRows[i] == 0 ? random.nextInt(rowCount) : i);
        page = ColumnViews.selectRowsLazily(page, selectedRows, selectedRows.length);
        rows = IntStream.of(selectedRows).mapToObj(rows::get).toList();
      }
      pages.add(page);
      EXPECTED_ROWS.addAll(rows);
    }
    path = Uris.convertToPath(writeTable(directory, SCHEMA, pages).getFirst().uri());
  }

  @Test
  void readsItsOwnFile() throws IOException {
    assertThat(readRows(planScan(path))).isEqualTo(EXPECTED_ROWS);
    assertThat(Files.size(path)).isLessThan(27L * EXPECTED_ROWS.size());
  }

  @Test
  void isReadByDuckDb() {
    Path copy =
        writeWithDuckDb(
            directory.resolve("duckdb.parquet"), "FROM '%s'".formatted(path), "FORMAT parquet");

    assertThat(readRows(planScan(copy))).isEqualTo(EXPECTED_ROWS);
  }

  @Test
  @Slow
  void isReadByPyArrow() throws IOException, InterruptedException {
    Path copy = directory.resolve("pyarrow.parquet");

    PyArrowTest.runScript("copy_with_pyarrow.py", path, copy);

    assertThat(readRows(planScan(copy))).isEqualTo(EXPECTED_ROWS);
  }

  private static List<Object> generateRow(Random random, boolean hasShortIds) {
    String id = new UUID(random.nextLong(), random.nextLong()).toString();
    return createRow(
        random.nextInt(50) == 0 ? null : id.substring(hasShortIds ? random.nextInt(3) : 0),
        random.nextInt(16) == 0 ? null : random.nextLong(1 << 24),
        (1L << 50) + random.nextLong(1L << 32),
        random.nextInt(100) == 0 ? (Long) random.nextLong(5) : null);
  }
}
