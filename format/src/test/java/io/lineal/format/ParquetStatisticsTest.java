package io.lineal.format;

import static io.lineal.format.TestFiles.*;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.column.Column;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.Page;
import io.lineal.core.plan.Expression;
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
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each file has swapped bounds, so a scan returns its rows only if it ignores them. */
class ParquetStatisticsTest {
  private static final DataType WIDE_DECIMAL = DataType.createDecimal(30, 0);

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "parquet-cpp version 1.5.1-SNAPSHOT, 2",
    "ClickHouse version 25.3.1, 2",
    "parquet-cpp-arrow version 4.0.0, 0"
  })
  void byteArrayDecimalBoundsOfFaultyWritersAreIgnored(String createdBy, int expectedRowCount)
      throws IOException {
    List<Object> values = List.of(BigDecimal.valueOf(-1), BigDecimal.ONE);

    assertThat(scanForFirstValue(WIDE_DECIMAL, values, footer -> footer.setCreated_by(createdBy)))
        .hasSize(expectedRowCount);
  }

  @Test
  void boundsWithoutAColumnOrderAreIgnored() throws IOException {
    assertThat(
            scanForFirstValue(DataType.STRING, List.of("a", "é"), FileMetaData::unsetColumn_orders))
        .hasSize(2);
  }

  @Test
  void signedIntegersNeedNoColumnOrder() throws IOException {
    assertThat(
            scanForFirstValue(DataType.BIGINT, List.of(1L, 2L), FileMetaData::unsetColumn_orders))
        .isEmpty();
  }

  private List<List<Object>> scanForFirstValue(
      DataType type, List<Object> values, Consumer<FileMetaData> change) throws IOException {
    List<Field> schema = List.of(new Field("c", type));
    Page page = new Page(values.size(), new Column[] {JavaValues.createColumn(type, values)});
    Path file = Uris.convertToPath(writeTable(directory, schema, List.of(page)).getFirst().uri());
    rewriteFooter(file, change.andThen(ParquetStatisticsTest::swapBounds));
    Expression predicate =
        new Expression.Call(
            "=",
            List.of(
                new Expression.ColumnReference(0, type),
                JavaValues.createLiteral(type, values.getFirst())),
            DataType.BOOLEAN,
            null);
    return readRows(createParquetScan(schema, Map.of(), List.of(pinFile(file)), predicate));
  }

  private static void swapBounds(FileMetaData footer) {
    Statistics statistics =
        footer.getRow_groups().getFirst().getColumns().getFirst().getMeta_data().getStatistics();
    byte[] minimum = statistics.getMin_value();
    statistics.setMin_value(statistics.getMax_value()).setMax_value(minimum);
  }

  /** Appends a changed copy of the footer, which then replaces the original. */
  private static void rewriteFooter(Path file, Consumer<FileMetaData> change) throws IOException {
    byte[] content = Files.readAllBytes(file);
    int trailerOffset = content.length - 8;
    ByteBuffer trailer =
        ByteBuffer.wrap(Arrays.copyOfRange(content, trailerOffset, content.length))
            .order(ByteOrder.LITTLE_ENDIAN);
    FileMetaData footer =
        Util.readFileMetaData(
            new ByteArrayInputStream(
                content, trailerOffset - trailer.getInt(0), trailer.getInt(0)));
    change.accept(footer);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    Util.writeFileMetaData(footer, output);
    output.write(trailer.putInt(0, output.size()).array());
    Files.write(file, output.toByteArray(), StandardOpenOption.APPEND);
  }
}
