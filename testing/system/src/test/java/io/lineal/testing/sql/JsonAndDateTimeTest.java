package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.error.LinealException;
import io.lineal.core.plan.JobPlan;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks JSON, date-time and interval expressions in a time zone with clock changes. */
class JsonAndDateTimeTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvFileSource(
      resources = "json-and-date-time.txt",
      delimiterString = "==>",
      quoteCharacter = '`')
  void givesTheValueOfSpark(String expression, String expected) {
    JobPlan plan = planExpression("CAST(" + expression + " AS STRING)");

    assertThat(String.valueOf(PlanRunner.runPlan(plan, directory).getFirst().getFirst()))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          CAST('2024-01-01' AS TIMESTAMP_NTZ(9))                | has precision 6 only
          CAST('2024-01-01' AS DATE(1))                         | takes no parameter
          to_date('2024-3', 'yyyy-Q')                           | formatted but not parsed
          date_format(DATE'2024-01-01', 'MMMMM')                | more than four letters
          to_date(TIMESTAMP_NTZ'2024-01-01 00:00:00', 'yyyy')   | Remove the pattern
          to_json(map(X'01', 1))                                | Cast them to STRING
          lag(INTERVAL 1 DAY, 1, INTERVAL 36 HOURS) OVER (ORDER BY 1) | cannot be cast
          to_char('1234', '9999')                               | Cannot apply to_char
          from_json('{}', '_corrupt_record INT')                | must be a STRING
          """)
  void refusesBeforeTheJobStarts(String expression, String message) {
    assertThatThrownBy(() -> planExpression(expression))
        .isInstanceOf(LinealException.class)
        .hasMessageContaining(message);
  }

  @Test
  void tryVariantFailsOnAnInvalidPatternInAColumn() {
    JobPlan plan = planExpression("try_to_date('2024', 'b' || id) FROM range(1)");

    assertThatThrownBy(() -> PlanRunner.runPlan(plan, directory))
        .isInstanceOf(LinealException.class)
        .hasMessageContaining("try_to_date('2024', 'b0') failed");
  }

  @Test
  void nextDayFailsPastTheLastDate() {
    JobPlan plan = planExpression("next_day(date_from_unix_date(2147483647), 'SU')");

    assertThatThrownBy(() -> PlanRunner.runPlan(plan, directory))
        .hasMessageContaining("outside the range of DATE");
  }

  private JobPlan planExpression(String expression) {
    return PlanRunner.planQuery(
        "SELECT " + expression,
        PlanRunner.createCatalog(directory),
        Map.of("time_zone", "America/Los_Angeles"));
  }
}
