package io.lineal.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobRequest;
import io.lineal.client.JobStatus;
import io.lineal.coordinator.common.CoordinatorClock;
import io.lineal.coordinator.common.CoordinatorConfig;
import io.lineal.rpc.TransportSecurity;
import io.lineal.storage.StoreMetrics;
import io.lineal.storage.Uris;
import io.lineal.storage.file.FileStore;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InjectedClockTest {
  private static final Instant TIME = Instant.parse("2031-05-06T07:08:09Z");

  @Test
  void jobIsSubmittedAtTheTimeOfTheInjectedClock(@TempDir Path directory) {
    CoordinatorClock clock =
        new CoordinatorClock() {
          @Override
          public long readNanos() {
            return SYSTEM.readNanos();
          }

          @Override
          public Instant readInstant() {
            return TIME;
          }
        };
    CoordinatorConfig config =
        CoordinatorConfig.createStandalone(Uris.convertToUri(directory), TransportSecurity.NONE, 1);
    StoreMetrics metrics = new StoreMetrics();

    try (Coordinator coordinator =
        new Coordinator(config, new FileStore(metrics), metrics, clock)) {
      JobStatus status =
          coordinator.getJobService().submitJob(new JobRequest("SELECT 1", Map.of(), null));

      assertThat(status.jobId()).startsWith("20310506-070809");
    }
  }
}
