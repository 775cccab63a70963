package io.lineal.format;

import static io.lineal.format.TestFiles.createRow;
import static io.lineal.format.TestFiles.planScan;
import static io.lineal.format.TestFiles.readRows;
import static io.lineal.format.TestFiles.writeWithDuckDb;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.error.LinealException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Generated tables that DuckDB writes are read unchanged, or refused until options are set. */
class CsvRoundTripTest {
  private static final int TABLE_COUNT = 15;
  private static final List<String> FRAGMENTS =
      List.of("a", "é", "x y", ",", ";", "\t", "|", "\"", "\\", "\n", "\r\n", " ", "#");

  @TempDir Path directory;

  /** The escape character {@code \} gives Spark's syntax. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ' ',
      value = {"1 , \" true", "2 , \" false", "3 , \\ false", "4 '\t' \" true", "5 ; \\ true"})
  void readsRowsUnchangedOrNamesAnOption(
      long seed, String delimiter, String escape, String header) {
    Random random = new Random(seed);
    int acceptedCount = 0;
    for (int table = 0; table < TABLE_COUNT; table++) {
      List<List<Object>> expected = new ArrayList<>();
      StringJoiner values = new StringJoiner(",", "FROM (VALUES ", ") t(id, text)");
      for (long id = 10L - random.nextInt(1 + table * table); id <= 10; id++) {
        String text =
            random
                .ints(random.nextInt(4), 0, FRAGMENTS.size())
                .mapToObj(FRAGMENTS::get)
                .collect(Collectors.joining());
        expected.add(createRow(id, text.isEmpty() ? null : text));
        values.add("(%d, nullif('%s', ''))".formatted(id, text));
      }
      Path file =
          writeWithDuckDb(
              directory.resolve("t.csv"),
              values.toString(),
              "DELIMITER '%s', ESCAPE '%s', HEADER %s".formatted(delimiter, escape, header));
      Map<String, String> options =
          Map.of("delimiter", delimiter, "quote", "\"", "escape", escape, "header", header);

      assertThat(readRows(planScan(options, file), 3, 1)).isEqualTo(expected);
      try {
        assertThat(readRows(planScan(file), 3, 1)).isEqualTo(expected);
        acceptedCount++;
      } catch (LinealException e) {
        assertThat(e).hasMessageContaining("the option");
      }
    }
    assertThat(acceptedCount).isPositive();
  }
}
