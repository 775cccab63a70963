package io.lineal.simulator.model;

import io.lineal.client.JobStatus;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.message.BatchId;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.WorkerMessage;
import io.lineal.scheduler.Scheduler;
import io.lineal.scheduler.api.Command;
import io.lineal.scheduler.api.Event;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.simulator.check.InvariantChecker;
import io.lineal.simulator.check.Violation;
import io.lineal.simulator.engine.PausableExecutor;
import io.lineal.simulator.plan.RandomRevisions;
import io.lineal.storage.log.FencedException;
import io.lineal.storage.log.FencedLog;
import io.lineal.storage.log.LogPayload;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One term of a coordinator: the production scheduler and log, with simulated I/O around them. */
public final class SimulatedCoordinator {
  private static final long TICK_INTERVAL_MILLIS = 200;
  private static final long RETRY_DELAY_MILLIS = 100;
  private static final double SNAPSHOT_PROBABILITY = 0.03;
  private static final double REVISION_FAILURE_PROBABILITY = 0.1;

  final PausableExecutor process;

  private final World world;
  private final FencedLog log;
  private final SimulatedCommitter committer;

  /** Whether it leads a copy of the log, which no worker or client of the original reaches. */
  private final boolean isCopy;

  private final Map<Long, ControlConnection> connections = new LinkedHashMap<>();
  private final Map<Long, SimulatedClient> requests = new HashMap<>();
  private final List<LogRecord> unwrittenRecords = new ArrayList<>();
  private Scheduler scheduler;
  private InvariantChecker checker = new InvariantChecker();

  /** This machine's clock error, which safety must not depend on. */
  private final long clockOffsetMillis;

  private long epoch;
  private long durableRecordCount;
  private boolean appending;

  SimulatedCoordinator(World world, String logDirectory) {
    this.committer = new SimulatedCommitter(world);
    this.isCopy = !logDirectory.equals(SimulatedStore.LOG_DIRECTORY);
    this.world = world;
    this.process = new PausableExecutor(world.loop);
    this.log = new FencedLog(world.store, logDirectory, "coordinator-" + world.allocateId());
    this.scheduler = new Scheduler(world.config);
    this.clockOffsetMillis = world.coordinators.isEmpty() ? 0 : world.random.nextLong(-1000, 1000);
  }

  /** Replays the log, and some time later tries to append the takeover entry. */
  void startTakeover() {
    runWithRetry(
        () -> {
          replayUpdate(log.readUpdate());
          process.scheduleAction(world.drawLatencyMillis(), this::finishTakeover);
        },
        this::startTakeover);
  }

  private void replayUpdate(FencedLog.Update update) {
    if (update.snapshot() != null) {
      scheduler = new Scheduler(world.config);
      checker = new InvariantChecker();
      replayPayload(update.snapshot());
    }
    update.entries().forEach(this::replayPayload);
  }

  private void replayPayload(LogPayload payload) {
    for (LogRecord record : world.logPayloads.get(ByteBuffer.wrap(payload.readBytes()).getInt())) {
      scheduler.replayRecord(record);
      if (world.checkInvariants) {
        checker.replayRecord(record);
      }
    }
  }

  private void finishTakeover() {
    runWithRetry(
        () -> {
          if (log.takeOver(new byte[0])) {
            becomeLeader();
          } else {
            startTakeover();
          }
        },
        this::startTakeover);
  }

  private void becomeLeader() {
    if (world.findLeader() != null) {
      world.countEvent(Counter.TWO_LEADERS);
    }
    epoch = log.getEpoch();
    scheduler.becomeLeader(epoch, getClockMillis());
    process.repeatAction(TICK_INTERVAL_MILLIS, () -> handleEvent(new Event.Tick()));
    process.repeatAction(2000, () -> runWithRetry(log::checkLeadership, () -> {}));
    applyEffects();
  }

  /** Runs a store operation. A fenced leader exits. */
  private void runWithRetry(Runnable operation, Runnable retry) {
    try {
      operation.run();
    } catch (FencedException e) {
      killProcess();
    } catch (LinealException e) {
      if (e.getCode() != ErrorCode.STORE_UNAVAILABLE) {
        throw e;
      }
      process.scheduleAction(RETRY_DELAY_MILLIS, retry);
    }
  }

  public void killProcess() {
    process.stopForever();
    world.coordinators.remove(this);
    connections.values().forEach(connection -> connection.closeConnection(false));
  }

  public void pauseProcess(long durationMillis) {
    process.pauseFor(durationMillis);
  }

  /** Returns 0 for a standby. */
  long getEpoch() {
    return epoch;
  }

  private long getClockMillis() {
    return world.loop.getNowMillis() + clockOffsetMillis;
  }

  @Nullable JobStatus findJobStatus(String jobId) {
    return scheduler.findJobStatus(jobId, getClockMillis());
  }

  ControlConnection acceptConnection(SimulatedWorker worker) {
    ControlConnection connection = new ControlConnection(world, worker, this);
    connections.put(connection.id, connection);
    return connection;
  }

  void receiveMessage(ControlConnection connection, WorkerMessage message) {
    process.runAction(
        () -> {
          if (message instanceof WorkerMessage.BatchSucceeded success
              && checker.isStale(success.batch().stage())) {
            world.countEvent(Counter.STALE_REPORT);
          }
          if (connections.containsKey(connection.id)) {
            handleEvent(new Event.MessageReceived(connection.id, message));
          }
        });
  }

  void handleClosedConnection(ControlConnection connection) {
    connections.remove(connection.id);
    handleEvent(new Event.ConnectionClosed(connection.id));
  }

  void receiveRequest(SimulatedClient client, LongFunction<Event> createRequest) {
    process.scheduleAction(
        world.drawLatencyMillis(),
        () -> {
          if (epoch > 0) {
            long requestId = world.allocateId();
            requests.put(requestId, client);
            handleEvent(createRequest.apply(requestId));
          }
        });
  }

  private void handleEvent(Event event) {
    world.countEvent(Counter.EVENT);
    world.observer.accept(event);
    if (event instanceof Event.MessageReceived(_, WorkerMessage.Heartbeat heartbeat)) {
      for (SimulatedClient client : world.clientsByJobId.values()) {
        heartbeat.batches().forEach(client::recordReportedProgress);
      }
    }
    scheduler.handleEvent(event, getClockMillis());
    applyEffects();
  }

  private void applyEffects() {
    for (LogRecord record : scheduler.takeLogRecords()) {
      if (record instanceof LogRecord.StopRequested || record instanceof LogRecord.JobEnded) {
        world.getClient(record.jobId()).recordStopDecision();
      } else if (record instanceof LogRecord.BatchAccepted accepted) {
        world.getClient(record.jobId()).recordAcceptedBatch(accepted.report().batch());
      }
      world.observer.accept(record);
      RecordCounters.countRecord(world, record, epoch);
      if (world.checkInvariants) {
        checker.checkRecord(record);
      }
      unwrittenRecords.add(record);
    }
    for (Command command : scheduler.takeCommands()) {
      world.observer.accept(command);
      if (world.checkInvariants) {
        checker.checkCommand(command);
      }
      executeCommand(command);
    }
    if (!appending && !unwrittenRecords.isEmpty()) {
      appending = true;
      List<LogRecord> records = List.copyOf(unwrittenRecords);
      unwrittenRecords.clear();
      byte[] payload = encodeRecords(records);
      byte[] snapshot =
          world.drawChance(SNAPSHOT_PROBABILITY) ? encodeRecords(scheduler.createSnapshot()) : null;
      process.scheduleAction(
          world.drawLatencyMillis(), () -> appendRecords(records, payload, snapshot));
    }
  }

  private byte[] encodeRecords(List<LogRecord> records) {
    world.logPayloads.add(records);
    return ByteBuffer.allocate(Integer.BYTES).putInt(world.logPayloads.size() - 1).array();
  }

  private void appendRecords(List<LogRecord> records, byte[] payload, byte @Nullable [] snapshot) {
    if (world.capacity.refusesLogEntry()) {
      handleEvent(new Event.LogRefused(StoreCapacity.ERROR_MESSAGE));
      process.scheduleAction(RETRY_DELAY_MILLIS, () -> appendRecords(records, payload, snapshot));
      return;
    }
    runWithRetry(
        () -> {
          log.appendEntry(payload);
          if (snapshot != null) {
            runWithRetry(() -> log.writeSnapshot(snapshot).run(), () -> {});
          }
          process.scheduleAction(world.drawLatencyMillis(), () -> confirmRecords(records));
        },
        () -> appendRecords(records, payload, snapshot));
  }

  private void confirmRecords(List<LogRecord> records) {
    if (world.checkInvariants) {
      records.forEach(checker::markDurable);
    }
    appending = false;
    durableRecordCount += records.size();
    handleEvent(new Event.LogDurable(durableRecordCount));
  }

  private void executeCommand(Command command) {
    switch (command) {
      case Command.SendMessage send -> {
        for (long connectionId : send.connectionIds()) {
          ControlConnection connection = connections.get(connectionId);
          if (connection != null) {
            if (world.checkInvariants
                && send.message() instanceof CoordinatorMessage.FreeSegments free) {
              free.segments().forEach(id -> checkFreedSegment(connection.worker, id));
            }
            connection.sendToWorker(send.message());
          }
        }
      }
      case Command.CloseConnection close -> {
        ControlConnection connection = connections.remove(close.connectionId());
        if (connection != null) {
          connection.closeConnection(false);
        }
      }
      case Command.Reply reply -> {
        if (reply.jobId() != null) {
          Objects.requireNonNull(requests.get(reply.requestId())).receiveJobId(reply.jobId());
        }
      }
      case Command.AnnounceJobEnd announce -> {
        SimulatedClient client = world.getClient(announce.job().status().jobId());
        if (isCopy) {
          client.checkReportedSnapshots(announce.job());
        } else {
          client.receiveEnd(announce.job());
        }
      }
      case Command.RevisePlan revise -> planRevision(revise);
      case Command.CheckVolumes check -> checkVolumes(check);
      case Command.RunTransaction run ->
          runInBackground(
              () ->
                  run.goal() == Command.RunTransaction.Goal.COMMIT && world.capacity.refusesWrite()
                      ? new Event.TransactionInterrupted(
                          run.job().jobId(), run.requestId(), StoreCapacity.ERROR_MESSAGE, false)
                      : committer.runTransaction(run),
              () -> committer.repeatTransaction(run));
      case Command.DeleteCheckpoints deletion -> {
        if (world.checkInvariants && equals(world.findLeader())) {
          world.warehouse.listCheckpoints(deletion).forEach(this::checkDeletedCheckpoint);
        }
        process.scheduleAction(
            world.drawDeletionMillis(), () -> world.warehouse.deleteCheckpoints(deletion));
      }
      case Command.UpdateCatalog _ -> throw new IllegalStateException("No simulated plan has DDL");
      case Command.PublishIntent _ ->
          throw new Violation("No earlier release has logged an intent");
      case Command.WriteHistory write -> {
        String jobId = write.job().status().jobId();
        runInBackground(
            () -> {
              world.store.injectError(jobId);
              return new Event.HistoryWriteFinished(jobId, true);
            },
            () -> new Event.HistoryWriteFinished(jobId, false));
      }
      case Command.CleanJob clean -> {
        String jobId = clean.job().status().jobId();
        runInBackground(
            () -> {
              world.warehouse.cleanJob(clean);
              return new Event.CleanupFinished(jobId, true);
            },
            () -> new Event.CleanupFinished(jobId, false));
      }
    }
  }

  private void checkFreedSegment(SimulatedWorker holder, BatchId id) {
    Violation.checkThat(
        holder.findSegment(id) == null
            || world.copiedSegments.contains(id)
            || !checker.isNeeded(id),
        "Invariant 8: freed the only copy of the needed segment %s, which is intact on %s",
        id,
        holder.getId());
  }

  private void checkDeletedCheckpoint(BatchId id) {
    checker.checkCheckpointDeletion(id, world.capacity.hasRefusedWrite());
    Violation.checkThat(
        !checker.isNeeded(id)
            || world.destroyedSegments.contains(id)
            || world.workers.stream().anyMatch(worker -> worker.findSegment(id) != null),
        "Invariant 8: deleted the checkpoint of the needed segment %s, which no worker holds",
        id);
  }

  /** Some plannings fail for good, and others with the store. */
  private void planRevision(Command.RevisePlan command) {
    String jobId = command.job().jobId();
    runInBackground(
        () -> {
          world.store.injectError(jobId);
          return world.drawChance(REVISION_FAILURE_PROBABILITY)
              ? new Event.RevisionFailed(
                  jobId, command.requestId(), ErrorCode.INPUT_CHANGED, "injected")
              : new Event.RevisionPlanned(
                  jobId,
                  command.requestId(),
                  RandomRevisions.createRevision(command.request(), world.random),
                  "");
        },
        () ->
            new Event.RevisionFailed(
                jobId, command.requestId(), ErrorCode.STORE_UNAVAILABLE, "injected"));
  }

  private void checkVolumes(Command.CheckVolumes command) {
    String jobId = command.job().jobId();
    runInBackground(
        () -> {
          world.store.injectError(jobId);
          return new Event.VolumesChecked(jobId, command.requestId());
        },
        () ->
            new Event.PrepareFailed(
                jobId, command.requestId(), ErrorCode.STORE_UNAVAILABLE, "injected"));
  }

  /** Runs a store operation after one delay, and reports its outcome after another. */
  private void runInBackground(Supplier<Event> operation, Supplier<Event> failure) {
    process.scheduleAction(
        world.drawOperationMillis(),
        () -> {
          Event outcome = tryOperation(operation, failure);
          process.scheduleAction(world.drawLatencyMillis(), () -> handleEvent(outcome));
        });
  }

  private static Event tryOperation(Supplier<Event> operation, Supplier<Event> failure) {
    try {
      return operation.get();
    } catch (LinealException e) {
      return failure.get();
    }
  }
}
