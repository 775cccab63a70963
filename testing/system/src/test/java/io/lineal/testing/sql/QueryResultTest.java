package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.plan.JobPlan;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

/** Checks queries that once gave a wrong result or ignored a part of their text. */
class QueryResultTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvFileSource(resources = "query_results.txt", delimiterString = "==>", quoteCharacter = '\0')
  void returnsTheRowsOfSpark(String sql, String expected) {
    for (String partitionCount : List.of("1", "3")) {
      assertThat(
              PlanRunner.runPlan(planQuery(sql, partitionCount), directory).stream()
                  .map(row -> row.stream().map(String::valueOf).collect(Collectors.joining("|")))
                  .sorted()
                  .collect(Collectors.joining("; ", "[", "]")))
          .isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @CsvFileSource(resources = "query_refusals.txt", delimiterString = "==>", quoteCharacter = '\0')
  void refusesBeforeTheJobStarts(String sql, ErrorCode code, String message) {
    assertThatThrownBy(() -> planQuery(sql, "1"))
        .hasMessageContaining(message)
        .hasFieldOrPropertyWithValue("code", code);
  }

  @Test
  void tryAddFailsOnAStringThatIsNoNumberOfDays() {
    String sql = "SELECT try_add(s, d) FROM VALUES (DATE '2024-01-01', '2024-03-10') t(d, s)";

    assertThatThrownBy(() -> PlanRunner.runPlan(planQuery(sql, "1"), directory))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_CAST);
  }

  private JobPlan planQuery(String sql, String partitionCount) {
    return PlanRunner.planQuery(
        sql, PlanRunner.createCatalog(directory), Map.of("shuffle.partitions", partitionCount));
  }
}
