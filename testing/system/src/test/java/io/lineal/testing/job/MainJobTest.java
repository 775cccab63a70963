package io.lineal.testing.job;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.lineal.core.Serialization;
import io.lineal.testing.process.AttributionData;
import io.lineal.testing.process.LinealCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the main job through the command line. The checker reads the table with PyIceberg. */
class MainJobTest {
  private static final LinealCommand LINEAL = LinealCommand.DEFAULT;

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "1000, --workers=4",
    "1000, --worker-cores=2",
    "300000, --workers=2",
    "300000, --set=shuffle.partitions=60000",
    "300000, --set=join.broadcast_threshold=0"
  })
  void commitsOutputThatMatchesReference(long clickCount, String option) throws IOException {
    AttributionData data = AttributionData.generateData(directory.resolve("data"), clickCount, 7);
    Path report = directory.resolve("report.json");

    runAndCheck(data, option, "--report=" + report);

    JsonNode status = Serialization.JSON.readTree(report.toFile());
    assertThat(status.get("state").asText()).isEqualTo("SUCCEEDED");
    assertThat(status.get("rollback_count").asInt()).isZero();
    assertThat(status.get("stages").findValuesAsText("attempt_count")).containsOnly("1");
  }

  @Test
  void commitsClicksWithoutCreditsWhenOrdersAreEmpty() throws IOException, SQLException {
    AttributionData data = AttributionData.generateData(directory.resolve("data"), 50_000, 8);
    Path orders = data.directory().resolve("orders");
    Path allOrders = Files.move(orders, directory.resolve("all-orders"));
    Files.createDirectory(orders);
    try (var connection = DriverManager.getConnection("jdbc:duckdb:");
        var statement = connection.createStatement()) {
      statement.execute(
          "COPY (FROM '%s/*.parquet' LIMIT 0) TO '%s/empty.parquet'".formatted(allOrders, orders));
    }

    runAndCheck(data, "--workers=2");
  }

  @Test
  void generatesSameRowsForAnyTaskCount() {
    List<String> summaries = new ArrayList<>();
    for (int taskCount : List.of(1, 7)) {
      Path output = directory.resolve("generated-" + taskCount);
      LINEAL
          .runCommand(
              "generate",
              "--clicks=100000",
              "--seed=3",
              "--output=" + output,
              "--set=scan.tasks=" + taskCount)
          .getCheckedOutput();
      summaries.add(
          LINEAL
              .runCommand(
                  "query",
                  "SELECT count(*), sum(hash(click_id, visitor_id, landing_url, click_ts)) FROM c",
                  "--table=c=" + output.resolve("clicks"),
                  "--format=csv")
              .getCheckedOutput());
    }

    assertThat(summaries.getFirst()).contains("\n100000,").isEqualTo(summaries.getLast());
    runAndCheck(new AttributionData(directory.resolve("generated-7")));
  }

  @Test
  void explainsSixStagesAndTracesSaltToRand() throws IOException {
    AttributionData data = AttributionData.generateData(directory.resolve("data"), 5_000_000, 9);
    String warehouse = "--warehouse=" + directory.resolve("warehouse");
    String threshold = "--set=join.broadcast_threshold=4m";

    JsonNode stages =
        Serialization.JSON
            .readTree(
                LINEAL
                    .runCommand(
                        data.createArguments("explain", warehouse, threshold, "--format=json"))
                    .getCheckedOutput())
            .get("stages");
    String text =
        LINEAL.runCommand(data.createArguments("explain", warehouse, threshold)).getCheckedOutput();

    assertThat(stages.valueStream().filter(stage -> stage.get("task_count").asInt() > 1))
        .hasSize(6);
    assertThat(
            stages
                .valueStream()
                .filter(stage -> !stage.get("determinism").asText().equals("DETERMINISTIC"))
                .map(stage -> stage.get("id") + " " + stage.get("determinism").asText()))
        .containsExactly("3 RANDOM");
    assertThat(text).contains("salt <- draw <- RAND() at 11:64, stage 3");
  }

  @Test
  void demoShowsRollbackAndVerifiesResult() {
    LinealCommand.Result result = LINEAL.runCommand("demo");

    assertThat(result.getCheckedOutput()).contains("is RANDOM", "Verified: 0 differing rows");
    assertThat(result.errorOutput()).contains("Killed worker", "ROLLBACK");
  }

  private void runAndCheck(AttributionData data, String... options) {
    Path warehouse = directory.resolve("warehouse");
    List<String> arguments = data.createArguments("run", options);
    arguments.add("--warehouse=" + warehouse);
    LINEAL.runCommand(arguments).getCheckedOutput();
    assertThat(data.checkOutput(warehouse).getCheckedOutput())
        .contains("output matches the reference");
  }
}
