package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

/** Pins the rare cases that a sampled comparison with Spark can miss. */
class ScalarResultTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvFileSource(resources = "scalar-results.txt", delimiterString = "==>", quoteCharacter = '\0')
  void returnsTheExpectedTypeAndValue(String expression, String expected) {
    EngineResult result = new LinealEngine(directory).runQuery("SELECT " + expression, "UTC");

    assertThat(result.kind() == EngineResult.Kind.ROWS ? result.text() : result.kind().name())
        .as(result.text())
        .isEqualTo(expected);
  }
}
