package io.lineal.format;

import static io.lineal.format.ParquetFooters.getFirstChunk;
import static io.lineal.format.ParquetFooters.readPrunedValues;
import static io.lineal.format.ParquetFooters.writeColumn;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.column.Column;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.text.TypeParser;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.storage.Uris;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.IEEE754TotalOrder;
import org.apache.parquet.format.Statistics;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each file has wrong statistics, so a scan returns its rows only if it ignores them. */
class ParquetStatisticsTest {
  private static final List<Object> CAMPAIGNS = Arrays.asList("spring", null, null);

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "parquet-mr version 1.17.0 (build 1), true, true",
    "parquet-cpp-arrow version 25.0.0, true, true",
    "DuckDB version v1.5.1 (build 1), true, true",
    "parquet-rs version 56.0.0, true, true",
    "parquet-cpp-arrow version 5.0.0, true, false",
    "parquet-cpp-arrow version 11.0.0, true, false",
    "parquet-cpp version 1.5.1-SNAPSHOT, true, false",
    "Polars (python) version 1.44.2, true, false",
    "ClickHouse version 25.3.1, true, false",
    "fastparquet-python version 2025.12.0 (build 0), false, false",
    "hyparquet, false, false",
    ", false, false"
  })
  void trustsConsistentStatisticsByWriter(
      String createdBy, boolean trustsIntegerBounds, boolean trustsAll) {
    Consumer<FileMetaData> setWriter = footer -> footer.setCreated_by(createdBy);
    Path withoutNulls =
        writeColumn(directory, DataType.STRING, CAMPAIGNS, setWriter.andThen(setNullCount(0)));

    assertThat(isFirstValuePruned(DataType.BIGINT, List.of(1L, 2L), setWriter))
        .isEqualTo(trustsIntegerBounds);
    assertThat(isFirstValuePruned(DataType.STRING, List.of("a", "é"), setWriter))
        .isEqualTo(trustsAll);
    assertThat(
            isFirstValuePruned(
                DataType.createDecimal(30, 0),
                List.of(BigDecimal.valueOf(-1), BigDecimal.ONE),
                setWriter))
        .isEqualTo(trustsAll);
    assertThat(readPrunedValues(withoutNulls, "is_null")).hasSize(trustsAll ? 0 : 3);
  }

  @ParameterizedTest
  @ValueSource(longs = {-1, 3, 4, 6})
  void ignoresANullCountThatContradictsTheRowCountOrTheBounds(long nullCount) {
    Path file = writeColumn(directory, DataType.STRING, CAMPAIGNS, setNullCount(nullCount));

    assertThat(readPrunedValues(file, "=", "spring")).isEqualTo(CAMPAIGNS);
    assertThat(readPrunedValues(file, "is_null")).isEqualTo(CAMPAIGNS);
    assertThat(readPrunedValues(file, "is_not_null")).isEqualTo(CAMPAIGNS);
  }

  @Test
  void ignoresAMinimumAboveTheMaximum() {
    Path file =
        writeColumn(
            directory,
            DataType.BIGINT,
            List.of(200L, 500L),
            footer -> {
              Statistics statistics = getFirstChunk(footer).getStatistics();
              byte[] minimum = statistics.getMin_value();
              statistics.setMin_value(statistics.getMax_value()).setMax_value(minimum);
            });

    assertThat(readPrunedValues(file, "=", 200L)).containsExactly(200L, 500L);
  }

  @Test
  void onlySignedIntegersNeedNoColumnOrder() {
    Consumer<FileMetaData> removeOrders = FileMetaData::unsetColumn_orders;

    assertThat(isFirstValuePruned(DataType.STRING, List.of("a", "é"), removeOrders)).isFalse();
    assertThat(isFirstValuePruned(DataType.BIGINT, List.of(1L, 2L), removeOrders)).isTrue();
  }

  @Test
  void ignoresBoundsInAnotherColumnOrder() {
    ColumnOrder order = ColumnOrder.IEEE_754_TOTAL_ORDER(new IEEE754TotalOrder());

    assertThat(
            isFirstValuePruned(
                DataType.BIGINT,
                List.of(1L, 2L),
                footer -> footer.setColumn_orders(List.of(order))))
        .isFalse();
  }

  @Test
  void ignoresAnOffsetIndexThatPointsOutsideItsChunk() {
    List<Field> schema = TypeParser.parseSchema("a BIGINT, b BIGINT");
    int rowCount = 200_000;
    long[] expected = new Random(1).longs(rowCount).toArray();
    Column[] columns = {
      new LongColumn(rowCount, expected, null),
      new LongColumn(rowCount, new Random(2).longs(rowCount).toArray(), null)
    };
    String uri =
        TestFiles.writeTable(directory, schema, List.of(new Page(rowCount, columns)))
            .getFirst()
            .uri();
    Path file =
        ParquetFooters.rewriteFooter(
            Uris.convertToPath(uri),
            footer -> {
              List<ColumnChunk> chunks = footer.getRow_groups().getFirst().getColumns();
              chunks
                  .getFirst()
                  .setOffset_index_offset(chunks.getLast().getOffset_index_offset())
                  .setOffset_index_length(chunks.getLast().getOffset_index_length());
            });

    List<List<Object>> rows = TestFiles.readRows(TestFiles.planScan(file), 3, 1);

    assertThat(rows.stream().mapToLong(row -> (Long) row.getFirst()).toArray()).isEqualTo(expected);
  }

  private static Consumer<FileMetaData> setNullCount(long nullCount) {
    return footer -> getFirstChunk(footer).getStatistics().setNull_count(nullCount);
  }

  /** The file's minimum is raised to its maximum, which excludes the first value. */
  private boolean isFirstValuePruned(
      DataType type, List<Object> values, Consumer<FileMetaData> change) {
    Path file =
        writeColumn(
            directory,
            type,
            values,
            change.andThen(
                footer -> {
                  Statistics statistics = getFirstChunk(footer).getStatistics();
                  statistics.setMin_value(statistics.getMax_value());
                }));
    return readPrunedValues(file, "=", values.getFirst()).isEmpty();
  }
}
