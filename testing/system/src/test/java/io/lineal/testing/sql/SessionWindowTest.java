package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.testing.tables.LinealWarehouse;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SessionWindowTest {
  private static final String EVENTS =
      "(SELECT k, timestamp_seconds(s) ts FROM VALUES ('a', 0), ('a', 0), ('a', 10), ('a', 21), ('a', 21), ('b', 15), (NULL, 3), (NULL, 4), ('c', NULL) AS v(k, s))";

  private static LinealWarehouse warehouse;

  @BeforeAll
  static void openWarehouse(@TempDir Path directory) throws IOException {
    warehouse = new LinealWarehouse(directory);
  }

  @AfterAll
  static void closeWarehouse() throws IOException {
    warehouse.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " ==> ",
      quoteCharacter = '^',
      textBlock =
          """
      SELECT k, unix_seconds(session_window.start), unix_seconds(session_window.end), count(*) FROM $T GROUP BY k, session_window(ts, '10 seconds') ==> [a|0|20|3, a|21|31|2, b|15|25|1, null|3|14|2]
      SELECT unix_seconds(session_window.end), count(*) FROM $T GROUP BY session_window(ts, '10 seconds') ==> [31|8]
      SELECT unix_seconds(session_window.start) FROM (SELECT session_window(ts, '10 seconds') FROM $T WHERE unix_seconds(ts) <> 10 GROUP BY session_window(ts, '10 seconds'), upper(k) HAVING count(*) > 1) ==> [0, 21, 3]
      SELECT k, count(*) FROM (SELECT k, session_window w FROM $T GROUP BY k, session_window(timestamp_ntz '2026-01-01' + (ts - timestamp_seconds(0)), '9 seconds')) WHERE second(w.start) > 9 GROUP BY k ==> [a|2, b|1]
      SELECT count(*) FROM (SELECT 1 FROM $T GROUP BY k, session_window(ts, '0 seconds')) ==> [0]
      """)
  void sessionEndsOneGapAfterItsLastRow(String query, String expected) {
    assertThat(warehouse.readRows(query.replace("$T", EVENTS))).hasToString(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " ==> ",
      quoteCharacter = '^',
      textBlock =
          """
      ROLLUP(k, session_window(ts, '1 second')) ==> grouping sets
      session_window(ts, if(k = 'a', '1 second', '2 seconds')) ==> not a literal
      session_window(ts, '1 second'), window(ts, '1 second') ==> one key of GROUP BY
      """)
  void unsupportedKeyIsRefused(String keys, String message) {
    assertThatThrownBy(
            () -> warehouse.runJob("SELECT count(*) FROM %s GROUP BY %s".formatted(EVENTS, keys)))
        .hasMessageContaining(message);
  }
}
