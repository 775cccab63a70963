package io.lineal.coordinator.standalone;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.coordinator.common.CoordinatorClock;
import io.lineal.coordinator.common.RunLock;
import io.lineal.coordinator.common.StateLayout;
import io.lineal.coordinator.metrics.CoordinatorMetrics;
import io.lineal.coordinator.term.LeaderContext;
import io.lineal.coordinator.term.RejectedEntries;
import io.lineal.scheduler.api.SchedulerConfig;
import io.lineal.storage.Store;
import io.lineal.storage.Stores;
import io.lineal.storage.Uris;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.HashSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a live run cleans after its start. The time of its heartbeat stands for the clock. */
class AbandonedRunsTest {
  private final Store store = Stores.create();
  private Instant storeTime = Instant.now();
  private RunDirectory ownRun;
  private RunDirectory otherRun;
  private AbandonedRuns abandonedRuns;

  @BeforeEach
  void createRuns(@TempDir Path directory) {
    ownRun = new RunDirectory(store, Uris.convertToUri(directory.resolve("runs/own")));
    otherRun = new RunDirectory(store, Uris.convertToUri(directory.resolve("runs/other")));
    ownRun.writeHeartbeat();
    otherRun.writeHeartbeat();
    LeaderContext context =
        new LeaderContext(
            "own",
            store,
            new StateLayout(ownRun.uri()),
            SchedulerConfig.DEFAULT,
            new CoordinatorMetrics(),
            new RejectedEntries(),
            new HashSet<>(),
            true,
            false,
            CoordinatorClock.SYSTEM);
    abandonedRuns = new AbandonedRuns(context, ownRun, new KeyedRuns(ownRun));
  }

  @Test
  void repeatsAFailedCleanup() throws IOException {
    RunLock.createLock(otherRun.uri()).close();
    Path obstacle = Files.createFile(Uris.convertToPath(otherRun.uri()).resolve("log"));
    pollRuns(1);
    assertThat(otherRun.findHeartbeat()).isNotNull();

    Files.delete(obstacle);
    pollRuns(6);

    assertThat(Uris.convertToPath(otherRun.uri())).doesNotExist();
  }

  @Test
  void cleansARunOfAnotherMachineOnceItsHeartbeatHasExpired() throws IOException {
    pollRuns(14);
    assertThat(otherRun.findHeartbeat()).isNotNull();

    pollRuns(14);

    assertThat(otherRun.findHeartbeat()).isNull();
  }

  @Test
  void keepsARunWhoseHeartbeatHasExpiredDuringAnOutage() throws IOException {
    pollRuns(5);
    storeTime = storeTime.plusSeconds(600);

    pollRuns(5);

    assertThat(otherRun.findHeartbeat()).isNotNull();
  }

  private void pollRuns(int pollCount) throws IOException {
    for (int index = 0; index < pollCount; index++) {
      storeTime = storeTime.plusSeconds(20);
      Files.setLastModifiedTime(
          Uris.convertToPath(ownRun.uri()).resolve("heartbeat"), FileTime.from(storeTime));
      abandonedRuns.cleanNewlyKilledRuns();
    }
  }
}
