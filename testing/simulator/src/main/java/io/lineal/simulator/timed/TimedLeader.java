package io.lineal.simulator.timed;

import io.lineal.client.JobStatus;
import io.lineal.scheduler.Scheduler;
import io.lineal.scheduler.api.Command;
import io.lineal.scheduler.api.Event;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.scheduler.api.SchedulerConfig;
import io.lineal.simulator.engine.PausableExecutor;
import io.lineal.simulator.engine.VirtualEventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/** The production scheduler with its log, which a standby replays after the leader's death. */
final class TimedLeader {
  private static final long LOG_WRITE_MILLIS = 30;

  private final VirtualEventLoop loop;
  private final SchedulerConfig config;
  private final Consumer<List<Command>> commandListener;
  private final List<LogRecord> durableRecords = new ArrayList<>();
  private Scheduler scheduler;
  private PausableExecutor process;
  private long epoch;
  private long recordCount;
  private long schedulerNanos;

  /** There is no leader until {@link #startTerm}. */
  TimedLeader(
      VirtualEventLoop loop, SchedulerConfig config, Consumer<List<Command>> commandListener) {
    this.loop = loop;
    this.config = config;
    this.commandListener = commandListener;
    this.scheduler = new Scheduler(config);
    this.process = new PausableExecutor(loop);
  }

  void startTerm() {
    scheduler = new Scheduler(config);
    process = new PausableExecutor(loop);
    recordCount = 0;
    durableRecords.forEach(scheduler::replayRecord);
    scheduler.becomeLeader(++epoch, loop.getNowMillis());
    process.repeatAction(SchedulerConfig.TICK_INTERVAL_MILLIS, () -> handleEvent(new Event.Tick()));
  }

  /** Loses the records that are not durable, and every event until the next term. */
  void killProcess() {
    process.stopForever();
  }

  void handleEvent(Event event) {
    if (process.isStopped()) {
      return;
    }
    long startNanos = System.nanoTime();
    scheduler.handleEvent(event, loop.getNowMillis());
    List<LogRecord> records = scheduler.takeLogRecords();
    List<Command> commands = scheduler.takeCommands();
    schedulerNanos += System.nanoTime() - startNanos;

    if (!records.isEmpty()) {
      recordCount += records.size();
      process.scheduleAction(LOG_WRITE_MILLIS, () -> durableRecords.addAll(records));
      postEvent(new Event.LogDurable(recordCount));
    }
    commandListener.accept(commands);
  }

  /** Delivers an event after one write to the store. */
  void postEvent(Event event) {
    process.scheduleAction(LOG_WRITE_MILLIS, () -> handleEvent(event));
  }

  JobStatus getStatus(String jobId) {
    return Objects.requireNonNull(scheduler.findJobStatus(jobId, loop.getNowMillis()));
  }

  /** Returns the real time spent in the scheduler. */
  long getSchedulerNanos() {
    return schedulerNanos;
  }
}
