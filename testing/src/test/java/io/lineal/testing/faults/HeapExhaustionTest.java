package io.lineal.testing.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.core.error.ErrorCode;
import io.lineal.storage.Uris;
import io.lineal.testing.faults.workload.FunctionJars;
import io.lineal.testing.process.LinealCommand;
import io.lineal.testing.process.ProcessCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class HeapExhaustionTest {
  @TempDir Path directory;

  @Test
  @ExpectedToFail(
      value = "A user function's allocations are not reserved",
      withExceptions = AssertionError.class)
  void aFunctionThatExhaustsTheHeapFailsOnlyItsJob() throws Exception {
    Path jar =
        Files.write(directory.resolve("crash.jar"), FunctionJars.createJar(CrashFunctions.class));
    try (ProcessCluster cluster =
        new ProcessCluster(
            LinealCommand.DEFAULT,
            directory.resolve("cluster"),
            "--workers=1",
            "--worker-cores=1",
            "--worker-memory=256m")) {
      JobService client = cluster.createClient();
      cluster.waitForWorkers();
      long processId = client.getClusterStatus().workers().getFirst().pid();
      ProcessHandle worker = ProcessHandle.of(processId).orElseThrow();
      String sql = "SELECT allocate_mebibytes(id + 1000) FROM range(1)";
      String jobId =
          client
              .submitJob(
                  new JobRequest(
                      sql,
                      Map.of(),
                      null,
                      Map.of(),
                      Map.of(),
                      List.of(Uris.convertToUri(jar)),
                      null))
              .jobId();

      ErrorCode code = null;
      while (code == null && worker.isAlive()) {
        code = client.waitForJob(jobId, Duration.ofMillis(100)).errorCode();
      }

      assertThat(worker.isAlive()).isTrue();
      assertThat(code).isEqualTo(ErrorCode.OUT_OF_MEMORY);
    }
  }
}
