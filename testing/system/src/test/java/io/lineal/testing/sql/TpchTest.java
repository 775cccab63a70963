package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.plan.Determinism;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.table.Catalog;
import io.lineal.planner.explain.Explainer;
import io.lineal.testing.tpch.TpchFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares the 22 TPC-H queries with DuckDB, with the plans of a small and of a large data set. */
class TpchTest {
  private static final double SCALE_FACTOR = 0.02;

  @TempDir static Path directory;
  private static ReferenceDatabase reference;

  @BeforeAll
  static void createTables() throws IOException, SQLException {
    TpchFiles.writeTables(SCALE_FACTOR, directory);
    reference = new ReferenceDatabase();
    try (Stream<Path> tables = Files.list(directory)) {
      for (Path table : tables.toList()) {
        reference.execute(
            "CREATE TABLE %s AS FROM '%s/*.parquet'".formatted(table.getFileName(), table));
      }
    }
  }

  @AfterAll
  static void closeReference() throws SQLException {
    reference.close();
  }

  static IntStream listQueryNumbers() {
    return IntStream.rangeClosed(1, TpchFiles.QUERY_COUNT);
  }

  @ParameterizedTest
  @MethodSource("listQueryNumbers")
  void matchesDuckDb(int number) throws IOException, SQLException {
    String sql = TpchFiles.getQuery(number, SCALE_FACTOR);
    List<String> expected = ReferenceDatabase.formatRows(reference.runQuery(sql));
    Catalog catalog = PlanRunner.createCatalog(directory);

    for (String threshold : List.of("32m", "64k", "0")) {
      JobPlan plan =
          PlanRunner.planQuery(
              sql,
              catalog,
              Map.of("join.broadcast_threshold", threshold, "shuffle.partitions", "5"));

      assertThat(ReferenceDatabase.formatRows(PlanRunner.runPlan(plan, directory)))
          .as("%s", Explainer.formatText(plan))
          .isEqualTo(expected);
      assertThat(plan.stages()).allMatch(stage -> stage.determinism() == Determinism.DETERMINISTIC);
    }
  }
}
