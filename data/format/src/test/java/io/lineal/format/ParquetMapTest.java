package io.lineal.format;

import static io.lineal.format.ParquetFooters.readValues;
import static io.lineal.format.ParquetFooters.rewriteFooter;
import static io.lineal.format.TestFiles.*;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.error.ErrorCode;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks how the stored fields of a map's entry bind to the table's type. */
class ParquetMapTest {
  private static final Map<String, String> MAP_SCHEMA = Map.of("schema", "m MAP<STRING,BIGINT>");

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"keys, values", "key, val", "k, value", "KEY, VALUE"})
  void bindsKeyAndValueByPosition(String keyName, String valueName) {
    Path file =
        rewriteFooter(
            writeValue("MAP {'a': 1, 'b': 2}"),
            footer -> {
              footer.getSchema().get(3).setName(keyName);
              footer.getSchema().get(4).setName(valueName);
            });

    assertThat(readValues(planScan(MAP_SCHEMA, file)))
        .containsExactly(List.of(List.of("a", 1L), List.of("b", 2L)));
  }

  @Test
  void readsAListAsAMapOnlyIfItHasKeyAndValue() {
    assertThat(readValues(planScan(MAP_SCHEMA, writeValue("[{'value': 1, 'key': 'a'}]"))))
        .containsExactly(List.of(List.of("a", 1L)));
    assertTypeError(MAP_SCHEMA, "[{'name': 'a', 'amount': 1}]");
    assertTypeError(MAP_SCHEMA, "[{'key': 'a', 'amount': 1}]");
  }

  @Test
  void refusesToReadAMapAsStructsWithOtherFields() {
    assertTypeError(Map.of("schema", "m ARRAY<STRUCT<k: STRING, v: INT>>"), "MAP {'a': 1}");
  }

  private void assertTypeError(Map<String, String> options, String value) {
    Path file = writeValue(value);
    assertFailure(
        () -> readRows(planScan(options, file)), ErrorCode.CORRUPT_INPUT, "does not convert");
  }

  private Path writeValue(String value) {
    return writeWithDuckDb(
        directory.resolve("m.parquet"), "SELECT %s AS m".formatted(value), "FORMAT parquet");
  }
}
