package io.lineal.simulator;

import io.lineal.client.Pool;
import io.lineal.core.error.ErrorCode;
import io.lineal.scheduler.api.Command;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.simulator.model.FaultRates;
import io.lineal.simulator.model.RemovedProtection;
import io.lineal.simulator.model.SimulatedCoordinator;
import io.lineal.simulator.model.SimulatedWorker;
import io.lineal.simulator.model.Simulation;
import io.lineal.simulator.model.StoreCapacity;
import io.lineal.simulator.plan.RandomPlans;
import io.lineal.simulator.plan.SimulatedPlan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Derives a cluster, its jobs and its faults from a seed, and runs them to completion. */
public final class RandomSchedule {
  private enum Fault {
    KILL_WORKER,
    CUT_POWER,
    KILL_SEVERAL_WORKERS,
    PAUSE_WORKER,
    DRAIN_WORKER,
    RESET_CONNECTION,
    PARTITION_FROM_LEADER,
    PARTITION_FROM_PEERS,
    DAMAGE_SEGMENTS,
    DAMAGE_CHECKPOINTS,
    FILL_DISK,
    BREAK_CREDENTIALS,
    PARTITION_FROM_STORE,
    EXHAUST_DESCRIPTORS,
    CORRUPT_READS,
    KILL_LEADER,
    PAUSE_LEADER,
    TAKE_OVER,
    CANCEL_JOB,
    COMMIT_EXTERNALLY
  }

  private static final long MAX_FAULT_MILLIS = 30_000;
  private static final long MAX_COMPUTATION_MILLIS = 3_000_000;

  private final SplittableRandom random;
  private final Scenario scenario;
  private final boolean hasPartition;
  private final boolean hasFullStore;
  private final List<Pool> pools;
  private final Simulation simulation;
  private final List<Fault> enabledFaults = new ArrayList<>();
  private Consumer<Object> observer = _ -> {};
  private UnaryOperator<SimulatedPlan> planRewriter = plan -> plan;
  private @Nullable RandomCommitFaults commitFaults;
  private int remainingFaultCount;

  public RandomSchedule(long seed, RemovedProtection removedProtection, boolean checkInvariants) {
    random = new SplittableRandom(seed);
    scenario = Scenario.selectForSeed(seed);
    hasFullStore = seed >= Scenario.FIRST_FULL_STORE_SEED;
    hasPartition = seed >= Scenario.FIRST_PARTITION_SEED && !hasFullStore;
    simulation =
        new Simulation(
            random.nextLong(),
            random.nextInt(1, 6) + (hasPartition ? 3 : 0),
            random.nextInt(1, 4),
            removedProtection,
            checkInvariants);
    pools =
        seed < Scenario.FIRST_POOL_SEED
            ? List.of()
            : RandomPlans.createPools(random, scenario == Scenario.PROCESS_FAULTS);
  }

  /** Passes each event, log record, command and injected fault to the observer. */
  public void setObserver(Consumer<Object> observer) {
    this.observer = observer;
  }

  /** Changes each plan that runs under faults, after it is drawn. */
  public void setPlanRewriter(UnaryOperator<SimulatedPlan> planRewriter) {
    this.planRewriter = planRewriter;
  }

  public Simulation getSimulation() {
    return simulation;
  }

  public void runSchedule() {
    if (scenario == Scenario.SHARED_SLOTS) {
      runCompetingJobs();
    } else {
      runJobsUnderFaults();
    }
  }

  /** The progress timeout is shorter than the long tasks, so a job must not count its waits. */
  private void runCompetingJobs() {
    simulation.setObserver(observer);
    simulation.startProgressChecks();
    enabledFaults.addAll(
        List.of(
            Fault.KILL_WORKER,
            Fault.CUT_POWER,
            Fault.DRAIN_WORKER,
            Fault.PAUSE_WORKER,
            Fault.KILL_LEADER));
    remainingFaultCount = random.nextInt(5);
    for (int jobCount = random.nextInt(2, 9); jobCount > 0; jobCount--) {
      boolean isLong = random.nextInt(4) == 0;
      simulation
          .submitJob(
              assignPool(RandomPlans.createChain(random, random.nextInt(1, isLong ? 4 : 40))))
          .setTaskMillis(isLong ? random.nextLong(10_000, 40_000) : random.nextLong(500));
      simulation.getLoop().runFor(random.nextLong(3000));
      if (random.nextInt(3) == 0) {
        injectFault();
      }
    }
    while (remainingFaultCount > 0
        && !simulation.getLoop().runUntil(simulation::haveAllJobsEnded, random.nextLong(15_000))) {
      injectFault();
    }
    // One slot may have to run all long tasks, which takes longer than the usual bound.
    simulation.getLoop().runUntil(simulation::haveAllJobsEnded, MAX_COMPUTATION_MILLIS);
    simulation.runToCompletion();
  }

  private void runJobsUnderFaults() {
    // A random subset of the faults reaches interleavings that a mix of all would crowd out.
    enabledFaults.add(Fault.KILL_WORKER);
    Arrays.stream(Fault.values()).filter(_ -> random.nextInt(3) == 0).forEach(enabledFaults::add);
    remainingFaultCount = random.nextInt(1, 13);
    simulation.setFaultRates(
        new FaultRates(
            drawRate(0.1), drawRate(0.2), drawRate(0.3), drawRate(0.03), drawRate(0.05)));
    simulation.setObserver(this::observeStep);
    if (hasPartition) {
      simulation.getLoop().scheduleAction(random.nextLong(1500), this::partitionWorkers);
    }
    int jobCount = random.nextInt(4) == 0 ? random.nextInt(2, 4) : 1;
    boolean hasMislabelledStage = false;
    for (int jobIndex = 0; jobIndex < jobCount; jobIndex++) {
      SimulatedPlan plan = planRewriter.apply(RandomPlans.createPlan(random));
      hasMislabelledStage |= !plan.mislabelledStageIds().isEmpty();
      simulation.submitJob(assignPool(plan));
      simulation.getLoop().runFor(random.nextLong(300));
    }
    if (hasFullStore) {
      limitStore();
    }
    if (scenario == Scenario.COMMIT_FAULTS) {
      commitFaults = new RandomCommitFaults(simulation, random.split(), hasMislabelledStage);
    }
    long meanGapMillis = random.nextLong(200, 3000);
    while (remainingFaultCount > 0
        && simulation.getLoop().getNowMillis() < MAX_FAULT_MILLIS
        && !simulation
            .getLoop()
            .runUntil(simulation::haveAllJobsEnded, random.nextLong(2 * meanGapMillis))) {
      injectFault();
    }
    simulation.getLoop().runUntil(simulation::haveAllJobsEnded, random.nextLong(10_000));
    remainingFaultCount = 0;
    if (commitFaults != null) {
      simulation.getLoop().runFor(RandomCommitFaults.MAX_BACKUP_AGE_MILLIS);
    }
    simulation.runToCompletion();
    simulation.getCommitFaults().runCopiedLog();
  }

  /**
   * Gives the store less space than most jobs' checkpoints take. It grows again later, because some
   * jobs have copies that the leader must keep.
   */
  private void limitStore() {
    StoreCapacity capacity = simulation.getStoreCapacity();
    boolean includesLog = random.nextBoolean();
    capacity.setLimit(random.nextInt(1, 40), includesLog);
    observer.accept("The store has a capacity; it includes the log: " + includesLog);
    simulation
        .getLoop()
        .scheduleAction(
            random.nextLong(5000, 120_000), () -> capacity.setLimit(Integer.MAX_VALUE, false));
  }

  private SimulatedPlan assignPool(SimulatedPlan plan) {
    return pools.isEmpty() ? plan : plan.withPool(drawElement(pools));
  }

  private double drawRate(double maxRate) {
    return random.nextBoolean() ? 0 : random.nextDouble(maxRate);
  }

  /** Commits and rollbacks are brief, so some faults are timed to fall just after their steps. */
  private void observeStep(Object step) {
    observer.accept(step);
    boolean critical =
        step instanceof Command.RunTransaction
            || step instanceof LogRecord.CommitStarted
            || step instanceof LogRecord.CommitFinished
            || step instanceof LogRecord.RolledBack
            || step instanceof Command.RevisePlan
            || step instanceof LogRecord.PlanRevised
            || step instanceof LogRecord.JobEnded;
    if (critical && random.nextInt(commitFaults == null ? 4 : 2) == 0) {
      simulation.getLoop().scheduleAction(random.nextLong(60), this::injectFault);
    }
  }

  private void injectFault() {
    List<SimulatedWorker> workers = simulation.getWorkers();
    if (remainingFaultCount <= 0 || workers.isEmpty()) {
      return;
    }
    remainingFaultCount--;
    if (commitFaults != null && random.nextInt(3) > 0) {
      observer.accept(commitFaults.injectFault());
      return;
    }
    Fault fault = drawElement(enabledFaults);
    SimulatedWorker worker = drawElement(workers);
    Optional<SimulatedCoordinator> leader = Optional.ofNullable(simulation.findLeader());
    long durationMillis = random.nextLong(100, 8000);
    observer.accept(
        "Fault " + fault + " with " + worker.getId() + " and " + durationMillis + " ms");
    switch (fault) {
      case KILL_WORKER -> worker.killProcess();
      case CUT_POWER -> worker.cutPower();
      case KILL_SEVERAL_WORKERS ->
          workers
              .subList(random.nextInt(workers.size()), workers.size())
              .forEach(SimulatedWorker::killProcess);
      case PAUSE_WORKER -> worker.pauseProcess(durationMillis);
      case DRAIN_WORKER -> worker.startDrain(durationMillis);
      case RESET_CONNECTION -> worker.resetConnection();
      case PARTITION_FROM_LEADER ->
          worker.partitionFromLeader(random.nextBoolean(), durationMillis);
      case PARTITION_FROM_PEERS -> partitionFromPeers(worker, workers, 2 * durationMillis);
      case DAMAGE_SEGMENTS -> worker.damageSegments(random.nextDouble());
      case DAMAGE_CHECKPOINTS -> simulation.damageCheckpoints(random.nextDouble());
      case FILL_DISK -> worker.fillDisk(durationMillis);
      case BREAK_CREDENTIALS ->
          worker.failStoreRequests(ErrorCode.ACCESS_DENIED, 2 * durationMillis);
      case PARTITION_FROM_STORE ->
          worker.failStoreRequests(ErrorCode.STORE_UNAVAILABLE, 2 * durationMillis);
      case EXHAUST_DESCRIPTORS -> worker.exhaustDescriptors(2 * durationMillis);
      case CORRUPT_READS -> worker.corruptReads(durationMillis);
      case KILL_LEADER -> leader.ifPresent(SimulatedCoordinator::killProcess);
      case PAUSE_LEADER ->
          leader.ifPresent(coordinator -> coordinator.pauseProcess(durationMillis));
      case TAKE_OVER -> simulation.startCoordinator();
      case CANCEL_JOB -> drawElement(simulation.getClients()).cancelJob();
      case COMMIT_EXTERNALLY -> simulation.commitExternally("t" + random.nextInt(3));
    }
  }

  /** Divides the workers into two or three sides, of which the first may also lose the store. */
  private void partitionWorkers() {
    List<SimulatedWorker> workers = simulation.getWorkers();
    int[] sides = random.ints(workers.size(), 0, random.nextInt(2, 4)).toArray();
    long durationMillis = random.nextLong(2000, 90_000);
    observer.accept(
        "Partition into sides " + Arrays.toString(sides) + " for " + durationMillis + " ms");
    boolean cutsStore = random.nextInt(4) == 0;
    for (int index = 0; index < sides.length; index++) {
      SimulatedWorker worker = workers.get(index);
      for (int peerIndex = 0; peerIndex < sides.length; peerIndex++) {
        if (sides[index] != sides[peerIndex]) {
          worker.partitionFromPeer(workers.get(peerIndex), durationMillis);
        }
      }
      if (cutsStore && sides[index] == 0) {
        worker.failStoreRequests(ErrorCode.STORE_UNAVAILABLE, durationMillis);
      }
    }
  }

  private void partitionFromPeers(
      SimulatedWorker worker, List<SimulatedWorker> workers, long durationMillis) {
    int directions = random.nextInt(1, 4);
    for (SimulatedWorker peer : workers) {
      if (!peer.equals(worker) && random.nextInt(4) > 0) {
        if (directions != 2) {
          worker.partitionFromPeer(peer, durationMillis);
        }
        if (directions != 1) {
          peer.partitionFromPeer(worker, durationMillis);
        }
      }
    }
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
