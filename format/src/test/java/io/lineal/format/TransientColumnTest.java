package io.lineal.format;

import static io.lineal.format.TestFiles.STORE;
import static io.lineal.format.TestFiles.convertFiles;
import static io.lineal.format.TestFiles.convertPage;
import static io.lineal.format.TestFiles.createParquetScan;
import static io.lineal.format.TestFiles.planScan;
import static io.lineal.format.TestFiles.readRows;
import static io.lineal.format.TestFiles.selectColumns;
import static io.lineal.format.TestFiles.writeTable;
import static io.lineal.format.TestFiles.writeWithDuckDb;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.column.Page;
import io.lineal.core.table.DataFile;
import io.lineal.core.table.TableScan;
import io.lineal.core.task.MemoryBudget;
import io.lineal.core.task.TaskInput;
import io.lineal.core.task.TaskRange;
import io.lineal.core.type.Field;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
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

  private TableScan createScan(String options) {
    return planScan(
        writeWithDuckDb(
            directory.resolve("input.parquet"),
            QUERY,
            options + ", ROW_GROUP_SIZE 10240, DICTIONARY_SIZE_LIMIT 10"));
  }
}
