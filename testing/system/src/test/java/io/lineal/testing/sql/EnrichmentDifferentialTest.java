package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.plan.Determinism;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.StagePlan;
import io.lineal.core.table.Catalog;
import io.lineal.planner.explain.Explainer;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Variants of the attribution job give DuckDB's rows, whichever plan they get. */
class EnrichmentDifferentialTest {
  private static final int FIRST_SEED = Integer.getInteger("lineal.first_seed", 0);
  private static final int QUERY_COUNT = Integer.getInteger("lineal.query_count", 300);

  @TempDir static Path directory;
  @TempDir static Path spillDirectory;
  private static ReferenceDatabase database;
  private static Catalog catalog;

  @BeforeAll
  static void createTables() throws SQLException, IOException {
    database = new ReferenceDatabase();
    database.execute(EnrichmentQueryGenerator.TABLES);
    database.exportTables(directory, 3);
    catalog = PlanRunner.createCatalog(directory);
  }

  @AfterAll
  static void closeDatabase() throws SQLException {
    database.close();
  }

  @Test
  void matchesDuckDb() throws SQLException {
    int exceptionPlanCount = 0;
    int alignedPlanCount = 0;
    for (int seed = FIRST_SEED; seed < FIRST_SEED + QUERY_COUNT; seed++) {
      String plan = Explainer.formatText(checkQuery(seed));
      exceptionPlanCount += plan.contains("ExceptionMerge") ? 1 : 0;
      alignedPlanCount += plan.contains("OncePerPartition") ? 1 : 0;
    }
    assertThat(alignedPlanCount).isGreaterThan(QUERY_COUNT / 20);
    assertThat(exceptionPlanCount).isGreaterThan(QUERY_COUNT / 10);
  }

  private static JobPlan checkQuery(int seed) throws SQLException {
    EnrichmentQueryGenerator generator = new EnrichmentQueryGenerator(new Random(seed));
    String sql = generator.generateQuery();
    Map<String, String> settings =
        Map.of(
            "scan.late_materialization",
            generator.chooseText(
                "exceptions", "exceptions", "exceptions", "always", "output", "auto"),
            "join.shared_filter",
            generator.chooseText("always", "auto"),
            "join.broadcast_threshold",
            generator.chooseText("0", "1k", "32m"),
            "scan.tasks",
            generator.chooseText("1", "4"),
            "shuffle.partitions",
            generator.chooseText("1", "3", "11"),
            "distinct.speculation",
            generator.chooseText("always", "always", "auto"));
    JobPlan plan = PlanRunner.planQuery(sql, catalog, settings);
    String context =
        "seed %d, %s:%n%s%n%s".formatted(seed, settings, sql, Explainer.formatText(plan));
    List<String> expected = sortRows(database.runQuery(sql));

    PlanRunner.Outcome inMemory = PlanRunner.runPlan(plan, seed, 1L << 30, spillDirectory);
    PlanRunner.Outcome spilled = PlanRunner.runPlan(plan, ~seed, 20_000, spillDirectory);
    assertThat(sortRows(inMemory.rows())).as(context).isEqualTo(expected);
    assertThat(sortRows(spilled.rows())).as(context).isEqualTo(expected);
    assertThat(sortRows(PlanRunner.runPlanWithSplits(plan, seed, spillDirectory)))
        .as(context)
        .isEqualTo(expected);
    // A recomputed task must repeat its output, whatever the order in which its rows arrive.
    for (StagePlan stage : plan.stages()) {
      if (stage.determinism() == Determinism.DETERMINISTIC) {
        assertThat(spilled.fingerprints().get(stage.id() - 1))
            .as("stage %d of %s", stage.id(), context)
            .isEqualTo(inMemory.fingerprints().get(stage.id() - 1));
      }
    }
    return plan;
  }

  private static List<String> sortRows(List<List<Object>> rows) {
    return ReferenceDatabase.formatRows(rows).stream().sorted().toList();
  }
}
