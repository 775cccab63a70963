package io.lineal.testing.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobRequest;
import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.client.StageStatus;
import io.lineal.core.plan.Determinism;
import io.lineal.testing.process.AttributionData;
import io.lineal.testing.process.LinealCommand;
import io.lineal.testing.process.ProcessCluster;
import io.lineal.testing.tables.LinealWarehouse;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Kills a worker in the stages of a selection or a stored copy, and in those that read them. */
class RowSourceLossTest {
  private static final String COLUMNS =
      "click_id, visitor_id, campaign_id, channel, country, landing_url, cost_micros, click_ts";

  /** Spellings of the main job's deduplication, all of which have its result. */
  enum Spelling {
    ROW_NUMBER(rankClicks("clicks")),
    /** The added copies lose their ties, which refutes the speculation. */
    UNEQUAL_TIES(
        rankClicks(
            """
            (TABLE clicks UNION ALL
             SELECT click_id, visitor_id, campaign_id, channel, country, concat(landing_url, 'x'),
               user_agent, cost_micros, click_ts, is_valid FROM clicks WHERE hash(click_id) % 9 = 0)""")),
    JSON("SELECT DISTINCT %s FROM json_clicks WHERE is_valid".formatted(COLUMNS));

    private final String query;

    Spelling(String query) {
      this.query = query;
    }

    private static String rankClicks(String input) {
      return "SELECT %s FROM %s WHERE is_valid QUALIFY row_number() OVER (PARTITION BY click_id ORDER BY click_ts DESC) = 1"
          .formatted(COLUMNS, input);
    }
  }

  @TempDir static Path directory;
  private static AttributionData data;
  private static ProcessCluster cluster;

  @TempDir Path warehouse;

  @BeforeAll
  static void startCluster() throws IOException {
    data = AttributionData.generateRealisticData(directory.resolve("data"), 400_000, 13);
    try (LinealWarehouse exporter = new LinealWarehouse(directory)) {
      exporter.runJob(
          new JobRequest(
              "INSERT OVERWRITE DIRECTORY '%s' USING json TABLE clicks"
                  .formatted(directory.resolve("json")),
              data.createRequest(directory, Map.of()).tables(),
              exporter.getUri()));
    }
    cluster =
        new ProcessCluster(
            LinealCommand.DEFAULT,
            directory.resolve("cluster"),
            "--workers=3",
            "--worker-cores=1",
            "--restart-delay=200ms");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  /** The killed worker has the most output of {@code lostStage}, and no checkpoint exists. */
  @ParameterizedTest
  @CsvSource({
    "ROW_NUMBER, auto, select 1 per key, scan clicks",
    "ROW_NUMBER, auto, write attributed_clicks, select 1 per key",
    "UNEQUAL_TIES, auto, write attributed_clicks, select 1 per key",
    "UNEQUAL_TIES, never, look up clicks, select 1 per key",
    "UNEQUAL_TIES, never, write attributed_clicks, top 1 per click_id",
    "JSON, auto, write attributed_clicks, scan json#"
  })
  void commitsOutputThatMatchesReference(
      Spelling spelling, String speculation, String killedStage, String lostStage)
      throws Exception {
    JobStatus status =
        KilledRun.runWithKill(
                cluster,
                createRequest(spelling, speculation),
                job -> findStage(job, killedStage),
                new LargestHolder(job -> findStage(job, lostStage), false))
            .finalStatus();

    assertThat(status.state()).as(status.errorMessage()).isEqualTo(JobState.SUCCEEDED);
    assertThat(findStage(status, lostStage).effectiveDeterminism())
        .isEqualTo(Determinism.DETERMINISTIC);
    assertThat(
            status.timeline().stream()
                .anyMatch(event -> event.kind().equals("SPECULATION_REFUTED")))
        .isEqualTo(spelling == Spelling.UNEQUAL_TIES && speculation.equals("auto"));
    // The check includes that all rows have one attempt tag.
    assertThat(data.checkOutput(warehouse).getCheckedOutput())
        .contains("output matches the reference");
  }

  private JobRequest createRequest(Spelling spelling, String speculation) throws IOException {
    JobRequest original = data.createRequest(warehouse, Map.of());
    String view =
        """
        CREATE TEMPORARY VIEW json_clicks (click_id STRING, visitor_id STRING, campaign_id INT,
          channel STRING, country STRING, landing_url STRING, user_agent STRING, cost_micros BIGINT,
          click_ts TIMESTAMP_NTZ, is_valid BOOLEAN) USING json OPTIONS (path '%s');
        """
            .formatted(directory.resolve("json"));
    String sql = original.sql().replaceFirst("(?s)SELECT DISTINCT.*?is_valid", spelling.query);
    return new JobRequest(view + sql, original.tables(), original.warehouse())
        .withSettings(
            Map.of(
                "checkpoint", "never",
                "scan.late_materialization", "exceptions",
                "distinct.speculation", speculation,
                "shuffle.prefetch", "never",
                "scan.tasks", "48",
                "shuffle.partitions", "48"));
  }

  private static StageStatus findStage(JobStatus status, String step) {
    return status.stages().stream()
        .filter(stage -> stage.description().contains(step))
        .findFirst()
        .orElseThrow();
  }
}
