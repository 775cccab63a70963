package io.lineal.testing.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.client.JobStatus;
import io.lineal.core.error.ErrorCode;
import io.lineal.storage.Uris;
import io.lineal.testing.faults.workload.FunctionJars;
import io.lineal.testing.process.LinealCommand;
import io.lineal.testing.process.ProcessCluster;
import io.lineal.testsupport.KnownIssue;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class HeapExhaustionTest {
  private Path jar;
  private ProcessCluster cluster;

  @BeforeAll
  void startCluster(@TempDir Path directory) throws Exception {
    jar =
        Files.write(
            directory.resolve("functions.jar"), FunctionJars.createJar(AllocatingFunctions.class));
    cluster =
        new ProcessCluster(
            LinealCommand.DEFAULT,
            directory.resolve("cluster"),
            "--workers=1",
            "--worker-cores=1",
            "--worker-memory=256m");
  }

  @AfterAll
  void stopCluster() throws Exception {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "array",
        "nested_arrays",
        "small_arrays",
        "large_arrays",
        "list",
        "map",
        "builder",
        "output_stream",
        "repeat",
        "buffer",
        "copy",
        "presized_list",
        "stream",
        "caught",
        "medium_arrays"
      })
  void aFunctionThatExhaustsTheHeapFailsOnlyItsJob(String method) throws Exception {
    assertThat(runAllocation(method, 20)).isNull();
    assertThat(runAllocation(method, 1000)).isEqualTo(ErrorCode.OUT_OF_MEMORY);
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.FAILURE,
      trigger =
          "A user function makes one call into the JDK that allocates more than the free heap, such as `String.join`",
      effect = "The worker dies")
  @ExpectedToFail(value = "The JDK's classes have no checks", withExceptions = AssertionError.class)
  void oneCallThatExhaustsTheHeapInsideTheJdkFailsOnlyItsJob() throws Exception {
    assertThat(runAllocation("join", 1000)).isEqualTo(ErrorCode.OUT_OF_MEMORY);
  }

  @ParameterizedTest
  @CsvSource({
    "garbage, 1000",
    "soft_cache, 1000",
    "pinned_soft_cache, 300",
    "small_arrays, 70",
    "presized_output_stream, 85",
    "presized_list, 80"
  })
  void aFunctionWhoseLiveDataFitsSucceeds(String method, int mebibytes) throws Exception {
    assertThat(runAllocation(method, mebibytes)).isNull();
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.FAILURE,
      trigger = "A user function's data nearly fills the heap",
      effect = "The job fails with `OUT_OF_MEMORY`, although the data would fit")
  @ExpectedToFail(value = "The checks keep a margin", withExceptions = AssertionError.class)
  void aFunctionWhoseLiveDataNearlyFillsTheHeapSucceeds() throws Exception {
    assertThat(runAllocation("small_arrays", 104)).isNull();
  }

  @Test
  @KnownIssue.SameAs("aFunctionWhoseLiveDataNearlyFillsTheHeapSucceeds")
  @ExpectedToFail(value = "The checks keep a margin", withExceptions = AssertionError.class)
  void aPresizedListThatNearlyFillsTheHeapSucceeds() throws Exception {
    assertThat(runAllocation("presized_list", 100)).isNull();
  }

  @Test
  void thousandsOfAggregatesFailOnlyTheirJob() throws Exception {
    List<String> names = IntStream.range(0, 2000).mapToObj(index -> "c" + index).toList();
    String sums =
        IntStream.range(0, names.size())
            .mapToObj(index -> "sum(id + %d) AS %s".formatted(index, names.get(index)))
            .collect(Collectors.joining(", "));
    String sql =
        "SELECT sum(greatest(%s)) FROM (SELECT id %% 10000, %s FROM range(10000) GROUP BY 1)"
            .formatted(String.join(", ", names), sums);

    assertThat(runQuery(sql)).isIn(null, ErrorCode.OUT_OF_MEMORY);
  }

  @Test
  void thousandsOfWindowFunctionsFailOnlyTheirJob() throws Exception {
    String maximums =
        IntStream.rangeClosed(1, 2500)
            .mapToObj("max(id) OVER (ORDER BY id ROWS %d PRECEDING)"::formatted)
            .collect(Collectors.joining(", "));
    String sql = "SELECT sum(n) FROM (SELECT greatest(%s) AS n FROM range(5000))";

    assertThat(runQuery(sql.formatted(maximums))).isIn(null, ErrorCode.OUT_OF_MEMORY);
  }

  private @Nullable ErrorCode runAllocation(String method, int mebibytes) throws Exception {
    return runQuery("SELECT allocate('%s', id + %d) FROM range(1)".formatted(method, mebibytes));
  }

  /** Returns the job's error code, and requires that the worker survives. */
  private @Nullable ErrorCode runQuery(String sql) throws Exception {
    JobService client = cluster.createClient();
    cluster.waitForWorkers();
    long processId = client.getClusterStatus().workers().getFirst().pid();
    ProcessHandle worker = ProcessHandle.of(processId).orElseThrow();
    JobStatus status =
        client.submitJob(
            new JobRequest(
                sql, Map.of(), null, Map.of(), Map.of(), List.of(Uris.convertToUri(jar)), null));
    while (!status.state().isTerminal() && worker.isAlive()) {
      status = client.waitForJob(status.jobId(), Duration.ofMillis(100));
    }
    if (!worker.isAlive()) {
      client.cancelJob(status.jobId());
      fail("The worker died");
    }
    return status.errorCode();
  }
}
