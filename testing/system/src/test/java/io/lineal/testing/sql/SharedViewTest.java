package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.error.LinealException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Readers of one view get together the rows that each gets alone. */
class SharedViewTest {
  /** {@code value} is a number only for kind 0, and a date only for kind 1. */
  private static final String ROWS =
      "WITH r AS (SELECT id, id % 3 kind, elt(int(id % 3) + 1, string(id), '2026-01-0' || (id % 9 + 1), 'text') value FROM range(60)), ";

  private static final List<String> READERS =
      List.of(
          "SELECT string(n) FROM v WHERE kind = 0",
          "SELECT string(max(n)) FROM v WHERE kind = 0 AND id > 9",
          "SELECT string(d) FROM v WHERE kind = 1",
          "SELECT string(id) FROM v WHERE id % 2 = 0",
          "SELECT string(count(*)) FROM v");

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, kind, int(value) n, date(value) d FROM r JOIN range(50) USING (id)",
        "SELECT * FROM (SELECT id, kind, int(value) n, date(value) d FROM r) JOIN range(50) USING (id)",
        "SELECT id div 9 id, kind, sum(int(value)) n, max(date(value)) d FROM r GROUP BY 1, 2",
        "SELECT id, kind, first(int(value)) n, last(date(value)) d FROM r GROUP BY 1, 2",
        "SELECT id div 9 id, kind, int(sum(double(value))) n, max(date(value)) d FROM r GROUP BY 1, 2",
        "SELECT id, kind, first(n) n, last(d) d FROM (SELECT id, kind, int(value) n, date(value) d FROM r) LEFT JOIN range(50) USING (id) WHERE id > 2 GROUP BY 1, 2",
        "SELECT id, kind, int(sum(n * 2D)) n, max(d) d FROM range(70) LEFT JOIN (SELECT id, kind, max(int(value)) + 1 n, min(date(value)) d FROM r GROUP BY 1, 2) USING (id) GROUP BY 1, 2",
        "SELECT a.id, kind, first(n) n, last(d) d FROM (SELECT id, kind, id + 1 n, id * 2 d FROM r) a JOIN range(50) b ON n = b.id WHERE d > 9 GROUP BY 1, 2",
        "SELECT n id, kind, first(n) n, last(n + d) d FROM (SELECT id, kind, id + 1 n, id * 2 d FROM r) WHERE d IN (SELECT id FROM range(50)) OR id > 55 GROUP BY 1, 2",
        "SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY kind ORDER BY -id) i FROM (SELECT id, kind, int(value) n, date(value) d FROM r)) WHERE i < 9",
        "SELECT id, kind, first(n) n, last(d) d FROM (SELECT id, kind, int(value) n, date(value) d FROM r UNION ALL SELECT 70, 0, 1, NULL) LATERAL VIEW explode(array(1, 2)) e AS x GROUP BY 1, 2 HAVING count(*) > 1",
        "SELECT id, kind, lag(int(value)) OVER w n, lead(date(value), 2, date(value)) OVER w d FROM r WINDOW w AS (PARTITION BY kind ORDER BY id)",
        "SELECT id, kind, lag(id + 1) OVER w n, sum(id * 2) OVER (w ROWS 2 PRECEDING) d FROM r WINDOW w AS (PARTITION BY id % 2 ORDER BY id)",
        "SELECT id, kind, lag(id * 2) OVER (PARTITION BY kind ORDER BY id) n, lag(id + 1) OVER (ORDER BY id) d FROM r",
        "SELECT id, kind, int(value) n, date(value) d FROM r QUALIFY row_number() OVER (PARTITION BY kind ORDER BY -id) < 9",
        "SELECT id, kind, int(value) n, date(value) d FROM r QUALIFY rank() OVER (PARTITION BY id % 2, kind ORDER BY id) < 9",
        "SELECT id, kind, int(first(value)) n, date(last(value)) d FROM r GROUP BY 1, 2",
        "SELECT id, kind, int(value) n, date(value) d FROM (SELECT * FROM r QUALIFY row_number() OVER (PARTITION BY kind ORDER BY -id) < 9)",
        "SELECT id, kind, int(value) n, date(value) d FROM (SELECT * FROM r ORDER BY id LIMIT 30)",
        "SELECT id + 100 * floor(rand(1) * 2) id, kind, int(value) n, date(value) d FROM r",
        "SELECT id, kind, int(value) n, date(value) d FROM r WHERE rand(1) < 0.7 UNION ALL SELECT 70, 0, 1, NULL"
      })
  void evaluatesAColumnOnlyForTheRowsOfItsReaders(String view) {
    List<List<String>> rowsByReader = READERS.stream().map(sql -> runQuery(view, sql)).toList();
    for (int subset = 1; subset < 1 << READERS.size(); subset++) {
      List<String> readers = new ArrayList<>();
      List<String> expectedRows = new ArrayList<>();
      for (int i = 0; i < READERS.size(); i++) {
        if ((subset >> i & 1) == 1) {
          readers.add(READERS.get(i));
          expectedRows.addAll(rowsByReader.get(i));
        }
      }
      String query = String.join(" UNION ALL ", readers);

      assertThat(runQuery(view, query)).as(query).containsExactlyInAnyOrderElementsOf(expectedRows);
    }
  }

  @Test
  void castBelowAnUnrepeatableAggregateSkipsRowsThatNoReaderNeeds() {
    String view = "SELECT id, kind, first(int(value)) n FROM r GROUP BY 1, 2";

    assertThat(runQuery(view, READERS.getFirst())).hasSize(20);
    assertThat(runQuery(view, READERS.getFirst() + " UNION ALL " + READERS.getLast())).hasSize(21);
  }

  @Test
  void castInASubqueryOfAnUnrepeatableAggregateSkipsRowsThatNoReaderNeeds() {
    String view =
        "SELECT id, kind, first(n) n FROM (SELECT id, kind, int(value) n FROM r) JOIN range(50) USING (id) GROUP BY 1, 2";

    assertThat(runQuery(view, READERS.getFirst() + " UNION ALL " + READERS.getLast())).hasSize(18);
  }

  @Test
  void castInAnUnrepeatableWindowFunctionSkipsRowsThatNoReaderNeeds() {
    String view = "SELECT id, kind, lag(int(value)) OVER (PARTITION BY kind ORDER BY id) n FROM r";

    assertThat(runQuery(view, READERS.getFirst() + " UNION ALL " + READERS.getLast())).hasSize(21);
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 100})
  void castSkipsRowsThatManyDifferentFiltersReject(int readerCount) {
    String view = "SELECT id, kind, int(value) n FROM r JOIN range(60) USING (id)";
    String query =
        IntStream.range(0, readerCount)
            .mapToObj(i -> "SELECT n FROM v WHERE kind = 0 AND id = " + 3 * i)
            .collect(Collectors.joining(" UNION ALL "));

    assertThat(runQuery(view, query)).hasSize(20).doesNotHaveDuplicates();
  }

  @Test
  void castSkipsRowsThatQualifyRejects() {
    String view = "SELECT int(value) n FROM r QUALIFY row_number() OVER (ORDER BY kind, id) < 9";

    assertThat(runQuery(view, "SELECT n FROM v")).hasSize(8);
    assertThatThrownBy(() -> runQuery(view.replace("< 9", "> 0"), "SELECT n FROM v"))
        .isInstanceOf(LinealException.class)
        .hasMessageContaining("INT");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      int(s) * 2                                         | 14
      int(double(s))                                     | 7
      int(s) + aggregate(array(s), 0, (a, x) -> a + k)   | 8
      (SELECT 1) + int(s)                                | 8
      """)
  void nestedCastSkipsRowsThatQualifyRejects(String item, String expected) {
    String view =
        "SELECT %s n FROM VALUES (1, '7'), (2, 'x') t(k, s) QUALIFY row_number() OVER (ORDER BY k) = 1"
            .formatted(item);

    assertThat(runQuery(view, "SELECT n FROM v")).containsExactly(expected);
  }

  @Test
  void castKeepsItsPositionInTheTiesAfterQualify() {
    String view =
        "SELECT int(string(k)) a, d | 0 b FROM VALUES (1, 9, 0), (2, 8, 0) t(k, d, z) QUALIFY rank() OVER (ORDER BY z) = 1 ORDER BY z LIMIT 1";

    assertThat(runQuery(view, "SELECT a * 10 + b FROM v")).containsExactly("19");
  }

  @Test
  void aCastValueBreaksTheTiesOfQualify() {
    String view =
        "SELECT int(s) + 1 n FROM VALUES ('10'), ('9') t(s) QUALIFY row_number() OVER (PARTITION BY s > '' ORDER BY s > '') = 1";

    assertThat(runQuery(view, "SELECT n FROM v")).containsExactly("10");
  }

  private List<String> runQuery(String view, String query) {
    return ReferenceDatabase.formatRows(
        PlanRunner.runPlan(
            PlanRunner.planQuery(
                ROWS + "v AS (" + view + ") " + query,
                PlanRunner.createCatalog(directory),
                Map.of("shuffle.partitions", "2")),
            directory));
  }
}
