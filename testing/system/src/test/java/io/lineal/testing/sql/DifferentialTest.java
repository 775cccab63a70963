package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.plan.Determinism;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.table.Catalog;
import io.lineal.planner.explain.Explainer;
import io.lineal.testsupport.SingleJvm;
import io.lineal.testsupport.Slow;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares random queries with DuckDB. Each query gets random statistics, settings and memory, and
 * runs in two row orders. {@code -Dlineal.query_count} and {@code -Dlineal.first_seed} widen the
 * test.
 */
@Slow
@SingleJvm
class DifferentialTest {
  private static final AtomicInteger UNREFERENCED_COUNT = new AtomicInteger();
  private static final AtomicInteger REFUSED_COUNT = new AtomicInteger();

  @TempDir static Path directory;
  private static ReferenceDatabase reference;
  private static Catalog catalog;

  @BeforeAll
  static void createTables() throws SQLException, IOException {
    reference = new ReferenceDatabase();
    for (String statement : RandomQueries.createTables()) {
      reference.execute(statement);
    }
    reference.exportTables(directory, 3);
    // The reference is the query as written.
    reference.execute("PRAGMA disable_optimizer");
    catalog = PlanRunner.createCatalog(directory);
  }

  @AfterAll
  static void closeReference() throws SQLException {
    reference.close();
  }

  /** The usual shares are 0.6% and 0.05%. */
  @AfterAll
  static void checkFewQueriesLackAComparison() {
    long queryCount = listSeeds().count();
    System.out.printf(
        "Of %d queries, DuckDB cannot run %s and Lineal refuses %s%n",
        queryCount, UNREFERENCED_COUNT, REFUSED_COUNT);
    assertThat(UNREFERENCED_COUNT).hasValueLessThan((int) (5 + queryCount / 100));
    assertThat(REFUSED_COUNT).hasValueLessThan((int) (3 + queryCount / 500));
  }

  static IntStream listSeeds() {
    int firstSeed = Integer.getInteger("lineal.first_seed", 0);
    return IntStream.range(firstSeed, firstSeed + Integer.getInteger("lineal.query_count", 500));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesDuckDbInEveryRowOrder(int seed) {
    Random random = new Random(new SplittableRandom(seed).nextLong());
    RandomQueries.Query query = new RandomQueries(random).generateQuery();
    List<List<Object>> referenceRows = runReference(query.sql());
    Map<String, Long> factors = new HashMap<>();
    Catalog scaled =
        new ScaledCatalog(
            catalog,
            name ->
                factors.computeIfAbsent(
                    name, _ -> chooseElement(random, 1L, 1L, 1000L, 1_000_000L)));
    Map<String, String> settings =
        Map.of(
            "shuffle.partitions",
            chooseElement(random, "1", "2", "7", "31"),
            "scan.tasks",
            chooseElement(random, "1", "3", "5"),
            "shuffle.copartition",
            seed % 5 == 0 ? "auto" : "always",
            "join.shared_filter",
            seed % 3 == 0 ? "auto" : "always",
            "scan.late_materialization",
            seed % 2 == 0 ? (seed % 4 == 0 ? "auto" : "exceptions") : "always",
            "join.broadcast_threshold",
            chooseElement(random, "0", "1k", "32m", "32m"));
    long memoryBytes = chooseElement(random, 1L << 30, 1L << 30, 200_000L, 0L);
    String context =
        "seed %d, %s, memory %d:%n%s%n".formatted(seed, settings, memoryBytes, query.sql());
    JobPlan plan = planQuery(query.sql(), scaled, settings, context);
    context += Explainer.formatText(plan);

    List<PlanRunner.Outcome> outcomes =
        assertDoesNotThrow(
            () ->
                List.of(
                    PlanRunner.runPlan(plan, seed, memoryBytes, directory),
                    PlanRunner.runPlan(plan, ~seed, 1L << 30, directory)),
            context);

    // Without DuckDB's rows, the plan must at least agree with that of the default settings.
    List<String> expected =
        formatRows(
            referenceRows != null
                ? referenceRows
                : PlanRunner.runPlan(planQuery(query.sql(), catalog, Map.of(), context), directory),
            query);
    for (PlanRunner.Outcome outcome : outcomes) {
      assertThat(formatRows(outcome.rows(), query)).as("%s", context).isEqualTo(expected);
    }
    assertThat(formatRows(PlanRunner.runPlanWithSplits(plan, seed, directory), query))
        .as("with split inputs, %s", context)
        .isEqualTo(expected);
    for (int i = 0; i < plan.stages().size(); i++) {
      if (plan.stages().get(i).effectiveDeterminism() == Determinism.DETERMINISTIC) {
        assertThat(outcomes.getLast().fingerprints().get(i))
            .as("fingerprints of stage %d, %s", i + 1, context)
            .isEqualTo(outcomes.getFirst().fingerprints().get(i));
      }
    }
  }

  private static JobPlan planQuery(
      String sql, Catalog tables, Map<String, String> settings, String context) {
    try {
      return PlanRunner.planQuery(sql, tables, settings);
    } catch (RuntimeException e) {
      // The one documented refusal that the generator can reach.
      if (e instanceof LinealException refusal
          && refusal.getCode() == ErrorCode.SQL_UNSUPPORTED
          && String.valueOf(e.getMessage()).contains("A non-equality correlation inside")) {
        REFUSED_COUNT.incrementAndGet();
        Assumptions.abort(e.getMessage());
      }
      throw new AssertionError(context, e);
    }
  }

  /** Returns null for a query that DuckDB cannot plan. */
  private static @Nullable List<List<Object>> runReference(String sql) {
    try {
      return reference.runQuery(sql);
    } catch (SQLException e) {
      assertThat(e.getMessage())
          .as(sql)
          .containsAnyOf(
              "Unsupported join type for flattening correlated subquery",
              "INTERNAL Error: Failed to bind column reference");
      UNREFERENCED_COUNT.incrementAndGet();
      return null;
    }
  }

  private static List<String> formatRows(List<List<Object>> rows, RandomQueries.Query query) {
    List<String> lines = ReferenceDatabase.formatRows(rows);
    return query.ordered() ? lines : lines.stream().sorted().toList();
  }

  @SafeVarargs
  private static <T> T chooseElement(Random random, T... values) {
    return values[random.nextInt(values.length)];
  }
}
