package io.lineal.format;

import static io.lineal.format.TestFiles.*;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.column.Column;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.expression.Expression;
import io.lineal.core.file.DataFile;
import io.lineal.core.task.ExecutionId;
import io.lineal.core.task.MemoryBudget;
import io.lineal.core.task.TaskInput;
import io.lineal.core.text.TypeParser;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.format.pruning.LiteralOrder;
import io.lineal.storage.Uris;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataFileWriterTest {
  @TempDir Path directory;

  @Test
  void writesNoFileWithoutRows() {
    List<Field> schema = TypeParser.parseSchema("id INT");

    assertThat(writeTable(directory, schema, List.of(createPage(schema, List.of())))).isEmpty();
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void reportsChecksumFieldIdsAndMetrics() throws IOException {
    List<Field> schema =
        TypeParser.parseSchema("n DECIMAL(20,1), x DOUBLE, s STRING, a ARRAY<INT>");
    String longText = "z".repeat(63) + "é";
    Page page =
        createPage(
            schema,
            List.of(
                createRow(new BigDecimal("-1.5"), Double.NaN, "a", null),
                createRow(null, 0.0, longText, List.of(1)),
                createRow(BigDecimal.TEN, 2.0, null, List.of())));

    DataFile file =
        writeTable(
                directory,
                schema,
                Map.of("n", 1, "x", 2, "s", 3, "a", 4, "a.element", 5),
                List.of(),
                List.of(page),
                new MemoryBudget(1 << 20))
            .getFirst();

    Path path = Uris.convertToPath(file.uri());
    CRC32C checksum = new CRC32C();
    checksum.update(Files.readAllBytes(path));
    assertThat(file.checksum()).isEqualTo((int) checksum.getValue());
    assertThat(path).hasSize(file.size());
    assertThat(path.getFileName().toString())
        .matches("1-2-\\p{XDigit}{16}-0-t\\p{XDigit}+-c\\p{XDigit}{8}\\.parquet");
    assertThat(file.metrics())
        .map(
            metrics ->
                createRow(
                    metrics.nullCount(),
                    metrics.nanCount(),
                    getValue(metrics.lowerBound()),
                    getValue(metrics.upperBound())))
        .containsExactly(
            createRow(1L, 0L, new BigDecimal("-1.5"), new BigDecimal("10.0")),
            createRow(0L, 1L, 0.0, 2.0),
            createRow(1L, 0L, "a", "z".repeat(15) + "{"),
            createRow(1L, 0L, null, null));
    assertThat(
            runDuckDb(
                "SELECT field_id FROM parquet_schema('%s') WHERE field_id IS NOT NULL"
                    .formatted(path)))
        .containsExactly("1", "2", "3", "4", "5");
    assertThat(
            runDuckDb(
                "SELECT stats_min_value || ' ' || stats_max_value FROM parquet_metadata('%s')"
                    .formatted(path)))
        .containsExactly("-1.5 10.0", null, "a " + "z".repeat(62) + "{", "1 1");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void writesBoundsThatContainEveryValue(long seed) {
    List<Field> schema =
        RandomColumns.SCHEMA.stream().filter(field -> field.type().children().isEmpty()).toList();
    List<Page> pages = new RandomColumns(seed).generatePages(schema, 20, 2500);

    DataFile file = writeTable(directory, schema, pages).getFirst();

    for (DataFile.ColumnMetrics metrics : file.metrics()) {
      DataType type = schema.get(metrics.column()).type();
      List<Expression.Literal> values =
          pages.stream()
              .flatMap(
                  page ->
                      IntStream.range(0, page.rowCount())
                          .mapToObj(
                              row ->
                                  JavaValues.getValue(type, page.getColumn(metrics.column()), row)))
              .filter(value -> value != null && !value.equals(Double.NaN))
              .map(value -> JavaValues.createLiteral(type, value))
              .toList();
      assertThat(values.size() + metrics.nullCount() + metrics.nanCount())
          .isEqualTo(file.rowCount());
      assertThat(
              values.stream()
                  .allMatch(
                      value ->
                          LiteralOrder.compareValues(metrics.lowerBound(), value) <= 0
                              && LiteralOrder.compareValues(value, metrics.upperBound()) <= 0))
          .as(type.toString())
          .isTrue();
    }
  }

  @Test
  void choosesEncodingsFromTheData() {
    List<Field> schema =
        TypeParser.parseSchema(
            "random BIGINT, sequence BIGINT, key BIGINT, label STRING, text STRING");
    Random random = new Random(1);
    long[] keys = random.longs(100).toArray();
    Page page =
        createPage(
            schema,
            IntStream.range(0, 20_000)
                .mapToObj(
                    i ->
                        createRow(
                            random.nextLong(),
                            i,
                            keys[random.nextInt(100)],
                            "label" + i % 5,
                            "text" + i))
                .toList());

    Path path = Uris.convertToPath(writeTable(directory, schema, List.of(page)).getFirst().uri());

    assertThat(runDuckDb("SELECT encodings FROM parquet_metadata('%s')".formatted(path)))
        .containsExactly(
            "PLAIN, RLE",
            "PLAIN, RLE",
            "PLAIN, RLE, RLE_DICTIONARY",
            "PLAIN, RLE, RLE_DICTIONARY",
            "PLAIN, RLE");
  }

  @Test
  void omitsADictionaryThatSavedNothingInThePreviousRowGroup() {
    Random random = new Random(1);
    List<Page> pages = new ArrayList<>();
    for (int page = 0; page < 70; page++) {
      long[] ids = random.longs(16_384).map(id -> random.nextInt(6) == 0 ? id % 100 : id).toArray();
      pages.add(new Page(ids.length, new Column[] {new LongColumn(ids.length, ids, null)}));
    }

    DataFile file = writeTable(directory, TypeParser.parseSchema("id BIGINT"), pages).getFirst();

    assertThat(
            runDuckDb(
                "SELECT encodings FROM parquet_metadata('%s')"
                    .formatted(Uris.convertToPath(file.uri()))))
        .containsExactly("PLAIN, RLE, RLE_DICTIONARY", "PLAIN, RLE");
  }

  @Test
  void writesEachPartitionToItsOwnFiles() {
    List<Field> schema = TypeParser.parseSchema("id INT, region STRING, shard INT");
    List<List<Object>> rows =
        LongStream.range(0, 1000)
            .mapToObj(
                i ->
                    createRow(
                        i,
                        createRow("eu", "", null).get((int) i % 3),
                        i % 5 == 0 ? null : Long.valueOf(0)))
            .toList();

    List<DataFile> files =
        writeTable(
            directory,
            schema,
            Map.of(),
            List.of(2, 1),
            List.of(
                createPage(schema, rows.subList(0, 1)), createPage(schema, rows.subList(1, 1000))),
            new MemoryBudget(1 << 20));

    assertThat(files).hasSize(6);
    for (DataFile file : files) {
      List<Object> partition = file.partitionValues().stream().map(JavaValues::getValue).toList();
      assertThat(readRows(createParquetScan(schema, Map.of(), convertFiles(List.of(file)), null)))
          .isEqualTo(
              rows.stream()
                  .filter(row -> createRow(row.get(2), row.get(1)).equals(partition))
                  .toList());
    }
  }

  @Test
  void writesOneFilePerPartitionOfSortedInputBeyondItsBudget() {
    List<Field> schema = TypeParser.parseSchema("day INT, value BIGINT");
    Random random = new Random(1);
    List<Page> pages = new ArrayList<>();
    for (int day = 0; day < 40; day++) {
      Column key = new ConstantColumn(4096, JavaValues.createColumn(DataType.INT, List.of(day)));
      for (int i = 0; i < (day < 39 ? 10 : 100); i++) {
        pages.add(
            new Page(
                4096,
                new Column[] {key, new LongColumn(4096, random.longs(4096).toArray(), null)}));
      }
    }

    assertThat(
            writeTable(directory, schema, Map.of(), List.of(0), pages, new MemoryBudget(1 << 20)))
        .hasSize(40);
  }

  @Test
  void rollsFilesInRowOrderWithinItsMemoryLimit() {
    List<Field> schema = TypeParser.parseSchema("id INT, content BINARY");
    Random random = new Random(1);
    List<List<Object>> rows =
        LongStream.range(0, 200)
            .mapToObj(
                i -> {
                  byte[] content = new byte[200_000];
                  random.nextBytes(content);
                  return createRow(i, content);
                })
            .toList();
    Page page = createPage(schema, rows);
    MemoryBudget budget = new MemoryBudget(1 << 20);

    List<DataFile> files =
        writeTable(directory, schema, Map.of(), List.of(), List.of(page), budget);

    assertThat(files).hasSizeGreaterThan(2).allMatch(file -> file.size() < 21 << 20);
    assertThat(budget.getReservedBytes()).isZero();
    assertThat(readRows(createParquetScan(schema, Map.of(), convertFiles(files), null), 5, 1))
        .isEqualTo(convertPage(page, schema));
  }

  @Test
  void readsResultsWithDuplicateNamesAndTypesThatTablesLack() {
    List<Field> fields =
        Stream.of(
                DataType.NULL,
                DataType.INTERVAL_DAY_TIME,
                DataType.INTERVAL_YEAR_MONTH,
                DataType.createArray(DataType.NULL),
                TypeParser.parseType("STRUCT<a: INT, a: STRING>"))
            .map(type -> new Field("x", type))
            .toList();
    List<List<Object>> rows =
        List.of(
            createRow(null, -5L, 14L, createRow(null, null), createRow(1L, "b")),
            createRow(null, null, null, null, null));
    DataFileWriter writer =
        DataFileWriter.createForResult(
            STORE,
            fields,
            Uris.normalizeUri(directory.toString()),
            new ExecutionId(1, 1),
            new MemoryBudget(1 << 20));
    writer.addPage(createPage(fields, rows), null);

    try (TaskInput input = ResultFiles.open(STORE, fields, writer.finish())) {
      assertThat(readTask(input, 0, fields)).isEqualTo(rows);
    }
  }

  @Test
  void refusesATypeThatTheReaderWouldRefuse() {
    DataType type =
        Stream.iterate(DataType.INT, DataType::createArray).skip(100).findFirst().orElseThrow();

    TestFiles.assertFailure(
        () -> TestFiles.writeTable(directory, List.of(new Field("c", type)), List.of()),
        ErrorCode.SQL_UNSUPPORTED,
        "more than 200 levels");
  }

  private static Object getValue(Expression.Literal literal) {
    return literal == null ? null : JavaValues.getValue(literal);
  }

  static Page createPage(List<Field> schema, List<List<Object>> rows) {
    return new Page(
        rows.size(),
        IntStream.range(0, schema.size())
            .mapToObj(
                i ->
                    JavaValues.createColumn(
                        schema.get(i).type(), rows.stream().map(row -> row.get(i)).toList()))
            .toArray(Column[]::new));
  }
}
