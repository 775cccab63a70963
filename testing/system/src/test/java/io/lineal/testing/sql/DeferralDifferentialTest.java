package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.error.LinealException;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.table.Catalog;
import io.lineal.planner.explain.Explainer;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A query has the same rows or the same error, whichever of its columns are deferred. */
class DeferralDifferentialTest {
  private static final int FIRST_SEED = Integer.getInteger("lineal.first_seed", 0);
  private static final int QUERY_COUNT = Integer.getInteger("lineal.query_count", 150);
  private static final Map<String, Integer> OUTCOME_COUNTS = new TreeMap<>();

  @TempDir static Path directory;
  @TempDir static Path spillDirectory;
  private static Catalog catalog;

  @BeforeAll
  static void createTables() throws SQLException, IOException {
    try (ReferenceDatabase database = new ReferenceDatabase()) {
      database.execute(PipelineQueryGenerator.TABLES);
      database.exportTables(directory, 3);
    }
    catalog = PlanRunner.createCatalog(directory);
  }

  @Test
  void everyPlacementMatchesThePlanWithoutLookups() {
    List<String> plans = new ArrayList<>();
    List<String> failures = new ArrayList<>();
    for (int seed = FIRST_SEED; seed < FIRST_SEED + QUERY_COUNT; seed++) {
      checkQuery(seed, plans, failures);
    }
    assertThat(String.join("\n", failures)).isEmpty();
    // The planner refuses some seeded draws, such as those that two views would share.
    assertThat(OUTCOME_COUNTS.keySet()).isSubsetOf("rows", "DIVIDE_BY_ZERO", "SQL_UNSUPPORTED");
    assertThat(OUTCOME_COUNTS.get("rows")).isGreaterThan(QUERY_COUNT * 3);
    assertThat(OUTCOME_COUNTS.get("DIVIDE_BY_ZERO")).isGreaterThan(QUERY_COUNT / 10);
    for (String operator : List.of("ExceptionMerge", "RowLookup")) {
      assertThat(plans.stream().filter(plan -> plan.contains(operator)).count())
          .as(operator)
          .isGreaterThan(QUERY_COUNT / 4);
    }
  }

  private static void checkQuery(int seed, List<String> plans, List<String> failures) {
    Random random = new Random(new Random(seed).nextLong());
    PipelineQueryGenerator generator = new PipelineQueryGenerator(random);
    String sql = generator.generateQuery();
    Map<String, String> settings = new TreeMap<>();
    settings.put("scan.tasks", generator.chooseText("1", "4", "4"));
    settings.put("shuffle.partitions", generator.chooseText("1", "4", "7"));
    settings.put("join.broadcast_threshold", generator.chooseText("0", "1k", "1k", "32m"));
    settings.put("join.shared_filter", generator.chooseText("always", "auto"));
    settings.put("distinct.speculation", generator.chooseText("always", "auto"));
    // The search runs only for large inputs, and each scale leads it to other placements.
    long scale = (long) Math.pow(10, 3 + random.nextInt(5));
    long orderScale = random.nextBoolean() ? scale : 1;
    Catalog scaled =
        new ScaledCatalog(
            catalog,
            name -> name.endsWith("clicks") ? scale : name.equals("orders") ? orderScale : 1);
    IdentityHashMap<Catalog, List<String>> expectedRows = new IdentityHashMap<>();
    for (String mode : List.of("exceptions", generator.chooseText("always", "output"), "auto")) {
      Catalog tables = mode.equals("auto") ? scaled : catalog;
      settings.put("scan.late_materialization", "never");
      List<String> expected =
          expectedRows.computeIfAbsent(
              tables,
              _ ->
                  runQuery(
                      () ->
                          PlanRunner.runPlan(
                              PlanRunner.planQuery(sql, tables, settings), spillDirectory)));
      settings.put("scan.late_materialization", mode);
      StringBuilder text = new StringBuilder();
      List<String> actual =
          runQuery(
              () -> {
                JobPlan plan = PlanRunner.planQuery(sql, tables, settings);
                text.append(Explainer.formatText(plan));
                return random.nextInt(3) == 0
                    ? PlanRunner.runPlanWithSplits(plan, seed, spillDirectory)
                    : PlanRunner.runPlan(
                            plan, seed, random.nextBoolean() ? 1L << 30 : 50_000, spillDirectory)
                        .rows();
              });
      plans.add(text.toString());
      if (!actual.equals(expected)) {
        failures.add(
            "seed %d, %s: expected %s, but got %s%n%s%n%s"
                .formatted(
                    seed,
                    settings,
                    describeDifference(expected, actual),
                    describeDifference(actual, expected),
                    sql,
                    text));
        return;
      }
    }
  }

  private static String describeDifference(List<String> rows, List<String> otherRows) {
    return "%d rows with %s"
        .formatted(
            rows.size(), rows.stream().filter(row -> !otherRows.contains(row)).limit(2).toList());
  }

  /** Returns the sorted rows, or the name of the error. */
  private static List<String> runQuery(Supplier<List<List<Object>>> query) {
    try {
      List<String> rows = query.get().stream().map(Object::toString).sorted().toList();
      OUTCOME_COUNTS.merge("rows", 1, Integer::sum);
      return rows;
    } catch (RuntimeException e) {
      String name =
          e instanceof LinealException error
              ? error.getCode().name()
              : e + " at " + Stream.of(e.getStackTrace()).limit(6).toList();
      OUTCOME_COUNTS.merge(name, 1, Integer::sum);
      return List.of(name);
    }
  }
}
