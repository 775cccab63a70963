package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.cli.demo.GeneratedLogs;
import io.lineal.client.JobRequest;
import io.lineal.client.JobStatus;
import io.lineal.client.StageStatus;
import io.lineal.core.plan.Determinism;
import io.lineal.planner.logical.Lists;
import io.lineal.testing.process.LinealCommand;
import io.lineal.testing.tables.LinealWarehouse;
import io.lineal.testsupport.Slow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Each spelling of the main job in benchmarks/variants keeps its wide columns out of the shuffles,
 * and has the rows of the plan that defers nothing.
 */
@Slow
class VariantPlanTest {
  /** Relative to the input files. Shuffles on one machine are uncompressed. */
  private static final double MAX_SHUFFLE_RATIO = 1;

  private static final double MAX_RANDOM_RATIO = 0.1;

  /** A sorted output moves its wide rows once, and text has a stored copy. */
  private static final Map<String, Double> OTHER_SHUFFLE_RATIOS =
      Map.of("partitioned_sorted", 2.2, "json_lines", 2.2);

  /** Half of the clicks have an order, and so enter the random stage. */
  private static final Map<String, Double> OTHER_RANDOM_RATIOS = Map.of("many_orders", 0.2);

  private static final int CLICK_COUNT = 300_000;

  /** The columns whose values depend on the draws or on the job. */
  private static final Set<String> RANDOM_COLUMNS =
      Set.of("salt", "attempt_tag", "min_attempt_tag", "max_attempt_tag");

  private static final String DERIVED_TABLES =
      """
      CREATE TABLE campaigns AS
      SELECT DISTINCT campaign_id, concat('campaign-', left(md5(string(campaign_id)), 12)) campaign_name,
        campaign_id % 900 advertiser_id FROM clicks WHERE campaign_id IS NOT NULL;
      CREATE TABLE many_orders AS
      SELECT concat(click_id, 'o') order_id, visitor_id, click_ts + INTERVAL '1' HOUR order_ts,
        CAST(9.5 AS DECIMAL(12, 2)) revenue, 'completed' status
      FROM clicks LEFT ANTI JOIN (SELECT visitor_id FROM clicks GROUP BY 1 HAVING count(*) > 50) USING (visitor_id)
      WHERE hash(click_id) % 2 = 0;
      CREATE TABLE web_clicks AS SELECT * FROM clicks WHERE hour(click_ts) % 2 = 0;
      CREATE TABLE app_clicks AS SELECT * FROM clicks WHERE hour(click_ts) % 2 = 1;
      CREATE TABLE nested_clicks AS
      SELECT * EXCEPT (channel, country, user_agent), named_struct('channel', channel, 'country', country) context,
        map('source', regexp_extract(landing_url, 'utm_source=([^&]*)', 1), 'medium', channel) parameters FROM clicks;
      CREATE TABLE previous_clicks AS
      SELECT *, bigint(NULL) order_count, CAST(NULL AS DECIMAL(22, 2)) revenue, 0 salt, bigint(NULL) attempt_tag,
        bigint(NULL) min_attempt_tag, bigint(NULL) max_attempt_tag
      FROM (SELECT DISTINCT * EXCEPT (is_valid, user_agent) FROM clicks
            WHERE click_ts < '2026-12-30' AND (is_valid OR hash(click_id) % 6 = 0));
      INSERT OVERWRITE DIRECTORY '${data}/json_clicks' USING json OPTIONS (compression 'gzip') TABLE clicks""";

  @TempDir static Path directory;
  private static LinealWarehouse warehouse;

  @BeforeAll
  static void generateInput() throws IOException {
    warehouse = new LinealWarehouse(directory);
    warehouse.runJob(
        GeneratedLogs.REALISTIC.createRequest(CLICK_COUNT, 54, warehouse.getUri(), Map.of()));
    runScript(DERIVED_TABLES, Map.of());
  }

  @AfterAll
  static void stopEngine() throws IOException {
    warehouse.close();
  }

  static List<String> listVariants() throws IOException {
    try (Stream<Path> files = Files.list(LinealCommand.HOME.resolve("benchmarks/variants"))) {
      return files.map(file -> file.getFileName().toString().replace(".sql", "")).sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listVariants")
  void variantHasANarrowPlan(String name) throws IOException {
    // The files shrink with the input, so that the write takes the plan of a large one.
    String sql =
        Files.readString(LinealCommand.HOME.resolve("benchmarks/variants/" + name + ".sql"))
            .replace(
                "(days(click_ts))",
                "(days(click_ts)) TBLPROPERTIES ('write.target-file-size-bytes' = '8000000')");
    JobStatus wideJob = runVariant(sql, Map.of("scan.late_materialization", "never"));
    List<String> expected = summarizeOutputs(wideJob);
    JobStatus job = runVariant(sql, Map.of());
    assertThat(summarizeOutputs(job)).isNotEmpty().isEqualTo(expected);

    double inputBytes = (double) sumInputBytes(sql);
    BiConsumer<Predicate<StageStatus>, Double> checkLimit =
        (isCounted, limit) -> {
          double ratio = sumShuffleBytes(job, isCounted) / inputBytes;
          System.out.printf("%s: shuffle ratio %.3f, limit %s%n", name, ratio, limit);
          assertThat(ratio).as("shuffle ratio of " + name).isPositive().isLessThanOrEqualTo(limit);
          // A limit that the plan without deferral meets would detect no regression.
          assertThat(sumShuffleBytes(wideJob, isCounted) / inputBytes)
              .as("shuffle ratio of %s without deferral", name)
              .isGreaterThan(limit);
        };
    checkLimit.accept(_ -> true, OTHER_SHUFFLE_RATIOS.getOrDefault(name, MAX_SHUFFLE_RATIO));
    checkLimit.accept(
        stage -> stage.determinism() == Determinism.RANDOM,
        OTHER_RANDOM_RATIOS.getOrDefault(name, MAX_RANDOM_RATIO));
  }

  private static JobStatus runVariant(String sql, Map<String, String> settings) {
    warehouse.runJob(
        "DROP TABLE IF EXISTS attributed_clicks; DROP TABLE IF EXISTS campaign_report");
    if (sql.contains("MERGE INTO")) {
      warehouse.runJob("CREATE TABLE attributed_clicks AS TABLE previous_clicks");
    }
    return runScript(sql, settings);
  }

  private static JobStatus runScript(String sql, Map<String, String> settings) {
    return warehouse.runJob(
        new JobRequest(sql.replace("${data}", directory.toString()), Map.of(), warehouse.getUri())
            .withSettings(settings));
  }

  private static List<String> summarizeOutputs(JobStatus job) {
    return Lists.flatMap(
        job.outputs(),
        output -> {
          String columns =
              warehouse.loadMetadata(output.table()).schema().columns().stream()
                  .filter(column -> !RANDOM_COLUMNS.contains(column.name()))
                  .map(
                      column ->
                          column.type().isMapType()
                              ? "string(" + column.name() + ")"
                              : column.name())
                  .collect(Collectors.joining(", "));
          return warehouse.readRows(
              "SELECT count(*), sum(bigint(hash(%s))) FROM %s".formatted(columns, output.table()));
        });
  }

  private static long sumInputBytes(String sql) throws IOException {
    Set<String> names =
        Pattern.compile("(?:FROM |JOIN |INTO |TABLE `)(\\w*clicks|\\w*orders|campaigns)\\b")
            .matcher(sql)
            .results()
            .map(match -> match.group(1).replace("attributed", "previous"))
            .collect(Collectors.toSet());
    if (!sql.contains("MERGE INTO")) {
      names.remove("previous_clicks");
    }
    long byteCount = 0;
    for (String name : names) {
      Path files =
          directory.resolve(name.equals("json_clicks") ? name : "warehouse/" + name + "/data");
      if (Files.exists(files)) {
        try (Stream<Path> paths = Files.walk(files)) {
          byteCount +=
              paths.filter(Files::isRegularFile).mapToLong(path -> path.toFile().length()).sum();
        }
      }
    }
    return byteCount;
  }

  private static long sumShuffleBytes(JobStatus job, Predicate<StageStatus> isCounted) {
    List<Integer> readIds = Lists.flatMap(job.stages(), StageStatus::inputStageIds);
    return job.stages().stream()
        .filter(stage -> readIds.contains(stage.id()) && isCounted.test(stage))
        .mapToLong(StageStatus::outputBytes)
        .sum();
  }
}
