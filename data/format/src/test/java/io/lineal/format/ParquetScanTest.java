package io.lineal.format;

import static io.lineal.format.TestFiles.*;
import static io.lineal.format.TestFiles.STORE;
import static io.lineal.format.TestFiles.assertFailure;
import static io.lineal.format.TestFiles.createParquetScan;
import static io.lineal.format.TestFiles.createRow;
import static io.lineal.format.TestFiles.pinFile;
import static io.lineal.format.TestFiles.runDuckDb;
import static io.lineal.format.TestFiles.selectColumns;
import static io.lineal.format.TestFiles.writeTable;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.column.Column;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.expression.Expression;
import io.lineal.core.file.DataFile;
import io.lineal.core.file.FileFormat;
import io.lineal.core.file.InputFile;
import io.lineal.core.table.Catalog;
import io.lineal.core.table.TableScan;
import io.lineal.core.task.TaskInput;
import io.lineal.core.task.TaskRange;
import io.lineal.core.text.TypeParser;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ParquetScanTest {
  private static final List<Field> ID_SCHEMA = TypeParser.parseSchema("id BIGINT");

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 7, 100, 60_000})
  void assignsEachRowToOneTaskInAnyBatch(int taskCount) {
    TableScan scan =
        planScan(
            writeIds("a", 0, 30_000),
            writeIds("b", 0, 0),
            writeIds("c", 30_000, 30_001),
            writeIds("d", 30_001, 50_000));

    List<List<List<Object>>> tasks = readTasks(scan, taskCount, taskCount);

    assertThat(tasks.stream().flatMap(List::stream).toList())
        .isEqualTo(LongStream.range(0, 50_000).mapToObj(TestFiles::createRow).toList());
    assertThat(readTasks(scan, taskCount, taskCount / 100 + 1)).isEqualTo(tasks);
    assertThat(readRows(selectColumns(scan), taskCount, taskCount)).hasSize(50_000);
  }

  @Test
  void discardsUnreadRowsOfEarlierTasks() {
    TableScan scan = planScan(writeIds("a", 0, 100_000));
    List<List<List<Object>>> tasks = readTasks(scan, 90, 90);

    try (TaskInput input = FileScans.open(STORE, scan, 90, new TaskRange(0, 90))) {
      for (int task = 2; task < 90; task += 3) {
        input.readPage(task - 2);
        assertThat(readTask(input, task, ID_SCHEMA)).isEqualTo(tasks.get(task));
      }
    }
  }

  @Test
  void skipsRowGroupsThatThePredicateExcludes() {
    Expression predicate =
        new Expression.Call(
            "=",
            List.of(
                new Expression.ColumnReference(0, DataType.BIGINT),
                JavaValues.createLiteral(DataType.BIGINT, 9000)),
            DataType.BOOLEAN,
            null);
    TableScan scan =
        createParquetScan(
            ID_SCHEMA, Map.of(), List.of(pinFile(writeIds("a", 0, 30_000))), predicate);

    assertThat(readRows(scan, 50, 7))
        .isEqualTo(LongStream.range(8192, 12_288).mapToObj(TestFiles::createRow).toList());
  }

  @Test
  void mergesAndWidensSchemasOfFiles() {
    Path first =
        writeWithDuckDb(
            directory.resolve("a.parquet"),
            "SELECT 1::SMALLINT n, -1.5::DECIMAL(4,1) d, 0.5::FLOAT f, {'x': 1} s, DATE '2024-01-31' t",
            "FORMAT parquet");
    Path second =
        writeWithDuckDb(
            directory.resolve("b.parquet"),
            "SELECT 'new' extra, 2::BIGINT N, 2.125::DECIMAL(30,3) d, 3 f, {'y': 'b'} s, TIMESTAMP '2024-02-01 10:00:00' t",
            "FORMAT parquet");

    TableScan scan = planScan(first, second);

    assertThat(scan.schema())
        .isEqualTo(
            TypeParser.parseSchema(
                "n BIGINT, d DECIMAL(30,3), f DOUBLE, s STRUCT<x: INT, y: STRING>, t TIMESTAMP_NTZ, extra STRING"));
    assertThat(readRows(scan))
        .containsExactly(
            createRow(
                1L,
                new BigDecimal("-1.500"),
                0.5,
                createRow(1L, null),
                LocalDateTime.of(2024, 1, 31, 0, 0),
                null),
            createRow(
                2L,
                new BigDecimal("2.125"),
                3.0,
                createRow(null, "b"),
                LocalDateTime.of(2024, 2, 1, 10, 0),
                "new"));
  }

  @Test
  void estimatesSizeAndBoundsFromASample() {
    List<InputFile> files =
        IntStream.range(0, 5)
            .mapToObj(i -> pinFile(writeIds("f" + i, i * 50_000, (i + 1) * 50_000)))
            .toList();

    FileSample sample =
        FileSample.read(
            STORE, FileFormat.PARQUET, Map.of("sample_files", "2"), files, ZoneOffset.UTC);

    Catalog.ColumnStatistics statistics = sample.statistics().getFirst();
    assertThat(sample.rowCount()).isBetween(240_000L, 260_000L);
    assertThat(statistics.uncompressedBytes()).isBetween(1_900_000L, 2_100_000L);
    assertThat(List.of(statistics.minimum().value(), statistics.maximum().value()))
        .containsExactly("0", "249999");
  }

  @Test
  void refusesConflictingTypes() {
    Path first = writeIds("a", 0, 1);
    Path second =
        writeWithDuckDb(directory.resolve("b.parquet"), "SELECT 'x' id", "FORMAT parquet");

    assertFailure(
        () -> planScan(first, second), ErrorCode.CORRUPT_INPUT, "'id'", "a.parquet", "b.parquet");
    assertFailure(
        () -> readRows(planScan(Map.of("sample_files", "1"), first, second)),
        ErrorCode.CORRUPT_INPUT,
        "b.parquet",
        "STRING",
        "BIGINT");
  }

  @Test
  void matchesColumnsByFieldIdAndAddsPartitionValues() {
    Path path =
        writeWithDuckDb(
            directory.resolve("a.parquet"),
            "SELECT 1 a, 2 b, {'x': 3} s",
            "FIELD_IDS {a: 1, b: 2, s: {__duckdb_field_id: 3, x: 4}}");
    InputFile file =
        new InputFile(
            pinFile(path).uri(),
            pinFile(path).size(),
            null,
            Map.of("region", JavaValues.createLiteral(DataType.STRING, "eu")));
    List<Field> schema = TypeParser.parseSchema("a INT, region STRING, b INT, t STRUCT<y: INT>");

    TableScan scan =
        createParquetScan(
            schema, Map.of("a", 2, "region", 6, "b", 5, "t", 3, "t.y", 4), List.of(file), null);

    assertThat(readRows(scan)).containsExactly(createRow(2L, "eu", null, List.of(3L)));
  }

  @Test
  void readsTypesThatTheEngineLacks() {
    Path file =
        writeWithDuckDb(
            directory.resolve("a.parquet"),
            """
        SELECT 255::UTINYINT a, 4294967295::UINTEGER b, 18446744073709551615::UBIGINT c, MAP {'k': 1} d,
          '123e4567-e89b-12d3-a456-426614174000'::UUID e, TIME '00:00:01' f, '1969-12-31 23:59:59.999999'::TIMESTAMP_NS g""",
            "FORMAT parquet");

    assertThat(readRows(planScan(file)))
        .containsExactly(
            createRow(
                255L,
                4294967295L,
                new BigDecimal("18446744073709551615"),
                List.of(List.of("k", 1L)),
                "123e4567-e89b-12d3-a456-426614174000",
                1_000_000L,
                LocalDateTime.of(1969, 12, 31, 23, 59, 59, 999_999_000)));
  }

  @Test
  void failsIfAFileChangesAfterItIsPinned() {
    TableScan scan = planScan(writeIds("a", 0, 100));
    writeIds("a", 0, 5000);

    assertFailure(() -> readRows(scan), ErrorCode.INPUT_CHANGED, "a.parquet");
  }

  @Test
  void reusesALargeFooterOnlyForItsVersion() {
    Path path =
        writeWithDuckDb(
            directory.resolve("a.parquet"),
            "SELECT range AS id FROM range(2000000)",
            "ROW_GROUP_SIZE 2048");
    TableScan scan = createParquetScan(ID_SCHEMA, Map.of(), List.of(pinFile(path)), null);
    RecordingStore store = new RecordingStore();
    readLastColumn(store, scan, 500, 0);
    store.getReadLengths().clear();

    assertThat(readLastColumn(store, scan, 500, 499)).endsWith(1_999_999);
    assertThat(store.getReadLengths()).allMatch(length -> length < 20_000);
    assertThat(readLastColumn(store, planScan(writeIds("a", 7, 9)), 1, 0)).containsExactly(7, 8);
  }

  @Test
  void refusesTruncatedAndEmptyFiles() throws IOException {
    Path valid = writeIds("a", 0, 100);
    byte[] content = Files.readAllBytes(valid);

    assertFailure(
        () ->
            planScan(
                writeBytes(
                    directory.resolve("b.parquet"), Arrays.copyOf(content, content.length - 1))),
        ErrorCode.CORRUPT_INPUT,
        "b.parquet",
        "truncated");
    Path empty = writeBytes(directory.resolve("c.parquet"), new byte[0]);
    assertFailure(
        () -> planScan(empty, valid), ErrorCode.CORRUPT_INPUT, "c.parquet", "skip_empty_files");
    assertThat(readRows(planScan(Map.of("skip_empty_files", "true"), empty, valid))).hasSize(100);
  }

  @Test
  void detectsEveryBitFlipInPageContent() throws IOException {
    Random random = new Random(1);
    DataFile file =
        writeTable(directory, ID_SCHEMA, List.of(createPage(random.longs(1000).toArray())))
            .getFirst();
    Path path = Uris.convertToPath(file.uri());
    byte[] content = Files.readAllBytes(path);

    for (int i = 0; i < 50; i++) {
      byte[] damaged = content.clone();
      damaged[50 + random.nextInt(7900)] ^= (byte) (1 << random.nextInt(8));
      writeBytes(path, damaged);
      assertFailure(() -> readRows(planScan(path)), ErrorCode.CORRUPT_INPUT, file.uri(), "CRC");
    }
  }

  @Test
  void reportsAnyDamageThatItNoticesAsCorruptInput() throws IOException {
    String query =
        "SELECT range a, [range::TEXT, NULL] b, {'c': (range % 3)::TEXT, 'd': range / 2} s FROM range(60)";
    Path path =
        writeWithDuckDb(
            directory.resolve("a.parquet"), query, "COMPRESSION uncompressed, PARQUET_VERSION v2");
    byte[] content = Files.readAllBytes(path);
    List<Field> schema = planScan(path).schema();
    Random random = new Random(1);
    Set<ErrorCode> codes = new HashSet<>();

    for (int i = 0; i < Integer.getInteger("fuzz", 1500); i++) {
      byte[] damaged = content.clone();
      damaged[random.nextInt(damaged.length)] = (byte) random.nextInt();
      try {
        readRows(
            createParquetScan(schema, Map.of(), List.of(pinFile(writeBytes(path, damaged))), null));
      } catch (LinealException e) {
        codes.add(e.getCode());
      }
    }

    assertThat(codes).containsExactly(ErrorCode.CORRUPT_INPUT);
  }

  @Test
  void readsLargeRowGroupThroughWindowsAndOnlyTheNeededPages() {
    List<Field> schema = TypeParser.parseSchema("a BIGINT, b BIGINT, c BIGINT, d BIGINT, e BIGINT");
    long[] values = new Random(1).longs(1 << 20).toArray();
    Column[] columns =
        Collections.nCopies(5, new LongColumn(values.length, values, null)).toArray(Column[]::new);
    TableScan scan =
        createParquetScan(
            schema,
            Map.of(),
            convertFiles(writeTable(directory, schema, List.of(new Page(values.length, columns)))),
            null);

    RecordingStore whole = new RecordingStore();
    assertThat(readLastColumn(whole, scan, 1, 0)).isEqualTo(values);
    assertThat(Collections.max(whole.getReadLengths())).isLessThan(8 << 20);

    RecordingStore part = new RecordingStore();
    assertThat(readLastColumn(part, scan, 32, 31))
        .endsWith(values[values.length - 1])
        .hasSizeBetween(32_000, 33_000);
    assertThat(part.getReadLengths().stream().mapToInt(length -> length).sum()).isLessThan(3 << 20);
  }

  private static long[] readLastColumn(Store store, TableScan scan, int taskCount, int task) {
    LongStream.Builder values = LongStream.builder();
    try (TaskInput input = FileScans.open(store, scan, taskCount, new TaskRange(task, task + 1))) {
      for (Page page = input.readPage(task); page != null; page = input.readPage(task)) {
        Arrays.stream(
                ((LongColumn) page.getColumn(scan.columns().getLast())).values(),
                0,
                page.rowCount())
            .forEach(values);
      }
    }
    return values.build().toArray();
  }

  private static Page createPage(long[] values) {
    return new Page(values.length, new Column[] {new LongColumn(values.length, values, null)});
  }

  private Path writeIds(String name, int start, int end) {
    return writeWithDuckDb(
        directory.resolve(name + ".parquet"),
        "SELECT range AS id FROM range(%d, %d)".formatted(start, end),
        "ROW_GROUP_SIZE 4096");
  }

  @Test
  void failsOnAFieldOutsideTheSampleThatTheResultWouldLack() {
    Path sampled =
        writeWithDuckDb(
            directory.resolve("a.parquet"), "SELECT 1 id, {'x': 1} s", "FORMAT parquet");
    Map<String, String> queriesByField =
        Map.of("'extra'", "SELECT 2 id, 3 extra", "'s.y'", "SELECT 2 id, {'y': 3} s");
    queriesByField.forEach(
        (field, query) -> {
          Path other =
              writeWithDuckDb(
                  directory.resolve(query.length() + ".parquet"), query, "FORMAT parquet");
          TableScan scan =
              createParquetScan(
                  planScan(sampled).schema(), Map.of(), List.of(pinFile(other)), null);

          assertFailure(() -> readRows(scan), ErrorCode.CORRUPT_INPUT, field, "sample_files=all");
          assertThat(readRows(selectColumns(scan, 0))).containsExactly(createRow(2L));
          if (field.contains(".")) {
            assertFailure(() -> readRows(selectColumns(scan, 1)), ErrorCode.CORRUPT_INPUT, field);
          }
        });
  }

  @Test
  void readsAndWritesMaps() {
    String query = "SELECT * FROM (VALUES (MAP {'a': [1], 'b': NULL}), (NULL), (MAP {})) t(m)";
    TableScan scan =
        planScan(writeWithDuckDb(directory.resolve("t.parquet"), query, "FORMAT parquet"));
    List<DataFile> copy;
    try (TaskInput input = FileScans.open(STORE, scan, 1, new TaskRange(0, 1))) {
      copy = writeTable(directory.resolve("copy"), scan.schema(), List.of(input.readPage(0)));
      assertThat(input.getRetainedBytes()).isPositive();
    }

    assertThat(scan.schema().getFirst().type()).hasToString("MAP<STRING, ARRAY<INT>>");
    assertThat(
            runDuckDb(
                "SELECT m::VARCHAR FROM '%s'".formatted(Uris.convertToPath(copy.getFirst().uri()))))
        .containsExactly("{a=[1], b=NULL}", null, "{}");
  }
}
