package io.lineal.benchmarks.reference;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.cli.demo.AttributionWorkload;
import io.lineal.cli.demo.GeneratedLogs;
import io.lineal.cli.launch.Engine;
import io.lineal.cli.launch.ScratchDirectory;
import io.lineal.cli.launch.StandaloneEngine;
import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.storage.Uris;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AttributionReferenceTest {
  private static final long CLICK_COUNT = 30_011;
  private static final int SEED = 5;

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"SIMPLE,1", "REALISTIC,1", "REALISTIC_BIGINT,1", "REALISTIC,7"})
  void predictsSummaryOfMainJob(GeneratedLogs logs, int sampleInterval) throws IOException {
    GeneratedRows rows =
        logs == GeneratedLogs.SIMPLE
            ? new SimpleRows(CLICK_COUNT, SEED)
            : new RealisticRows(CLICK_COUNT, SEED, logs == GeneratedLogs.REALISTIC);
    String warehouse = Uris.convertToUri(directory.resolve("warehouse"));
    StringJoiner summary = new StringJoiner(",");

    try (Engine engine =
        StandaloneEngine.startInProcess(warehouse, ScratchDirectory.create(directory), 2)) {
      runJob(engine, logs.createRequest(CLICK_COUNT, SEED, warehouse, Map.of()));
      runJob(engine, AttributionWorkload.createAttributionRequest(warehouse));
      String query =
          Files.readString(Path.of("cluster/summary.sql"))
              .replace("% 1 = 0", "% " + sampleInterval + " = 0");
      String jobId = runJob(engine, new JobRequest(query, Map.of(), warehouse)).jobId();
      engine
          .getJobService()
          .readResult(jobId, 0, row -> row.forEach(value -> summary.add(String.valueOf(value))));
    }

    assertThat(summary)
        .hasToString(new AttributionReference(rows, sampleInterval).computeSummary());
  }

  @Test
  void visitorsOfALargeInputExceedAnInt() {
    GeneratedRows rows = new RealisticRows(14_400_000_000L, SEED, true);

    assertThat(LongStream.range(0, 1000).map(rows::getClickVisitor).max().orElseThrow())
        .isBetween((long) Integer.MAX_VALUE, rows.getVisitorCount());
  }

  private static JobStatus runJob(Engine engine, JobRequest request) {
    JobService service = engine.getJobService();
    JobStatus status =
        service.followJob(service.submitJob(request).jobId(), Engine.PROGRESS_INTERVAL, _ -> {});
    assertThat(status.state()).as(status.errorMessage()).isEqualTo(JobState.SUCCEEDED);
    return status;
  }
}
