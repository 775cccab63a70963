package io.lineal.format;

import static io.lineal.format.ParquetFooters.readValues;
import static io.lineal.format.TestFiles.*;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.column.JavaValues;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.expression.Expression;
import io.lineal.core.table.TableScan;
import io.lineal.core.type.DataType;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads pyarrow's durations, whose unit is only in the footer's Arrow schema. */
class ArrowDurationTest {
  @TempDir static Path directory;

  @BeforeAll
  static void writeFiles() throws IOException, InterruptedException {
    PyArrowTest.runScript("write_durations.py", directory);
  }

  @ParameterizedTest
  @ValueSource(strings = {"s", "ms", "us", "ns"})
  void convertsEachUnitToADeclaredInterval(String unit) {
    String schema =
        "d %1$s, a ARRAY<%1$s>, s STRUCT<d: %1$s>, m MAP<STRING, %1$s>"
            .formatted("INTERVAL DAY TO SECOND");
    TableScan scan = planScan(Map.of("schema", schema), getFile(unit));
    DataType type = DataType.INTERVAL_DAY_TIME;
    Expression predicate =
        new Expression.Call(
            "=",
            List.of(
                new Expression.ColumnReference(0, type),
                JavaValues.createLiteral(type, 2_000_000L)),
            DataType.BOOLEAN,
            null);
    TableScan pruned =
        createParquetScan(scan.schema(), Map.of(), scan.getFileList().decodeFiles(), predicate);

    assertThat(readValues(selectColumns(pruned, 0))).containsExactly(2_000_000L);
    assertThat(readRows(scan)).hasToString("[[2000000, [3000000], [4000000], [[k, 5000000]]]]");
  }

  @Test
  void convertsTheEntriesOfAMapWhateverTheirArrowFieldNames() {
    String schema = "m MAP<INTERVAL DAY TO SECOND, INTERVAL DAY TO SECOND>";

    assertThat(readRows(planScan(Map.of("schema", schema), getFile("renamed_map"))))
        .hasToString("[[[[1000, 2000000]]]]");
  }

  @Test
  void truncatesNanosecondsOnlyOnRequest() {
    String schema = "d INTERVAL DAY TO SECOND";

    assertFailure(
        () -> readRows(planScan(Map.of("schema", schema), getFile("fraction"))),
        ErrorCode.CORRUPT_INPUT,
        "truncate_nanoseconds");
    assertThat(
            readValues(
                planScan(
                    Map.of("schema", schema, "truncate_nanoseconds", "true"), getFile("fraction"))))
        .containsExactly(1L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1", "all"})
  void refusesInferredIntegersOfDifferentUnits(String sampleFiles) {
    TableScan scan = planScan(Map.of("sample_files", sampleFiles), getFile("ms"), getFile("ns"));

    for (int column = 1; column < scan.schema().size(); column++) {
      TableScan columnScan = selectColumns(scan, column);
      assertFailure(() -> readRows(columnScan), ErrorCode.CORRUPT_INPUT, "INTERVAL DAY TO SECOND");
    }
    assertThat(readValues(selectColumns(scan, 0))).containsExactly(7L, 7L);
    assertThat(readValues(selectColumns(planScan(getFile("ms")), 1))).containsExactly(2000L);
  }

  private static Path getFile(String name) {
    return directory.resolve(name + ".parquet");
  }
}
