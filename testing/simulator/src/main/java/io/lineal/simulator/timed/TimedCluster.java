package io.lineal.simulator.timed;

import io.lineal.client.JobStatus;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.TableCommit;
import io.lineal.scheduler.api.Command;
import io.lineal.scheduler.api.Event;
import io.lineal.scheduler.api.SchedulerConfig;
import io.lineal.simulator.engine.VirtualEventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Runs one job on the production scheduler in virtual time, to predict how long it takes. */
public final class TimedCluster {
  /**
   * The outcome of a run.
   *
   * @param deliveryCount the leader's messages, counted once per recipient
   * @param storeRequestCount the requests of batches that read checkpoints directly
   * @param newReaderRequestCount those of them for segments that had no worker when the batch began
   * @param schedulerNanos the real time spent in the scheduler
   */
  public record Result(
      JobStatus status,
      long batchCount,
      long deliveryCount,
      double storeBytes,
      double storeRequestCount,
      double newReaderRequestCount,
      long schedulerNanos) {}

  private static final String JOB_ID = "job";
  private static final long MESSAGE_MILLIS = 1;

  /** The measured time from a leader's SIGKILL until the workers reach its successor. */
  private static final long TAKEOVER_MILLIS = 1500;

  final VirtualEventLoop loop = new VirtualEventLoop();
  final SharedSegmentLists segmentLists = new SharedSegmentLists();
  final TimedWorkload workload;
  final Hardware hardware;
  final SplittableRandom random;
  final TimedStore store;
  final PageCaches pageCaches;
  double newReaderRequestCount;
  long peerRequestCount;

  private final SchedulerConfig config;
  private final TimedLeader leader;
  private final List<TimedWorker> workersByConnection = new ArrayList<>();
  private final List<TimedWorker> liveWorkers = new ArrayList<>();
  private final List<GrayFailure> pendingFailures = new ArrayList<>();
  private Runnable commitListener = () -> {};
  private Consumer<List<Command>> commandListener = _ -> {};
  private int killCount;
  private long batchCount;
  private long deliveryCount;
  private boolean ended;
  private boolean partitioned;

  public TimedCluster(
      TimedWorkload workload, Hardware hardware, SchedulerConfig config, long seed) {
    this.workload = workload;
    this.hardware = hardware;
    this.config = config;
    this.random = new SplittableRandom(seed);
    this.store = new TimedStore(loop, hardware, JobLayout.CHECKPOINT_PREFIX_COUNT);
    this.pageCaches = new PageCaches(workload, hardware);
    this.leader = new TimedLeader(loop, config, this::executeCommands);
  }

  /** Runs the listener before the commit, when the leader's state is at its largest. */
  public void setCommitListener(Runnable listener) {
    commitListener = listener;
  }

  /** Passes the commands of each event to {@code listener}. */
  void setCommandListener(Consumer<List<Command>> listener) {
    commandListener = listener;
  }

  /** Adds faults to the coming run, each on another worker. Those workers are never killed. */
  public TimedCluster addGrayFailures(List<GrayFailure> failures) {
    pendingFailures.addAll(failures);
    return this;
  }

  /**
   * Takes random workers from the coming run, once.
   *
   * @param noticeMillis the time from their SIGTERM at {@code timeMillis} to their death, or 0 for
   *     no signal
   * @param replacementMillis the time from {@code timeMillis} until new workers register
   */
  TimedCluster addLoss(
      long timeMillis, int workerCount, long noticeMillis, long replacementMillis) {
    loop.scheduleAction(
        timeMillis, () -> removeWorkers(workerCount, noticeMillis, replacementMillis));
    return this;
  }

  /** Cuts random workers off for the rest of the coming run. They are never killed. */
  TimedCluster addPartition(long timeMillis, Partition partition, int workerCount) {
    loop.scheduleAction(
        timeMillis,
        () -> {
          for (int index = 0; index < workerCount; index++) {
            TimedWorker worker = liveWorkers.remove(random.nextInt(liveWorkers.size()));
            worker.machine.injectPartition(partition);
          }
          if (partition == Partition.FROM_OTHER_WORKERS) {
            partitioned = true;
            // Each source then has a transfer of its own, since none is reachable for all readers.
            workersByConnection.forEach(worker -> segmentLists.markImpaired(worker.getId()));
          }
        });
    return this;
  }

  TimedCluster addLeaderKill(long timeMillis) {
    loop.scheduleAction(timeMillis, leader::killProcess);
    loop.scheduleAction(
        timeMillis + TAKEOVER_MILLIS,
        () -> {
          leader.startTerm();
          workersByConnection.forEach(
              worker -> worker.machine.process.runAction(worker::registerWithLeader));
        });
    return this;
  }

  /** Runs the job until it ends, or until the timeout, after which its state is not terminal. */
  public Result runJob(Map<String, String> settings, KillPattern kills, long timeoutMillis) {
    return runJob(settings, kills.createSchedule(hardware.workerCount()), timeoutMillis);
  }

  Result runJob(Map<String, String> settings, KillSchedule kills, long timeoutMillis) {
    leader.startTerm();
    for (int index = 0; index < hardware.workerCount(); index++) {
      addWorker(0);
    }
    injectFailures(GrayFailure.DISK_2_MEBIBYTES::equals);
    loop.scheduleAction(random.nextLong(kills.intervalMillis()), () -> killWorkers(kills));
    handleEvent(
        new Event.SubmitJob(0, workload.createPlan(settings).createSubmission(JOB_ID, null, 0)));
    loop.runUntil(() -> ended, timeoutMillis);
    return new Result(
        leader.getStatus(JOB_ID),
        batchCount,
        deliveryCount,
        store.bytes.getTotalUnits(),
        store.getSliceRequestCount(),
        newReaderRequestCount,
        leader.getSchedulerNanos());
  }

  private void addWorker(double warmUpSeconds) {
    TimedWorker worker = new TimedWorker(this, workersByConnection.size(), warmUpSeconds);
    workersByConnection.add(worker);
    liveWorkers.add(worker);
    worker.startProcess(config.heartbeatIntervalMillis());
  }

  /**
   * Returns the share of a lookup that the input cache serves. The cache needs a disk twice as fast
   * as the store, and what a killed worker had cached is read from the store.
   */
  double getCacheHitShare() {
    double storeBytesPerSecond =
        Math.min(
            hardware.linkBytesPerSecond(), hardware.storeBytesPerSecond() / hardware.workerCount());
    boolean hasLookups =
        workload.shape().getCosts().stream().anyMatch(cost -> cost.lookupBytes() > 0);
    return !hasLookups || hardware.disk().bytesPerSecond() < 2 * storeBytesPerSecond
        ? 0
        : Math.max(0, 1 - (double) killCount / hardware.workerCount());
  }

  boolean hasPartitionedWorkers() {
    return partitioned;
  }

  TimedWorker getWorker(String workerId) {
    return workersByConnection.get(Integer.parseInt(workerId));
  }

  private void injectFailures(Predicate<GrayFailure> filter) {
    for (GrayFailure failure : pendingFailures.stream().filter(filter).toList()) {
      TimedWorker worker = liveWorkers.remove(random.nextInt(liveWorkers.size()));
      worker.machine.injectFailure(failure);
      segmentLists.markImpaired(worker.getId());
    }
    pendingFailures.removeIf(filter);
  }

  private void killWorkers(KillSchedule kills) {
    removeWorkers(kills.killCount(), 0, kills.replacementMillis());
    loop.scheduleAction(kills.intervalMillis(), () -> killWorkers(kills));
  }

  private void removeWorkers(int count, long noticeMillis, long replacementMillis) {
    for (int index = 0; index < count; index++) {
      TimedWorker worker = liveWorkers.remove(random.nextInt(liveWorkers.size()));
      if (noticeMillis == 0) {
        killWorker(worker);
      } else {
        worker.startDraining();
        loop.scheduleAction(noticeMillis, () -> killWorker(worker));
      }
      loop.scheduleAction(replacementMillis, () -> addWorker(hardware.overheads().warmUpSeconds()));
    }
  }

  private void killWorker(TimedWorker worker) {
    worker.killProcess();
    killCount++;
    segmentLists.markImpaired(worker.getId());
  }

  void handleEvent(Event event) {
    leader.handleEvent(event);
  }

  private void executeCommands(List<Command> commands) {
    commandListener.accept(commands);
    commands.forEach(this::executeCommand);
  }

  private void executeCommand(Command command) {
    switch (command) {
      case Command.SendMessage send -> sendMessage(send);
      case Command.RevisePlan _ -> throw new IllegalStateException("No timed plan has size checks");
      case Command.CheckVolumes check ->
          leader.postEvent(new Event.VolumesChecked(JOB_ID, check.requestId()));
      case Command.RunTransaction run -> {
        commitListener.run();
        List<TableCommit> commits =
            run.updates().stream()
                .map(update -> new TableCommit(update.target().name(), 1, 0, "", false))
                .toList();
        leader.postEvent(
            run.goal() == Command.RunTransaction.Goal.COMMIT
                ? new Event.TransactionCommitted(JOB_ID, run.requestId(), commits)
                : new Event.TransactionAborted(JOB_ID, run.requestId(), ErrorCode.CANCELLED, ""));
      }
      case Command.AnnounceJobEnd _ -> ended = true;
      case Command.CloseConnection _,
          Command.UpdateCatalog _,
          Command.Reply _,
          Command.PublishIntent _,
          Command.CleanJob _,
          Command.DeleteCheckpoints _,
          Command.WriteHistory _ -> {}
    }
  }

  private void sendMessage(Command.SendMessage send) {
    deliveryCount += send.connectionIds().size();
    if (send.message() instanceof CoordinatorMessage.UpdateSegments update) {
      segmentLists.applyUpdate(update);
      if (update.stage().stageId() == workload.shape().getRandomStageId()
          && segmentLists.isSealed(update.stage())) {
        injectFailures(_ -> true);
      }
      return;
    }
    if (send.message() instanceof CoordinatorMessage.RunBatch run) {
      pageCaches.recordAssignment(run.batch());
      batchCount++;
    }
    for (long connectionId : send.connectionIds()) {
      TimedWorker worker = workersByConnection.get((int) connectionId);
      worker.machine.process.scheduleAction(
          MESSAGE_MILLIS, () -> worker.applyMessage(send.message()));
    }
  }
}
