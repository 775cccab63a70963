package io.lineal.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.simulator.model.RemovedProtection;
import io.lineal.simulator.model.SimulatedClient;
import io.lineal.simulator.model.SimulatedWorker;
import io.lineal.simulator.model.Simulation;
import io.lineal.simulator.plan.StageGraphBuilder;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Faults that never heal. The rest of the cluster must finish the job without the faulty part. */
class PermanentFaultTest {
  private static final long FOREVER_MILLIS = 100_000_000;
  private static final int SEED_COUNT = 60;

  enum Fault {
    CANNOT_FETCH,
    CANNOT_SERVE,
    ISOLATED_FROM_PEERS,
    CLUSTER_SPLIT_IN_HALF,
    ISOLATED_FROM_LEADER,
    PAUSED,
    DISK_FULL
  }

  private static void injectFault(Fault fault, List<SimulatedWorker> workers) {
    SimulatedWorker first = workers.getFirst();
    switch (fault) {
      case CANNOT_FETCH -> partitionWorkers(workers, 1, true, false);
      case CANNOT_SERVE -> partitionWorkers(workers, 1, false, true);
      case ISOLATED_FROM_PEERS -> partitionWorkers(workers, 1, true, true);
      case CLUSTER_SPLIT_IN_HALF -> partitionWorkers(workers, workers.size() / 2, true, true);
      case ISOLATED_FROM_LEADER -> first.partitionFromLeader(true, FOREVER_MILLIS);
      case PAUSED -> first.pauseProcess(FOREVER_MILLIS);
      case DISK_FULL -> first.fillDisk(FOREVER_MILLIS);
    }
  }

  /** Cuts the fetches from and to the first {@code sideSize} workers. */
  private static void partitionWorkers(
      List<SimulatedWorker> workers, int sideSize, boolean outgoing, boolean incoming) {
    for (SimulatedWorker inside : workers.subList(0, sideSize)) {
      for (SimulatedWorker outside : workers.subList(sideSize, workers.size())) {
        inside.partitionFromPeer(outside, outgoing ? FOREVER_MILLIS : 0);
        outside.partitionFromPeer(inside, incoming ? FOREVER_MILLIS : 0);
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void theJobCommitsWithDefaultSettings(Fault fault) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Simulation simulation = new Simulation(seed, 2 + seed % 11, 2, RemovedProtection.NONE, true);
      SimulatedClient client =
          simulation.submitJob(StageGraphBuilder.createAttributionJob(48).buildPlan());
      simulation.getLoop().runFor(20L * seed);

      injectFault(fault, simulation.getWorkers());
      simulation.getLoop().runUntil(simulation::haveAllJobsEnded, 600_000);

      JobStatus status = Objects.requireNonNull(client.findStatus());
      assertThat(status.state())
          .as("seed %d: %s", seed, status.errorMessage())
          .isEqualTo(JobState.SUCCEEDED);
      if (fault == Fault.CANNOT_FETCH || fault == Fault.DISK_FULL) {
        assertThat(status.rollbackCount()).as("seed %d, in which no output is lost", seed).isZero();
      }
    }
  }
}
