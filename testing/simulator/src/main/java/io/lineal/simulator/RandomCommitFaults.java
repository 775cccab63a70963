package io.lineal.simulator;

import io.lineal.core.error.ErrorCode;
import io.lineal.simulator.model.CommitFaults;
import io.lineal.simulator.model.Simulation;
import java.util.List;
import java.util.SplittableRandom;

/** Draws the faults of {@link Scenario#COMMIT_FAULTS}. */
final class RandomCommitFaults {
  private enum Fault {
    UNMOUNT_STATE,
    UNMOUNT_WAREHOUSE,
    REPLACE_REPLIES,
    MAINTAIN_TABLES,
    BACK_UP_LOG
  }

  static final long MAX_BACKUP_AGE_MILLIS = 2500;

  private final Simulation simulation;
  private final CommitFaults faults;
  private final SplittableRandom random;
  private final List<Fault> enabledFaults;

  /** A stale log cannot detect a stage that falsely claims to be deterministic. */
  RandomCommitFaults(Simulation simulation, SplittableRandom random, boolean hasMislabelledStage) {
    this.simulation = simulation;
    this.faults = simulation.getCommitFaults();
    this.random = random;
    Fault mainFault =
        hasMislabelledStage || random.nextBoolean() ? Fault.MAINTAIN_TABLES : Fault.BACK_UP_LOG;
    enabledFaults =
        List.of(
            Fault.UNMOUNT_STATE,
            Fault.UNMOUNT_WAREHOUSE,
            Fault.REPLACE_REPLIES,
            Fault.REPLACE_REPLIES,
            mainFault,
            mainFault);
  }

  /** Returns a description of the fault. */
  String injectFault() {
    Fault fault = enabledFaults.get(random.nextInt(enabledFaults.size()));
    long durationMillis = random.nextLong(100, 8000);
    switch (fault) {
      case UNMOUNT_STATE -> faults.unmountState(durationMillis);
      case UNMOUNT_WAREHOUSE -> {
        faults.unmountWarehouse(durationMillis);
        if (random.nextBoolean()) {
          simulation
              .getWorkers()
              .forEach(worker -> worker.failStoreRequests(ErrorCode.ACCESS_DENIED, durationMillis));
        }
      }
      case REPLACE_REPLIES -> {
        faults.replaceReplies(random.nextInt(200, 600), durationMillis);
        // A timeout that is followed by rejections leaves a request in flight.
        simulation
            .getLoop()
            .scheduleAction(
                random.nextLong(1500),
                () -> faults.replaceReplies(random.nextInt(200, 600), durationMillis));
      }
      case MAINTAIN_TABLES -> {
        for (String table : List.of("t0", "t1", "t2")) {
          if (random.nextInt(4) > 0) {
            faults.maintainTable(table);
          }
        }
      }
      case BACK_UP_LOG -> {
        faults.backUpLog();
        if (random.nextInt(4) > 0) {
          simulation
              .getLoop()
              .scheduleAction(random.nextLong(MAX_BACKUP_AGE_MILLIS), faults::restoreLog);
        }
      }
    }
    return "Fault " + fault + " with " + durationMillis + " ms";
  }
}
