package io.lineal.format;

import static io.lineal.format.DataFileWriterTest.createPage;
import static io.lineal.format.TestFiles.STORE;
import static io.lineal.format.TestFiles.convertFiles;
import static io.lineal.format.TestFiles.convertPage;
import static io.lineal.format.TestFiles.createParquetScan;
import static io.lineal.format.TestFiles.createRow;
import static io.lineal.format.TestFiles.planScan;
import static io.lineal.format.TestFiles.readRows;
import static io.lineal.format.TestFiles.selectColumns;
import static io.lineal.format.TestFiles.writeTable;
import static io.lineal.format.TestFiles.writeWithDuckDb;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.column.ColumnViews;
import io.lineal.core.column.Page;
import io.lineal.core.file.DataFile;
import io.lineal.core.table.TableScan;
import io.lineal.core.task.MemoryBudget;
import io.lineal.core.task.TaskInput;
import io.lineal.core.task.TaskRange;
import io.lineal.core.text.TypeParser;
import io.lineal.core.type.Field;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A scan overwrites the strings of transient columns, and of no others. */
class TransientColumnTest {
  /** The last column has a dictionary in the file, and the one before it in the output. */
  private static final String QUERY =
      """
      SELECT CASE WHEN range % 11 > 0 THEN repeat(md5(range::VARCHAR), range % 9) END AS wide,
        range AS id, range::VARCHAR AS narrow, [range::VARCHAR] AS nested,
        {'text': range::VARCHAR} AS record, (range // 3)::VARCHAR AS repeated, 'constant' AS label
      FROM range(20000)
      """;

  @TempDir Path directory;

  @Test
  void overwritesOnlyTheNamedColumn() {
    TableScan file = createScan("COMPRESSION snappy");
    TableScan scan = selectColumns(file, 1, 2, 0);
    List<Field> fields = scan.columns().stream().map(file.schema()::get).toList();
    try (TaskInput input = FileScans.open(STORE, scan, 1, new TaskRange(0, 1))) {
      input.setTransientColumns(Set.of(2));
      Page first = Objects.requireNonNull(input.readPage(0));
      List<Object> expected = convertPage(first, fields).get(1);
      input.readPage(0);
      List<Object> actual = convertPage(first, fields).get(1);

      assertThat(actual.subList(0, 2)).isEqualTo(expected.subList(0, 2));
      assertThat(actual.get(2)).isNotEqualTo(expected.get(2));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"COMPRESSION snappy", "COMPRESSION zstd, PARQUET_VERSION v2"})
  @SuppressWarnings("StreamToIterable") // The writer iterates once.
  void writerCopiesEachPageBeforeTheNextIsRead(String options) {
    TableScan scan = createScan(options);
    List<DataFile> files;
    try (TaskInput input = FileScans.open(STORE, scan, 1, new TaskRange(0, 1))) {
      input.setTransientColumns(Set.copyOf(scan.columns()));
      Stream<Page> pages = Stream.generate(() -> input.readPage(0)).takeWhile(Objects::nonNull);
      files =
          writeTable(
              directory.resolve("copy"),
              scan.schema(),
              Map.of(),
              List.of(),
              pages::iterator,
              new MemoryBudget(1L << 30));
    }

    assertThat(readRows(createParquetScan(scan.schema(), Map.of(), convertFiles(files), null)))
        .isEqualTo(readRows(scan));
  }

  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "3, false", "1, true", "2, true", "4, true"})
  void readsAcrossDataPagesOfEveryKind(int seed, boolean hasLargePages) {
    List<Field> schema = TypeParser.parseSchema("text STRING, label STRING");
    Random random = new Random(seed);
    List<Page> pages = new ArrayList<>();
    List<List<Object>> expectedRows = new ArrayList<>();
    // The text has a dictionary at first, and whole data pages of it are NULL.
    for (int part = 0; part < 12; part++) {
      int nullPercent = new int[] {0, 0, 10, 100}[random.nextInt(4)];
      int distinctCount = part < 3 ? 50 : Integer.MAX_VALUE;
      List<List<Object>> rows = new ArrayList<>();
      for (int row = random.nextInt(nullPercent == 100 ? 40_000 : 9000); row >= 0; row--) {
        boolean isNull = random.nextInt(100) < nullPercent;
        int value = random.nextInt(distinctCount);
        rows.add(
            createRow(
                isNull ? null : value + "x".repeat(value % 900), isNull ? null : "l" + value % 7));
      }
      pages.add(createPage(schema, rows));
      expectedRows.addAll(rows);
    }
    TableScan scan =
        createParquetScan(
            schema, Map.of(), convertFiles(writeTable(directory, schema, pages)), null);
    List<List<Object>> rows = new ArrayList<>();
    int maxRowCount = 0;

    try (TaskInput input = FileScans.open(STORE, scan, 3, new TaskRange(0, 3))) {
      input.setTransientColumns(Set.of(0, 1));
      if (hasLargePages) {
        input.enlargePages();
      }
      for (int task = 0; task < 3; task++) {
        for (Page page = input.readPage(task); page != null; page = input.readPage(task)) {
          rows.addAll(convertPage(page, schema));
          maxRowCount = Math.max(maxRowCount, page.rowCount());
        }
      }
    }

    assertThat(rows).isEqualTo(expectedRows);
    assertThat(maxRowCount)
        .isGreaterThan(hasLargePages ? Page.TRANSIENT_ROW_COUNT : Page.TARGET_ROW_COUNT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"COMPRESSION snappy", "COMPRESSION zstd, PARQUET_VERSION v2"})
  void writerDividesEnlargedAndPermutedPage(String options) {
    TableScan scan =
        planScan(
            writeWithDuckDb(
                directory.resolve("input.parquet"),
                "SELECT wide, id, narrow, repeated, label FROM (%s)".formatted(QUERY),
                options));
    List<List<Object>> expectedRows = readRows(scan).reversed();
    List<DataFile> files;
    try (TaskInput input = FileScans.open(STORE, scan, 1, new TaskRange(0, 1))) {
      input.setTransientColumns(Set.copyOf(scan.columns()));
      input.enlargePages();
      Page page = Objects.requireNonNull(input.readPage(0));
      assertThat(page.rowCount()).isEqualTo(expectedRows.size());
      int[] rows = new int[page.rowCount()];
      Arrays.setAll(rows, row -> rows.length - 1 - row);
      files =
          writeTable(
              directory.resolve("copy"),
              scan.schema(),
              List.of(ColumnViews.selectRowsLazily(page, rows, rows.length)));
    }

    assertThat(readRows(createParquetScan(scan.schema(), Map.of(), convertFiles(files), null)))
        .isEqualTo(expectedRows);
  }

  private TableScan createScan(String options) {
    return planScan(
        writeWithDuckDb(
            directory.resolve("input.parquet"),
            QUERY,
            options + ", ROW_GROUP_SIZE 10240, DICTIONARY_SIZE_LIMIT 10"));
  }
}
