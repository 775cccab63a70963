package io.lineal.testing.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.testing.process.LinealCommand;
import io.lineal.testsupport.KnownIssue;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Collections;
import java.util.Map;
import java.util.Properties;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.GenericRecordBuilder;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Inputs whose metadata, samples or buffers would exceed the heap if all were held at once. */
class LargeInputHeapTest {
  private static final LinealCommand COMMAND =
      new LinealCommand(Map.of("LINEAL_JAVA_OPTIONS", "-Xmx192m"));

  @TempDir Path directory;

  @Test
  void readsParquetFilesWithLargeFooters() throws IOException, SQLException {
    writeRepeatedRowGroup(directory.resolve("0.parquet"), 500, 200);
    linkFirstFile("parquet", 32);
    assertResult("SELECT sum(c3) FROM parquet.`%s`".formatted(directory), 32 * 200 * 3);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"text|%s", "json|{\"a\":\"%s\"}", "csv|1,%s"})
  void samplesFilesWithLongLines(String format, String pattern) throws IOException {
    Files.writeString(directory.resolve("0." + format), pattern.formatted("x".repeat(10 << 20)));
    linkFirstFile(format, 16);
    String options = format.equals("csv") ? "?header=false" : "";
    assertResult("SELECT count(*) FROM %s.`%s%s`".formatted(format, directory, options), 16);
  }

  @Test
  void readsALongAsciiLineInOneSlot() throws IOException {
    Files.writeString(directory.resolve("0.csv"), "1," + "x".repeat(25 << 20));
    assertThat(sumFieldLengths(1).getCheckedOutput().lines())
        .last()
        .isEqualTo(Long.toString(25 << 20));
  }

  @Test
  void readsALongNonAsciiLineInOneSlot() throws IOException {
    Files.writeString(directory.resolve("0.csv"), "1,x" + "xя".repeat(8 << 20));
    assertThat(sumFieldLengths(1).getCheckedOutput().lines())
        .last()
        .isEqualTo(Long.toString((16 << 20) + 1));
  }

  @KnownIssue(
      category = KnownIssue.Category.FAILURE,
      trigger =
          "A worker's slots read text lines or Avro blocks that fit in its heap only one at a time",
      effect = "The job can fail with `OUT_OF_MEMORY`. Give the worker more memory or fewer cores")
  @ExpectedToFail(
      value = "A refused reservation does not wait for other slots",
      withExceptions = AssertionError.class)
  @Test
  void slotsWaitForEachOthersLongLines() throws IOException {
    Files.writeString(directory.resolve("0.csv"), "1," + "x".repeat(20 << 20));
    linkFirstFile("csv", 32);

    LinealCommand.Result result = sumFieldLengths(8);

    assertThat(result.exitCode()).as(result.errorOutput()).isZero();
    assertThat(result.getCheckedOutput().lines()).last().isEqualTo(Long.toString(32L * (20 << 20)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"null", "deflate"})
  void samplesAvroFilesWithLargeBlocks(String codec) throws IOException {
    writeAvroBlock(codec, 12_000);
    linkFirstFile("avro", 16);
    assertResult("SELECT count(*) FROM avro.`%s`".formatted(directory), 16 * 12_000);
  }

  @Test
  void refusesAnAvroBlockThatExceedsTheHeap() throws IOException {
    writeAvroBlock("deflate", 200_000);
    assertRefusal("avro.`%s`".formatted(directory), "OUT_OF_MEMORY", "A block of");
  }

  @Test
  void infersTextForJsonObjectsWithIdsAsKeys() throws IOException {
    for (int file = 0; file < 8; file++) {
      String users = joinItems(30_000, ",", ("\"u" + file + "_%d\":{\"clicks\":1}")::formatted);
      Files.writeString(directory.resolve(file + ".json"), "{\"users\":{" + users + "}}\n");
    }
    assertResult(
        "SELECT count(*) FROM json.`%s` WHERE users LIKE '{\"u%%'".formatted(directory), 8);
  }

  @Test
  void refusesJsonWhoseSchemaExceedsTheHeap() throws IOException {
    String inner = joinItems(1000, ",", "\"k%d\":1"::formatted);
    String outer = joinItems(1000, ",", index -> "\"k%d\":{%s}".formatted(index, inner));
    Files.writeString(directory.resolve("0.json"), "{" + outer + "}\n");
    assertRefusal("json.`%s`".formatted(directory), "OUT_OF_MEMORY", "distinct keys");
  }

  @ParameterizedTest
  @ValueSource(ints = {100_001, 500_000})
  void refusesACsvRowWithTooManyFields(int fieldCount) throws IOException {
    Files.writeString(directory.resolve("0.csv"), joinItems(fieldCount, ",", Integer::toString));
    assertRefusal("csv.`%s`".formatted(directory), "TABLE_UNSUPPORTED", fieldCount + " fields");
  }

  @Test
  void readsAUnionOfManyShuffles() {
    String union =
        joinItems(
            150,
            " UNION ALL ",
            "SELECT xxhash64(id + %d) AS k, count(*) AS n FROM range(0, 40000, 1, 4) GROUP BY 1"
                ::formatted);
    assertResult("SELECT sum(n) FROM (%s)".formatted(union), 150 * 40_000);
  }

  private LinealCommand.Result sumFieldLengths(int coreCount) {
    String query = "SELECT sum(length(_c1)) FROM csv.`%s?header=false`".formatted(directory);
    return COMMAND.runCommand("query", query, "--worker-cores=" + coreCount, "--format=csv");
  }

  private static String joinItems(int count, String separator, IntFunction<String> items) {
    return IntStream.range(0, count).mapToObj(items).collect(Collectors.joining(separator));
  }

  private void linkFirstFile(String extension, int fileCount) throws IOException {
    for (int index = 1; index < fileCount; index++) {
      Files.createLink(
          directory.resolve(index + "." + extension), directory.resolve("0." + extension));
    }
  }

  /** Writes one block, of records with 1,000 bytes. */
  private void writeAvroBlock(String codec, int recordCount) throws IOException {
    Schema schema = SchemaBuilder.record("r").fields().requiredString("s").endRecord();
    GenericRecord record = new GenericRecordBuilder(schema).set("s", "x".repeat(998)).build();
    try (DataFileWriter<GenericRecord> writer = new DataFileWriter<>(new GenericDatumWriter<>())) {
      writer
          .setCodec(CodecFactory.fromString(codec))
          .setSyncInterval(1000 * recordCount)
          .create(schema, directory.resolve("0.avro").toFile());
      for (int i = 0; i < recordCount; i++) {
        writer.append(record);
      }
    }
  }

  /** Writes one row, in which column {@code cN} is N, and lists its row group repeatedly. */
  private static void writeRepeatedRowGroup(Path path, int columnCount, int rowGroupCount)
      throws IOException, SQLException {
    Properties properties = new Properties();
    properties.setProperty("autoinstall_known_extensions", "false");
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:", properties);
        Statement statement = connection.createStatement()) {
      statement.execute(
          "COPY (SELECT %s) TO '%s'"
              .formatted(joinItems(columnCount, ",", "%1$d::BIGINT AS c%1$d"::formatted), path));
    }
    byte[] bytes = Files.readAllBytes(path);
    ByteBuffer trailer =
        ByteBuffer.wrap(bytes).slice(bytes.length - 8, 8).order(ByteOrder.LITTLE_ENDIAN);
    int footerStart = bytes.length - 8 - trailer.getInt(0);
    FileMetaData footer =
        Util.readFileMetaData(new ByteArrayInputStream(bytes, footerStart, trailer.getInt(0)));
    footer.setRow_groups(Collections.nCopies(rowGroupCount, footer.getRow_groups().getFirst()));
    footer.setNum_rows(rowGroupCount);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    output.write(bytes, 0, footerStart);
    Util.writeFileMetaData(footer, output);
    trailer.putInt(0, output.size() - footerStart);
    output.write(bytes, bytes.length - 8, 8);
    Files.write(path, output.toByteArray());
  }

  private static void assertResult(String query, long expected) {
    assertThat(runQuery(query).getCheckedOutput().lines())
        .last()
        .isEqualTo(Long.toString(expected));
  }

  private static void assertRefusal(String table, String... messageParts) {
    assertThat(runQuery("SELECT count(*) FROM " + table).errorOutput())
        .contains(messageParts)
        .doesNotContain("OutOfMemoryError");
  }

  private static LinealCommand.Result runQuery(String query) {
    return COMMAND.runCommand("query", query, "--worker-cores=2", "--format=csv");
  }
}
