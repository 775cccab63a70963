package io.lineal.format;

import static io.lineal.format.TestFiles.*;
import static io.lineal.format.TestFiles.readTask;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.file.CsvLayout;
import io.lineal.core.file.FileFormat;
import io.lineal.core.file.InputFile;
import io.lineal.core.table.TableScan;
import io.lineal.core.task.TaskInput;
import io.lineal.core.task.TaskRange;
import io.lineal.core.text.TypeParser;
import io.lineal.format.scan.PinnedFile;
import io.lineal.format.scan.ReadOptions;
import io.lineal.format.text.TextSampling;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TextSplitTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void assignsEachCsvRowToOneTaskInAnyBatch(long seed) {
    Random random = new Random(seed);
    List<String> fragments = List.of("a", ",", "\n", "\r\n", "\"", "7,x\n", "é", " ");
    List<List<Object>> expected = new ArrayList<>();
    StringBuilder text = new StringBuilder("id,text\n");
    for (long id = 0; id < (seed <= 3 ? 60 : 60_000); id++) {
      String value =
          random
              .ints(random.nextInt(9), 0, fragments.size())
              .mapToObj(fragments::get)
              .collect(Collectors.joining());
      expected.add(createRow(id, value.isEmpty() ? null : value));
      text.append(id)
          .append(",\"")
          .append(value.replace("\"", "\"\""))
          .append(random.nextBoolean() ? "\"\n" : "\"\r\n");
    }
    TableScan scan = planScan(writeText(directory.resolve("t.csv"), text.toString()));
    int taskCount = seed <= 3 ? text.length() : 101;

    assertThat(readRows(scan, taskCount, 1)).isEqualTo(expected);
    assertThat(readTasks(scan, taskCount, 1)).isEqualTo(readTasks(scan, taskCount, 17));
  }

  @Test
  void neverSucceedsWithOtherRowsThanOneTaskReads() {
    Random random = new Random(1);
    List<String> fragments =
        List.of(
            "a,b\n",
            "a,b\n",
            "\"x\ny\",z\r\n",
            "a,\"1,2\n3,4\"\n",
            "5\" disk,b\n",
            "\"\",\"\"\"\"\n",
            "\n",
            "\"",
            ",");
    Map<String, String> options = Map.of("header", "false", "delimiter", ",", "escape", "\"");
    CsvLayout layout =
        planScan(options, writeText(directory.resolve("t.csv"), "p,q\n")).csvLayout();
    int successCount = 0;
    for (int i = 0; i < Integer.getInteger("fuzz", 300); i++) {
      String text =
          "p,q\n"
              + random
                  .ints(8, 0, fragments.size())
                  .mapToObj(fragments::get)
                  .collect(Collectors.joining());
      List<InputFile> files = List.of(pinFile(writeText(directory.resolve("t.csv"), text)));
      TableScan scan =
          new TableScan(
                  "t",
                  "",
                  null,
                  FileFormat.CSV,
                  options,
                  TypeParser.parseSchema("_c0 STRING, _c1 STRING"),
                  Map.of(),
                  files,
                  List.of(0, 1),
                  null)
              .withCsvLayout(layout);

      Optional<List<List<Object>>> expected = tryReadRows(scan, 1);

      assertThat(tryReadRows(scan, 2 + random.nextInt(20))).as(text).isEqualTo(expected);
      successCount += expected.isPresent() ? 1 : 0;
    }
    assertThat(successCount).isGreaterThan(30);
  }

  @Test
  void readsRowsLongerThanTheWindow() {
    String value = "line of text\n".repeat(100_000);
    TableScan scan =
        planScan(
            writeText(
                directory.resolve("t.csv"),
                "id,text\n1,\"%s\"\n2,%s\n3,x\n".formatted(value, "y".repeat(700_000))));

    assertThat(readRows(scan, 13, 1))
        .containsExactly(
            createRow(1L, value), createRow(2L, "y".repeat(700_000)), createRow(3L, "x"));
  }

  @Test
  void failsWhereALongQuotedValueLooksLikeRows() {
    String value = "5,x\n".repeat(100_000);
    Path file = writeText(directory.resolve("t.csv"), "id,text\n1,\"%s\"\n2,y\n".formatted(value));

    assertFailure(() -> readRows(planScan(file), 4, 1), ErrorCode.CORRUPT_INPUT, "split=false");
    assertThat(readRows(planScan(Map.of("split", "false"), file), 4, 1))
        .containsExactly(createRow(1L, value), createRow(2L, "y"));
  }

  @Test
  void verifiesTheNextSplitAfterStoppingEarly() {
    String rows = "1,y\n".repeat(50_000);
    TableScan valid = planScan(writeText(directory.resolve("a.csv"), "id,text\n" + rows.repeat(3)));
    TableScan ambiguous =
        planScan(
            writeText(
                directory.resolve("b.csv"), "id,text\n" + rows + "2,\"" + rows.repeat(3) + "\"\n"));

    try (TaskInput input = FileScans.open(STORE, valid, 4, new TaskRange(0, 2))) {
      assertThat(input.readPage(0)).isNotNull();
      assertThat(readTask(input, 1, valid.schema())).isEqualTo(readTasks(valid, 4, 1).get(1));
      input.finishReading();
    }
    try (TaskInput input = FileScans.open(STORE, ambiguous, 2, new TaskRange(0, 1))) {
      assertThat(input.readPage(0)).isNotNull();
      assertFailure(input::finishReading, ErrorCode.CORRUPT_INPUT, "split=false");
    }
  }

  @Test
  void assignsEachJsonLineToOneTask() {
    String text =
        "\uFEFF"
            + IntStream.range(0, 40)
                .mapToObj(i -> "{\"id\":" + i + "}" + "\r\n".repeat(i % 3 + 1))
                .collect(Collectors.joining())
                .strip();
    TableScan scan = planScan(writeText(directory.resolve("t.json"), text));

    assertThat(readRows(scan, text.length() + 2, 1))
        .isEqualTo(LongStream.range(0, 40).mapToObj(TestFiles::createRow).toList());
    assertThat(readTasks(scan, 50, 1)).isEqualTo(readTasks(scan, 50, 50));
  }

  @Test
  void readsConcatenatedCompressedMembersOnce() throws IOException {
    String rows =
        LongStream.range(0, 100_000).mapToObj(i -> i + ",text\n").collect(Collectors.joining());
    byte[] first = ("id,name\n" + rows).getBytes(StandardCharsets.UTF_8);
    byte[] second = rows.getBytes(StandardCharsets.UTF_8);
    Path gzip =
        writeBytes(
            directory.resolve("a.csv.gz"),
            concatenateBytes(compressGzip(first), compressGzip(second)));
    Path zstd =
        writeBytes(
            directory.resolve("b.csv.zst"),
            concatenateBytes(Zstd.compress(first), Zstd.compress(second)));

    Path bzip2 =
        writeBytes(
            directory.resolve("c.csv.bz2"),
            concatenateBytes(compressBzip2(first), compressBzip2(second)));

    List<List<Object>> result = readRows(selectColumns(planScan(gzip, zstd, bzip2), 0), 11, 3);

    assertThat(result)
        .isEqualTo(LongStream.range(0, 600_000).mapToObj(i -> createRow(i % 100_000)).toList());
  }

  @Test
  void failsOnDamagedCompressedFiles() throws IOException {
    byte[] text = "{\"id\":1}\n".repeat(1000).getBytes(StandardCharsets.UTF_8);
    byte[] gzip = compressGzip(text);
    byte[] zstd = Zstd.compress(text);

    for (byte[] content :
        List.of(
            Arrays.copyOf(gzip, gzip.length - 3),
            concatenateBytes(gzip, Arrays.copyOf(gzip, 5)),
            concatenateBytes(gzip, Arrays.copyOfRange(gzip, 1, gzip.length)),
            Arrays.copyOf(zstd, zstd.length - 3),
            concatenateBytes(zstd, Arrays.copyOf(zstd, 5)))) {
      Path file = writeBytes(directory.resolve("t.json.gz"), content);
      assertFailure(
          () -> readRows(planScan(file)),
          ErrorCode.CORRUPT_INPUT,
          "t.json.gz",
          "truncated or damaged");
    }
  }

  @Test
  void failsOnDamagedBzip2AndOnUnsupportedCodec() throws IOException {
    byte[] bzip2 = compressBzip2("id\n1\n".getBytes(StandardCharsets.UTF_8));

    for (byte[] content :
        List.of(
            Arrays.copyOf(bzip2, bzip2.length - 3),
            concatenateBytes(bzip2, Arrays.copyOf(bzip2, 2)))) {
      Path file = writeBytes(directory.resolve("t.csv.bz2"), content);
      assertFailure(() -> planScan(file), ErrorCode.CORRUPT_INPUT, "truncated or damaged");
    }
    Path plain = writeText(directory.resolve("a.csv"), "id\n1\n");
    Path snappy = writeBytes(directory.resolve("b.csv.snappy"), bzip2);
    assertFailure(() -> planScan(plain, snappy), ErrorCode.TABLE_UNSUPPORTED, "compression");
  }

  @Test
  void estimatesRowCountFromPartOfAFile() throws IOException {
    Random random = new Random(1);
    byte[] text =
        ("id,value\n"
                + IntStream.range(0, 200_000)
                    .mapToObj(i -> i + "," + random.nextLong() + "\n")
                    .collect(Collectors.joining()))
            .getBytes(StandardCharsets.UTF_8);

    for (byte[] content : List.of(text, compressGzip(text), Zstd.compress(text))) {
      List<InputFile> files = List.of(pinFile(writeBytes(directory.resolve("t.csv"), content)));
      assertThat(
              FileSample.read(
                      STORE, FileFormat.CSV, Map.of("sample_bytes", "1m"), files, ZoneOffset.UTC)
                  .rowCount())
          .isBetween(160_000L, 240_000L);
    }
  }

  @Test
  void dividesTheSampleAmongTheFiles() throws IOException {
    InputFile file = pinFile(writeText(directory.resolve("t.csv"), "id\n1\n"));

    long byteCount =
        TextSampling.divideSample(Collections.nCopies(16, file), new ReadOptions(Map.of()))
            .applyAsLong(new PinnedFile(STORE, file));

    assertThat(16 * byteCount).isEqualTo(4 << 20);
  }

  private static Optional<List<List<Object>>> tryReadRows(TableScan scan, int taskCount) {
    try {
      return Optional.of(readRows(scan, taskCount, 1));
    } catch (LinealException e) {
      assertThat(e.getCode()).isEqualTo(ErrorCode.CORRUPT_INPUT);
      return Optional.empty();
    }
  }

  private static byte[] compressGzip(byte[] content) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (OutputStream gzip = new GZIPOutputStream(output)) {
      gzip.write(content);
    }
    return output.toByteArray();
  }

  private static byte[] compressBzip2(byte[] content) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (OutputStream bzip2 = new BZip2CompressorOutputStream(output)) {
      bzip2.write(content);
    }
    return output.toByteArray();
  }

  private static byte[] concatenateBytes(byte[] first, byte[] second) {
    return ByteBuffer.allocate(first.length + second.length).put(first).put(second).array();
  }
}
