package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.lineal.core.error.LinealException;
import io.lineal.core.plan.Determinism;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.table.Catalog;
import io.lineal.planner.explain.Explainer;
import io.lineal.testing.tables.LinealWarehouse;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Row sources and their selections give the rows and errors of the plan without them. */
class RowSourceDifferentialTest {
  private static final int FIRST_SEED = Integer.getInteger("lineal.first_seed", 0);
  private static final int QUERY_COUNT = Integer.getInteger("lineal.query_count", 250);
  private static final List<String> TABLES =
      List.of("copies", "copies", "versions", "one_tie", "one_error", "json_versions", "changed");

  @TempDir static Path directory;
  @TempDir static Path spillDirectory;
  private static Catalog catalog;

  @BeforeAll
  static void createTables() throws IOException, SQLException {
    try (LinealWarehouse warehouse = new LinealWarehouse(directory)) {
      SourceQueryGenerator.STATEMENTS.forEach(warehouse::runJob);
      new ForeignDeletes(warehouse, "changed", directory.resolve("deletes.parquet"))
          .deleteValues("SELECT '' AS url", "url", 1);
      warehouse.runJob(
          "INSERT OVERWRITE DIRECTORY '%s' USING json SELECT * FROM versions"
              .formatted(directory.resolve("json")));
    }
    catalog = PlanRunner.createCatalog(directory.resolve("warehouse"));
  }

  @Test
  void matchesThePlanWithoutDeferral() {
    String jsonView =
        """
        CREATE TEMPORARY VIEW json_versions (id INT, visitor STRING, ts INT, url STRING, cost DOUBLE,
          context STRUCT<agent: STRING, tags: ARRAY<STRING>>, amount STRING)
        USING json OPTIONS (path '%s');
        """
            .formatted(directory.resolve("json"));
    Multiset<String> features = HashMultiset.create();
    for (int seed = FIRST_SEED; seed < FIRST_SEED + QUERY_COUNT; seed++) {
      SourceQueryGenerator generator = new SourceQueryGenerator(new Random(seed), TABLES);
      String plan =
          checkQuery(jsonView + generator.generateQuery(), chooseSettings(generator), seed);
      Stream.of(
              "look up ties",
              "RowIdFilter",
              "ExceptionMerge",
              "RowLookup",
              "by row id\nShuffleRead",
              "by row id\nJoin",
              "INVALID")
          .filter(plan.replaceAll("\n +", "\n")::contains)
          .forEach(features::add);
    }
    assertThat(features.entrySet())
        .hasSize(7)
        .allMatch(feature -> feature.getCount() > QUERY_COUNT / 100);
  }

  @Test
  void equalDuplicatesNeverRefuteASpeculation() {
    int speculationCount = 0;
    for (int seed = FIRST_SEED; seed < FIRST_SEED + QUERY_COUNT / 5; seed++) {
      SourceQueryGenerator generator = new SourceQueryGenerator(new Random(seed), TABLES);
      String sql =
          "SELECT * FROM (%s) LEFT JOIN orders USING (visitor)"
              .formatted(
                  generator.generateSelection(
                      "SELECT * FROM copies WHERE id > 0",
                      generator.chooseText("id", "id, cost", "id, context")));
      JobPlan plan = PlanRunner.planQuery(sql, catalog, chooseSettings(generator));
      assertThat(PlanRunner.runPlan(plan, seed, 1L << 30, spillDirectory).isRefuted())
          .as("seed %d: %s", seed, sql)
          .isFalse();
      speculationCount += Explainer.formatText(plan).contains("Speculation") ? 1 : 0;
    }
    assertThat(speculationCount).isGreaterThan(QUERY_COUNT / 50);
  }

  /** A join that spills emits its rows in another order, and the sample chooses by position. */
  @ParameterizedTest
  @ValueSource(strings = {"copies", "(TABLE copies UNION ALL TABLE versions)"})
  void sampleAboveASemiJoinIsRepeatable(String table) {
    String sql =
        """
        SELECT * FROM %s WHERE visitor IN (SELECT visitor FROM orders)
        QUALIFY row_number() OVER (PARTITION BY id ORDER BY ts) = 1"""
            .formatted(table);
    Map<String, String> settings =
        Map.of("scan.late_materialization", "exceptions", "shuffle.partitions", "3");

    assertThat(checkQuery(sql, settings, 1)).contains("join, sample copies");
  }

  private static Map<String, String> chooseSettings(SourceQueryGenerator generator) {
    return Map.of(
        "scan.late_materialization",
        generator.chooseText("exceptions", "exceptions", "always", "output"),
        "join.broadcast_threshold",
        generator.chooseText("0", "1k", "32m"),
        "scan.tasks",
        generator.chooseText("1", "4"),
        "shuffle.partitions",
        generator.chooseText("1", "3", "11"),
        "distinct.speculation",
        generator.chooseText("always", "auto", "never"));
  }

  /** Returns the text of the plan, followed by its result. */
  private static String checkQuery(String sql, Map<String, String> settings, int seed) {
    JobPlan plan = PlanRunner.planQuery(sql, catalog, settings);
    String text = Explainer.formatText(plan);
    String context = "seed %d, %s:%n%s%n%s".formatted(seed, settings, sql, text);
    Map<String, String> eagerSettings = new HashMap<>(settings);
    eagerSettings.put("scan.late_materialization", "never");
    JobPlan eagerPlan = PlanRunner.planQuery(sql, catalog, eagerSettings);
    List<String> expected = describeResult(() -> PlanRunner.runPlan(eagerPlan, spillDirectory));

    List<PlanRunner.Outcome> outcomes = new ArrayList<>();
    for (long memoryBytes : List.of(1L << 30, seed % 2 == 0 ? 20_000L : 2_000L)) {
      List<String> actual =
          describeResult(
              () -> {
                outcomes.add(
                    PlanRunner.runPlan(plan, seed + memoryBytes, memoryBytes, spillDirectory));
                return outcomes.getLast().rows();
              });
      assertThat(actual).as(context).isEqualTo(expected);
    }
    assertThat(describeResult(() -> PlanRunner.runPlanWithSplits(plan, seed, spillDirectory)))
        .as(context)
        .isEqualTo(expected);
    // A recomputed task must repeat its output, whatever the order in which its rows arrive.
    for (int i = 0; i < plan.stages().size() && !outcomes.isEmpty(); i++) {
      if (plan.stages().get(i).effectiveDeterminism() == Determinism.DETERMINISTIC) {
        assertThat(outcomes.getLast().fingerprints().get(i))
            .as("stage %d of %s", i + 1, context)
            .isEqualTo(outcomes.getFirst().fingerprints().get(i));
      }
    }
    return text + expected;
  }

  /** Returns the sorted rows, whose text tells -0.0 from 0.0, or else the error code. */
  private static List<String> describeResult(Supplier<List<List<Object>>> run) {
    try {
      return run.get().stream().map(String::valueOf).sorted().toList();
    } catch (LinealException e) {
      return List.of(e.getCode().name());
    }
  }
}
