package io.lineal.format;

import static io.lineal.format.TestFiles.assertFailure;
import static io.lineal.format.TestFiles.createRow;
import static io.lineal.format.TestFiles.planScan;
import static io.lineal.format.TestFiles.readRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.table.TableScan;
import io.lineal.core.text.TypeParser;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.avro.Schema;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileConstants;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.DecoderFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AvroReaderTest {
  private static final String ID_FIELD = "{'name':'id','type':'long'}";

  @TempDir Path directory;

  @Test
  void typesAreThoseOfSpark() throws IOException {
    String fields =
        """
        {'name':'b','type':'boolean'}, {'name':'f','type':'float'}, {'name':'s','type':['null','string']},
        {'name':'e','type':{'type':'enum','name':'E','symbols':['A','B']}},
        {'name':'d','type':{'type':'int','logicalType':'date'}},
        {'name':'t','type':{'type':'long','logicalType':'timestamp-millis'}},
        {'name':'m','type':{'type':'bytes','logicalType':'decimal','precision':5,'scale':2}},
        {'name':'x','type':{'type':'fixed','name':'X','size':1,'logicalType':'decimal','precision':2,'scale':0}},
        {'name':'a','type':{'type':'array','items':['int','long']}},
        {'name':'p','type':{'type':'map','values':'double'}},
        {'name':'u','type':['null','int','string']}""";
    String record =
        "{'b':true,'f':1.5,'s':{'string':'\u00E9'},'e':'B','d':1,'t':1500,'m':'\u00FF','x':'A',"
            + "'a':[{'int':1},{'long':2}],'p':{'k':2.5},'u':{'string':'z'}}";

    TableScan scan = planScan(writeFile("a.avro", "null", fields, List.of(record)));

    assertThat(scan.schema())
        .isEqualTo(
            TypeParser.parseSchema(
                "b BOOLEAN, f FLOAT, s STRING, e STRING, d DATE, t TIMESTAMP, m DECIMAL(5,2), x DECIMAL(2,0), a ARRAY<BIGINT>, p MAP<STRING,DOUBLE>, u STRUCT<member0: INT, member1: STRING>"));
    assertThat(readRows(scan))
        .hasToString(
            "[[true, 1.5, \u00E9, B, 1970-01-02, 1970-01-01T00:00:01.500Z, -0.01, 65, [1, 2], [[k, 2.5]], [null, z]]]");
    assertThat(readRows(TestFiles.selectColumns(scan, 10, 3))).hasToString("[[[null, z], B]]");
  }

  @ParameterizedTest
  @CsvSource({"null, 1", "null, 3000", "deflate, 7", "zstandard, 40", "bzip2, 3"})
  void eachRecordBelongsToOneTask(String codec, int taskCount) throws IOException {
    TableScan scan = planScan(writeIds("a.avro", codec, 700));

    for (int batchSize : List.of(1, 4)) {
      assertThat(readRows(scan, taskCount, batchSize))
          .isEqualTo(LongStream.range(0, 700).mapToObj(id -> createRow(id)).toList());
    }
  }

  @Test
  void intervalsOfSparkKeepTheirTypes() throws IOException {
    String fields =
        """
        {'name':'m','type':{'type':'int','spark.sql.catalyst.type':'interval year to month'}},
        {'name':'d','type':{'type':'long','spark.sql.catalyst.type':'interval day to second'}}""";

    TableScan scan = planScan(writeFile("a.avro", "null", fields, List.of("{'m':14,'d':1500000}")));

    assertThat(scan.schema())
        .extracting(Field::type)
        .containsExactly(DataType.INTERVAL_YEAR_MONTH, DataType.INTERVAL_DAY_TIME);
    assertThat(readRows(scan)).hasToString("[[14, 1500000]]");
  }

  @Test
  void filesMayWidenAndAddColumns() throws IOException {
    Path older = writeFile("a.avro", "null", "{'name':'ID','type':'int'}", List.of("{'ID':1}"));
    Path newer =
        writeFile(
            "b.avro",
            "null",
            ID_FIELD + ",{'name':'s','type':'string'}",
            List.of("{'id':2,'s':'x'}"));

    assertThat(readRows(planScan(older, newer)))
        .containsExactly(createRow(1L, null), createRow(2L, "x"));
    assertFailure(
        () -> readRows(planScan(Map.of("schema", "id INT"), newer)),
        ErrorCode.CORRUPT_INPUT,
        "'id'",
        "does not fit");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 15, 16, 17, 30})
  void truncatedFileIsAnError(int missingByteCount) throws IOException {
    Path file = writeIds("a.avro", "null", 60_000);
    byte[] bytes = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(bytes, bytes.length - missingByteCount));
    TableScan scan = planScan(file);

    assertFailure(() -> readRows(scan, 5, 2), ErrorCode.CORRUPT_INPUT, "a.avro");
  }

  @Test
  void unionMembersMatchByName() throws IOException {
    String record = "{'type':'record','name':'%s','fields':[{'name':'n','type':'int'}]}";
    String union =
        "{'name':'u','type':['null',"
            + record.formatted("Purchase")
            + ",%s"
            + record.formatted("Refund")
            + "]}";
    Path older =
        writeFile("a.avro", "null", union.formatted(""), List.of("{'u':{'Refund':{'n':1}}}"));
    Path newer =
        writeFile(
            "b.avro",
            "null",
            union.formatted(record.formatted("Chargeback") + ","),
            List.of("{'u':{'Refund':{'n':2}}}", "{'u':{'Chargeback':{'n':3}}}"));

    assertThat(readRows(planScan(older, newer)))
        .hasToString("[[[null, [1], null]], [[null, [2], null]], [[null, null, [3]]]]");
    assertFailure(
        () ->
            readRows(planScan(Map.of("schema", "u STRUCT<member1: STRUCT<n: INT>>"), older, newer)),
        ErrorCode.CORRUPT_INPUT,
        "another index");
  }

  @Test
  void integersOfDifferentUnitsAreNotMerged() throws IOException {
    String field = "{'name':'v','type':{'type':'%s','logicalType':'%s'}}";
    Path millis =
        writeFile("a.avro", "null", field.formatted("int", "time-millis"), List.of("{'v':1500}"));
    Path micros =
        writeFile(
            "b.avro", "null", field.formatted("long", "time-micros"), List.of("{'v':1500000}"));
    Path nanos =
        writeFile("c.avro", "null", field.formatted("long", "timestamp-nanos"), List.of("{'v':1}"));
    Path plain = writeFile("d.avro", "null", "{'name':'v','type':'long'}", List.of("{'v':7}"));

    assertThat(readRows(planScan(micros, plain))).hasToString("[[1500000], [7]]");
    assertFailure(() -> planScan(millis, micros), ErrorCode.CORRUPT_INPUT, "time-millis");
    assertFailure(
        () -> planScan(Map.of("schema", "v BIGINT"), micros, nanos),
        ErrorCode.CORRUPT_INPUT,
        "timestamp-nanos");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5, 200})
  void blockWithoutRecordsIsSkipped(int taskCount) throws IOException {
    Path file = writeIds("a.avro", "null", 0);
    appendBlock(file, 0, 0);
    appendBlock(file, 2, 2, 14);
    appendBlock(file, 0, 0);
    appendBlock(file, 0, 0);
    appendBlock(file, 2, 2, 16);
    appendBlock(file, 0, 0);

    assertThat(readRows(planScan(file), taskCount, 2)).hasToString("[[7], [8]]");
    appendBlock(file, 0, 2, 18);
    assertFailure(() -> readRows(planScan(file), taskCount, 2), ErrorCode.CORRUPT_INPUT, "a.avro");
  }

  @Test
  void unfinishedDeflateStreamIsReadOnlyIfItHasAllRecords() throws IOException {
    // Each block has 2 records in a stored deflate block of 2 bytes, which is not marked as final.
    Path complete = writeIds("a.avro", "deflate", 0);
    appendBlock(complete, 4, 14, 0, 2, 0, 0xFD, 0xFF, 14, 16);
    assertThat(readRows(planScan(complete), 1, 2)).hasToString("[[7], [8]]");

    Path truncated = writeIds("b.avro", "deflate", 0);
    appendBlock(truncated, 4, 12, 0, 2, 0, 0xFD, 0xFF, 14);
    assertFailure(() -> planScan(truncated), ErrorCode.CORRUPT_INPUT, "b.avro");
  }

  @Test
  void damagedLengthIsAnError() throws IOException {
    Path block = writeIds("a.avro", "null", 0);
    appendBlock(block, 2, 0xEE, 0xFF, 0xFF, 0xFF, 0x0F, 14);
    assertFailure(() -> planScan(block), ErrorCode.CORRUPT_INPUT, "2147483639", "bytes follow");

    Path value = writeFile("b.avro", "null", "{'name':'s','type':'string'}", List.of());
    appendBlock(value, 2, 4, 100, 'x');
    assertFailure(() -> planScan(value), ErrorCode.CORRUPT_INPUT, "length of 50");
  }

  @Test
  void lastBlockWithTooLowARecordCountIsAnError() throws IOException {
    Path file = writeIds("a.avro", "null", 0);
    appendBlock(file, 2, 4, 14, 16);

    assertFailure(() -> readRows(planScan(file)), ErrorCode.CORRUPT_INPUT, "more records");
  }

  /** {@code bytes} are the record count, the size and the records, in zigzag encoding. */
  private static void appendBlock(Path file, int... bytes) throws IOException {
    byte[] content = Files.readAllBytes(file);
    try (OutputStream output = Files.newOutputStream(file, StandardOpenOption.APPEND)) {
      for (int value : bytes) {
        output.write(value);
      }
      output.write(
          content, content.length - DataFileConstants.SYNC_SIZE, DataFileConstants.SYNC_SIZE);
    }
  }

  private Path writeIds(String name, String codec, int count) throws IOException {
    return writeFile(
        name, codec, ID_FIELD, IntStream.range(0, count).mapToObj("{'id':%d}"::formatted).toList());
  }

  private Path writeFile(String name, String codec, String fields, List<String> records)
      throws IOException {
    Schema schema =
        new Schema.Parser()
            .parse(
                "{'type':'record','name':'R','fields':[%s]}".formatted(fields).replace('\'', '"'));
    Path file = directory.resolve(name);
    var decoder =
        DecoderFactory.get().jsonDecoder(schema, String.join("", records).replace('\'', '"'));
    GenericDatumReader<Object> reader = new GenericDatumReader<>(schema);
    try (DataFileWriter<Object> writer = new DataFileWriter<>(new GenericDatumWriter<>(schema))) {
      writer
          .setCodec(CodecFactory.fromString(codec))
          .setSyncInterval(100)
          .create(schema, file.toFile());
      for (int i = 0; i < records.size(); i++) {
        writer.append(reader.read(null, decoder));
      }
    }
    return file;
  }
}
