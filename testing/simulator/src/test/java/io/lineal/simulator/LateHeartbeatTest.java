package io.lineal.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LateHeartbeatTest {
  @Test
  void lateReplacementsRaiseOnlyTheirOwnPermittedSilence() {
    ManualCluster cluster = new ManualCluster(60);
    cluster.advanceTime(60_000);
    List<Long> newWorkerIds = Stream.generate(cluster::addWorker).limit(5).toList();
    newWorkerIds.forEach(cluster::pauseWorker);
    cluster.advanceTime(1500);
    newWorkerIds.forEach(cluster::resumeWorker);
    cluster.advanceTime(250);

    cluster.pauseWorker(1);
    newWorkerIds.forEach(cluster::pauseWorker);
    cluster.advanceTime(1000);

    assertThat(cluster.getWorkerStates().getFirst()).isEqualTo("SUSPECTED");
    assertThat(cluster.getWorkerStates().subList(1, 65)).containsOnly("ACTIVE");
  }
}
