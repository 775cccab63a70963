package io.lineal.format;

import static io.lineal.format.ParquetFooters.rewriteFooter;
import static io.lineal.format.TestFiles.*;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.column.Column;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.Page;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.file.DataFile;
import io.lineal.core.table.TableScan;
import io.lineal.core.task.MemoryBudget;
import io.lineal.core.task.TaskInput;
import io.lineal.core.text.TypeParser;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.storage.Uris;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.OffsetIndex;
import org.apache.parquet.format.PageLocation;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks the footers, offset indexes and bounds of Lineal's own files. */
class ParquetMetadataTest {
  private static final List<Field> SCHEMA =
      TypeParser.parseSchema("b BOOLEAN, d DOUBLE, m DECIMAL(12,2)");
  private static final Map<String, Integer> FIELD_IDS = Map.of("b", 1, "d", 2, "m", 3);

  @TempDir Path directory;

  @Test
  void detectsEveryFlippedBitOfATableFooter() throws IOException {
    List<DataFile> files = writeSample(SCHEMA, FIELD_IDS);
    TableScan scan = createParquetScan(SCHEMA, FIELD_IDS, convertFiles(files), null);

    assertFlipsAreDetected(files.getFirst(), () -> readRows(scan));
  }

  @Test
  void detectsEveryFlippedBitOfAResultFooter() throws IOException {
    List<DataFile> files = writeSample(ResultFiles.renameByPosition(SCHEMA), Map.of());

    assertFlipsAreDetected(
        files.getFirst(),
        () -> {
          try (TaskInput input = ResultFiles.open(STORE, SCHEMA, files)) {
            return readTask(input, 0, SCHEMA);
          }
        });
  }

  @Test
  void readsAFooterThatAToolReplacedInPlace() throws IOException {
    Path path = getPath(writeSample(SCHEMA, FIELD_IDS).getFirst());
    List<List<Object>> expected = readRows(planScan(path));
    byte[] content = Files.readAllBytes(path);
    byte[] extended = Files.readAllBytes(rewriteFooter(path, footer -> footer.setCreated_by("x")));
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    output.write(content, 0, getFooterOffset(content));
    output.write(extended, content.length, extended.length - content.length);

    assertThat(readRows(planScan(writeBytes(path, output.toByteArray())))).isEqualTo(expected);
  }

  @Test
  void detectsADamagedOffsetIndex() throws IOException {
    List<Field> schema = TypeParser.parseSchema("c BIGINT");
    Random random = new Random(1);
    List<Page> pages =
        Stream.generate(() -> createPage(DataType.BIGINT, random.longs(4000).boxed().toArray()))
            .limit(100)
            .toList();
    Path path = getPath(writeTable(directory, schema, pages).getFirst());
    byte[] content = Files.readAllBytes(path);
    FileMetaData footer = Util.readFileMetaData(openBytes(content, getFooterOffset(content)));
    ColumnChunk chunk = footer.getRow_groups().getFirst().getColumns().getFirst();
    int indexOffset = (int) chunk.getOffset_index_offset();
    OffsetIndex index = Util.readOffsetIndex(openBytes(content, indexOffset));
    for (PageLocation page : index.getPage_locations().stream().skip(1).toList()) {
      page.setFirst_row_index(page.getFirst_row_index() + 1);
    }
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    Util.writeOffsetIndex(index, output);
    System.arraycopy(output.toByteArray(), 0, content, indexOffset, output.size());
    TableScan scan = planScan(writeBytes(path, content));

    assertFailure(() -> readRows(scan, 4, 1), ErrorCode.CORRUPT_INPUT, "an offset index", "CRC32C");
  }

  @Test
  void cachedFooterDoesNotHideADamagedOrDeletedFile() throws IOException {
    List<Field> schema =
        IntStream.range(0, 600).mapToObj(i -> new Field("c" + i, DataType.BIGINT)).toList();
    Column[] columns = new Column[schema.size()];
    Arrays.fill(columns, JavaValues.createColumn(DataType.BIGINT, List.of(1L)));
    List<DataFile> files = writeTable(directory, schema, List.of(new Page(1, columns)));
    TableScan count = selectColumns(createParquetScan(schema, Map.of(), convertFiles(files), null));
    Path path = getPath(files.getFirst());
    byte[] content = Files.readAllBytes(path);
    assertThat(content.length - getFooterOffset(content)).isGreaterThan(33 << 10);
    assertThat(readRows(count)).hasSize(1);

    content[content.length - 100] ^= 1;
    writeBytes(path, content);
    assertFailure(() -> readRows(count), ErrorCode.CORRUPT_INPUT, "CRC32C");
    Files.delete(path);
    assertFailure(() -> readRows(count), ErrorCode.INPUT_CHANGED, path.getFileName().toString());
  }

  @Test
  void boundsOfAManifestKeepTheSignOfZero() {
    assertZeroBounds(0.0, 0.0, 0.0);
    assertZeroBounds(-0.0, 0.0, 0.0, -0.0);
    assertZeroBounds(-0.0, 0.0, -0.0, 0.0);
    assertZeroBounds(-0.0, null, -0.0);
  }

  private void assertZeroBounds(Double expectedLower, Double expectedUpper, Object... values) {
    DataFile file =
        writeTable(
                directory,
                TypeParser.parseSchema("c DOUBLE"),
                List.of(createPage(DataType.DOUBLE, values)))
            .getFirst();

    assertThat(file.metrics().getFirst().lowerBound())
        .isEqualTo(JavaValues.createLiteral(DataType.DOUBLE, expectedLower));
    assertThat(file.metrics().getFirst().upperBound())
        .isEqualTo(
            expectedUpper == null
                ? null
                : JavaValues.createLiteral(DataType.DOUBLE, expectedUpper));
    rewriteFooter(
        getPath(file),
        footer -> {
          assertThat(ParquetFooters.getFirstChunk(footer).getStatistics().getMin_value())
              .containsExactly(0, 0, 0, 0, 0, 0, 0, -128);
          assertThat(ParquetFooters.getFirstChunk(footer).getStatistics().getMax_value())
              .containsOnly(0);
        });
  }

  /** A flip outside the footer, in its checksum or the trailer, may also leave the rows intact. */
  private static void assertFlipsAreDetected(DataFile file, Supplier<List<List<Object>>> reader)
      throws IOException {
    Path path = getPath(file);
    byte[] content = Files.readAllBytes(path);
    List<List<Object>> expected = reader.get();
    int footerOffset = getFooterOffset(content);
    List<Integer> undetectedBits = new ArrayList<>();
    for (int bit = 0; bit < content.length * 8; bit++) {
      byte[] damaged = content.clone();
      damaged[bit / 8] ^= (byte) (1 << bit % 8);
      writeBytes(path, damaged);
      try {
        if (!reader.get().equals(expected) || bit / 8 >= footerOffset) {
          undetectedBits.add(bit);
        }
      } catch (LinealException e) {
        assertThat(e.getCode()).as("bit %d", bit).isEqualTo(ErrorCode.CORRUPT_INPUT);
      }
    }
    assertThat(undetectedBits).as("footer at bit %d", footerOffset * 8).isEmpty();
  }

  private List<DataFile> writeSample(List<Field> schema, Map<String, Integer> fieldIds) {
    Page page =
        new Page(
            2,
            new Column[] {
              JavaValues.createColumn(DataType.BOOLEAN, List.of(true, false)),
              JavaValues.createColumn(DataType.DOUBLE, List.of(2.714, 0.5)),
              JavaValues.createColumn(
                  schema.getLast().type(), Arrays.asList(new BigDecimal("23.75"), null))
            });
    return writeTable(
        directory, schema, fieldIds, List.of(), List.of(page), new MemoryBudget(1 << 20));
  }

  private static Page createPage(DataType type, Object[] values) {
    return new Page(
        values.length, new Column[] {JavaValues.createColumn(type, Arrays.asList(values))});
  }

  private static ByteArrayInputStream openBytes(byte[] content, int offset) {
    return new ByteArrayInputStream(content, offset, content.length - offset);
  }

  private static int getFooterOffset(byte[] content) {
    int trailerOffset = content.length - 8;
    return trailerOffset
        - ByteBuffer.wrap(content).order(ByteOrder.LITTLE_ENDIAN).getInt(trailerOffset);
  }

  private static Path getPath(DataFile file) {
    return Uris.convertToPath(file.uri());
  }
}
