package io.lineal.testing.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.cli.launch.Engine;
import io.lineal.cli.launch.ScratchDirectory;
import io.lineal.cli.launch.StandaloneEngine;
import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.client.JobState;
import io.lineal.functions.user.UserFunction;
import io.lineal.storage.Uris;
import io.lineal.testing.faults.workload.FunctionJars;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cancelled job returns its slots, whatever its user functions do. */
public class BlockedFunctionTest {
  private static final Semaphore CALL_STARTED = new Semaphore(0);
  private static final Semaphore CALL_PERMIT = new Semaphore(0);

  @TempDir Path directory;

  @UserFunction(name = "block_call")
  public static boolean blockCall(boolean interruptible) throws InterruptedException {
    CALL_STARTED.release();
    if (interruptible) {
      CALL_PERMIT.acquire();
    } else {
      CALL_PERMIT.acquireUninterruptibly();
    }
    return true;
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  @Timeout(120)
  void theNextJobGetsTheSlot(boolean interruptible) throws Exception {
    Path jar =
        Files.write(directory.resolve("a.jar"), FunctionJars.createJar(BlockedFunctionTest.class));
    try (Engine engine =
        StandaloneEngine.startInProcess(null, ScratchDirectory.create(directory), 1)) {
      JobService service = engine.getJobService();
      CALL_STARTED.drainPermits();
      String sql = "SELECT block_call(%s) FROM range(1)".formatted(interruptible);
      String blockedId =
          service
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
      CALL_STARTED.acquire();
      service.cancelJob(blockedId);

      String nextId =
          service.submitJob(new JobRequest("SELECT sum(id) FROM range(9)", Map.of(), null)).jobId();

      assertThat(service.waitForJob(nextId, Duration.ofSeconds(30)).state())
          .isEqualTo(JobState.SUCCEEDED);
    } finally {
      CALL_PERMIT.release(CALL_PERMIT.getQueueLength());
    }
  }
}
