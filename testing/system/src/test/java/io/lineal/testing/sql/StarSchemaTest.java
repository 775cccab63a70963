package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.PlanScans;
import io.lineal.core.plan.StagePlan;
import io.lineal.core.table.Catalog;
import io.lineal.planner.explain.Explainer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Checks runtime pruning, semi-join reduction and shared aggregations against DuckDB. */
class StarSchemaTest {
  private static final int FACT_ROW_COUNT = 20_480;

  @TempDir static Path directory;
  private static ReferenceDatabase reference;
  private static Catalog catalog;

  /** Each of the 10 row groups of facts, and each partition of daily, has its own range of days. */
  @BeforeAll
  static void createTables() throws SQLException, IOException {
    reference = new ReferenceDatabase();
    reference.execute(
        """
        CREATE TABLE facts AS
        SELECT range AS id, CASE WHEN range %% 500 > 0 THEN (range // 256)::INT END AS day_key,
          printf('d%%03d', range // 256) AS day_name,
          TIMESTAMP '2026-01-01' + INTERVAL (range // 256 * 24 + range %% 24) HOUR AS ts,
          nullif((hash(range) %% 300)::INT, 7) AS item, (hash(range, 1) %% 10)::INT AS quantity,
          repeat('x', 100) || range AS note
        FROM range(%d);
        CREATE TABLE days AS
        SELECT nullif(range::INT, 33) AS day_key, printf('d%%03d', range) AS day_name,
          DATE '2026-01-01' + range::INT AS day_date, (range // 8)::INT AS period
        FROM range(90);
        CREATE TABLE items AS
        SELECT (range %% 290)::INT AS item, (range %% 7)::INT AS brand, 'item ' || range AS title FROM range(320);
        CREATE TABLE ids AS SELECT range AS id, printf('d%%03d', range // 256) AS day_name FROM range(4096, 10240);
        CREATE TABLE daily AS SELECT id, quantity, (id // 2048)::INT AS period FROM facts
        """
            .formatted(FACT_ROW_COUNT));
    for (String table : List.of("facts", "days", "items", "ids")) {
      reference.execute(
          "COPY (FROM %s ORDER BY rowid) TO '%s/0.parquet' (ROW_GROUP_SIZE 2048)"
              .formatted(table, Files.createDirectories(directory.resolve(table))));
    }
    reference.execute(
        "COPY daily TO '%s/daily' (FORMAT parquet, PARTITION_BY period)".formatted(directory));
    reference.execute("CREATE VIEW daily_text AS FROM daily");
    reference.execute(
        "COPY daily TO '%s/daily_text' (FORMAT csv, PARTITION_BY period)".formatted(directory));
    // DuckDB's own sharing of subplans gives a wrong distinct count for some generated queries.
    reference.execute("PRAGMA disable_optimizer");
    catalog = PlanRunner.createCatalog(directory);
  }

  @AfterAll
  static void closeReference() throws SQLException {
    reference.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1  | SELECT id FROM facts JOIN days USING (day_key) WHERE period = 4
          2  | SELECT id FROM facts JOIN days USING (day_name) WHERE period IN (0, 9)
          1  | SELECT id FROM facts JOIN days ON CAST(ts AS DATE) = day_date WHERE period = 3
          2  | SELECT id FROM facts WHERE day_key IN (SELECT day_key FROM days WHERE period % 7 = 1)
          2  | SELECT id FROM facts WHERE day_key > (SELECT max(day_key) FROM days WHERE period = 7)
          2  | SELECT id FROM facts WHERE (SELECT min(day_key) FROM days WHERE period = 1) >= day_key
          0  | SELECT id FROM facts WHERE day_key < (SELECT max(day_key) FROM days WHERE period % 50 = 49)
          3  | SELECT id FROM facts JOIN ids USING (id)
          3  | SELECT id FROM facts WHERE day_name IN (SELECT day_name FROM ids)
          1  | SELECT id, title FROM facts LEFT JOIN items USING (item) JOIN days USING (day_key) WHERE period = 2
          2  | SELECT id FROM (SELECT id, day_key FROM facts UNION ALL SELECT -id, day_key FROM facts) JOIN days USING (day_key) WHERE period = 2
          2  | SELECT id FROM daily WHERE period IN (SELECT period FROM days WHERE day_key IN (9, 70))
          2  | SELECT id FROM daily_text WHERE period IN (SELECT period FROM days WHERE day_key IN (9, 70))
          10 | SELECT id, period FROM facts LEFT JOIN days ON facts.day_key = days.day_key AND period = 4
          10 | SELECT id FROM facts WHERE day_key NOT IN (SELECT day_key FROM days WHERE period = 3)
          10 | SELECT id FROM facts JOIN days ON facts.day_key IS NOT DISTINCT FROM days.day_key WHERE period = 4
          """)
  void readsOnlyTheRowGroupsThatCanMatch(int expectedRowGroupCount, String sql)
      throws SQLException {
    JobPlan plan = PlanRunner.planQuery(sql, catalog, Map.of("scan.tasks", "7"));

    assertThat(
            PlanRunner.countScannedRows(plan, List.of("facts", "daily", "daily_text"), directory))
        .isEqualTo(expectedRowGroupCount * 2048L);
    checkRows(sql, plan, 0);
  }

  @Test
  void doesNotPruneBelowAVolatileCall() {
    String sql =
        "SELECT r FROM (SELECT day_key, rand() AS r FROM facts) JOIN days USING (day_key) WHERE period = 4";
    JobPlan plan = PlanRunner.planQuery(sql, catalog, Map.of());

    assertThat(PlanRunner.countScannedRows(plan, List.of("facts"), directory))
        .isEqualTo(FACT_ROW_COUNT);
  }

  @Test
  void spreadsAdjacentPartitionsOverTheTasksOfAnAggregation() throws SQLException {
    String source = " FROM daily WHERE period IN (SELECT period FROM days WHERE day_key < 16)";
    JobPlan plan = PlanRunner.planQuery("SELECT sum(id)" + source, catalog, Map.of());

    assertThat(listPeriods(plan)).isEqualTo("0842619537");
    checkRows("SELECT sum(id)" + source, plan, 0);
    assertThat(listPeriods(PlanRunner.planQuery("SELECT id" + source, catalog, Map.of())))
        .isEqualTo("0123456789");
  }

  /** Returns the partition value of each scanned file of daily, in the order of the plan. */
  private static String listPeriods(JobPlan plan) {
    return PlanScans.listScans(plan).stream()
        .filter(scan -> scan.tableName().equals("daily"))
        .flatMap(scan -> scan.getFileList().streamFiles())
        .map(file -> file.partitionValues().get("period").value())
        .collect(Collectors.joining());
  }

  @Test
  void keepsRowIdsWhenItPrunes() throws SQLException {
    String sql =
        """
        SELECT note, rank() OVER (PARTITION BY item ORDER BY id)
        FROM facts JOIN days USING (day_key) WHERE period IN (3, 8)""";
    JobPlan plan =
        PlanRunner.planQuery(
            sql, catalog, Map.of("scan.tasks", "3", "scan.late_materialization", "always"));

    assertThat(Explainer.formatText(plan)).contains("RowLookup");
    checkRows(sql, plan, 0);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1 | SELECT (SELECT count(*) FROM facts WHERE quantity < 3), (SELECT sum(item) FROM facts WHERE quantity > 5), (SELECT max(item) FROM facts WHERE quantity > 50)
          1 | SELECT (SELECT sum(90 % quantity) FROM facts WHERE quantity > 0), (SELECT count(*) FROM facts WHERE quantity = 0)
          2 | SELECT (SELECT count(*) FROM facts WHERE quantity > 0 AND 90 % quantity = 0), (SELECT count(*) FROM facts WHERE quantity = 0)
          1 | SELECT * FROM (SELECT count(*) a FROM facts JOIN items USING (item) WHERE brand = 1), (SELECT count(*) b FROM facts JOIN items USING (item) WHERE brand = 2)
          1 | SELECT * FROM (SELECT item, sum(quantity) s FROM facts GROUP BY item) WHERE s > (SELECT avg(s) FROM (SELECT sum(quantity) s FROM facts GROUP BY item))
          2 | SELECT item, count(*) FROM facts WHERE quantity = 1 GROUP BY item UNION ALL SELECT item, count(*) FROM facts WHERE quantity = 2 GROUP BY item
          2 | SELECT (SELECT count(*) FROM facts WHERE rand() < 2), (SELECT count(*) FROM facts WHERE rand() < 2)
          """)
  void sharesTheScansOfAggregations(int expectedScanCount, String sql) throws SQLException {
    JobPlan plan = PlanRunner.planQuery(sql, catalog, Map.of());

    assertThat(Explainer.formatText(plan).lines().filter(line -> line.contains("Scan facts")))
        .hasSize(expectedScanCount);
    checkRows(sql.replace("rand()", "random()"), plan, 0);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          32m | PROBE_SEMI | SELECT * FROM (SELECT item, max(note) FROM facts GROUP BY item UNION ALL SELECT quantity, note FROM facts) JOIN items USING (item) WHERE brand = 1
          32m | PROBE_SEMI | SELECT n, day_key FROM (SELECT ts, max(note) n FROM facts GROUP BY ts) JOIN days ON CAST(ts AS DATE) = day_date WHERE period = 1
          16k | bit_or     | SELECT note, title FROM facts JOIN items USING (item) WHERE brand = 1
          16k | bit_or     | SELECT note, period FROM facts JOIN days ON facts.day_key IS NOT DISTINCT FROM days.day_key AND facts.day_name >= days.day_name WHERE period % 4 = 0
          16k | bit_or     | SELECT note, period FROM facts JOIN days USING (day_name, day_key) WHERE period = 4
          """)
  void filtersAFactTableBeforeItsShuffle(String threshold, String expectedOperator, String sql)
      throws SQLException {
    JobPlan plan =
        PlanRunner.planQuery(
            sql,
            new ScaledCatalog(catalog, name -> name.equals("facts") ? 1000L : 200L),
            Map.of("join.broadcast_threshold", threshold, "shuffle.partitions", "3"));

    assertThat(Explainer.formatText(plan)).contains(expectedOperator);
    checkRows(sql, plan, 0);
  }

  @Test
  void boundsTaskCountsByTheSizeOfTheInput() {
    String sql =
        """
        SELECT a.note, b.note, c.note, count(*) FROM facts a JOIN facts b USING (quantity)
        JOIN facts c USING (quantity) GROUP BY ALL""";

    assertThat(PlanRunner.planQuery(sql, catalog, Map.of()).stages())
        .extracting(StagePlan::taskCount)
        .allMatch(taskCount -> taskCount <= 16);
  }

  @Test
  void addsTheDistinctCountsOfDisjointRowGroups() {
    Catalog.Table facts = catalog.findTable("facts", null);

    assertThat(facts.estimateStatistics(1).distinctCount()).isEqualTo(80);
    assertThat(facts.estimateStatistics(5).distinctCount()).isEqualTo(10);
  }

  static IntStream listSeeds() {
    int firstSeed = Integer.getInteger("lineal.first_seed", 0);
    return IntStream.range(firstSeed, firstSeed + Integer.getInteger("lineal.query_count", 40));
  }

  /** Combines aggregations whose sources are equal, and whose filters and calls vary. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesDuckDbOnSimilarAggregations(int seed) throws SQLException {
    Random random = new Random(new SplittableRandom(seed).nextLong());
    String source =
        chooseElement(
            random,
            "facts",
            "facts JOIN (SELECT item, brand FROM items WHERE %2$s) USING (item)",
            "facts JOIN (SELECT day_key FROM days WHERE period %% 3 = %1$d) USING (day_key)",
            "facts SEMI JOIN (SELECT item FROM items WHERE %2$s) USING (item)",
            "facts ANTI JOIN (SELECT item FROM items WHERE %2$s) USING (item)",
            "facts LEFT JOIN (SELECT item, 1 AS one FROM items WHERE %2$s) USING (item)",
            "(SELECT item + %1$d AS item, quantity, day_key FROM facts)",
            "(SELECT item, day_key, min(quantity) AS quantity FROM facts WHERE id > %1$d GROUP BY ALL)");
    String key = chooseElement(random, "", "", "day_key");
    String sql =
        IntStream.range(0, random.nextInt(2, 5))
            .mapToObj(_ -> generateAggregation(random, source, key))
            .collect(Collectors.joining(" UNION ALL "));
    long factor = chooseElement(random, 1L, 1000L);
    Map<String, String> settings =
        Map.of(
            "join.broadcast_threshold", chooseElement(random, "0", "16k", "32m"),
            "shuffle.partitions", chooseElement(random, "1", "3"),
            "scan.tasks", chooseElement(random, "1", "4"));

    checkRows(
        sql, PlanRunner.planQuery(sql, new ScaledCatalog(catalog, _ -> factor), settings), seed);
  }

  private static String generateAggregation(Random random, String source, String key) {
    String filter =
        chooseElement(
            random,
            "quantity > 0",
            "quantity > 0",
            "quantity > 0 AND item < 100",
            "quantity > 4 OR (quantity = 1 AND item IS NULL)",
            "quantity > 0 AND day_key BETWEEN 10 AND 30",
            "quantity > 0 AND quantity * 2 < 9",
            "quantity > 50");
    String call =
        chooseElement(
            random,
            "count(*)",
            "count(item)",
            "sum(100 % quantity)",
            "max(item * quantity)",
            "count(DISTINCT item)",
            "sum(quantity) FILTER (WHERE 12 % quantity = 0)");
    return "SELECT %s, %s FROM %s WHERE %s %s"
        .formatted(
            key.isEmpty() ? "0" : key,
            call,
            source.formatted(
                random.nextInt(2), chooseElement(random, "brand = 1", "brand = 1", "brand > 4")),
            filter,
            key.isEmpty() ? "" : "GROUP BY " + key);
  }

  /** Without memory, a broadcast table is not built, and so prunes nothing. */
  private static void checkRows(String sql, JobPlan plan, int seed) throws SQLException {
    List<String> expected = formatRows(reference.runQuery(sql));
    for (long memoryBytes : new long[] {1L << 30, 0}) {
      assertThat(formatRows(PlanRunner.runPlan(plan, seed, memoryBytes, directory).rows()))
          .as("memory %d: %s%n%s", memoryBytes, sql, Explainer.formatText(plan))
          .isEqualTo(expected);
    }
  }

  private static List<String> formatRows(List<List<Object>> rows) {
    return ReferenceDatabase.formatRows(rows).stream().sorted().toList();
  }

  @SafeVarargs
  private static <T> T chooseElement(Random random, T... values) {
    return values[random.nextInt(values.length)];
  }
}
