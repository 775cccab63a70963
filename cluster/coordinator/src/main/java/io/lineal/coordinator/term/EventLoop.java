package io.lineal.coordinator.term;

import io.lineal.coordinator.common.CoordinatorClock;
import io.lineal.coordinator.metrics.CoordinatorMetrics;
import io.lineal.scheduler.Scheduler;
import io.lineal.scheduler.api.Command;
import io.lineal.scheduler.api.Event;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.scheduler.api.SchedulerConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The only thread that touches the scheduler. Each round applies all waiting events before one
 * scheduling pass, so the cost per event falls as the load rises.
 */
public final class EventLoop {
  /** Receives the log records of each round. */
  public interface RecordSink {
    void appendRecords(List<LogRecord> records, Supplier<List<LogRecord>> snapshotFactory);
  }

  /** A read of the scheduler. It runs between rounds, when no command is waiting. */
  public interface Query<T> {
    T readState(Scheduler scheduler, long nowMillis);
  }

  /**
   * After a longer pause of this process, heartbeats get as long again to be read before a tick.
   */
  private static final long PAUSE_THRESHOLD_MILLIS = 400;

  private final CoordinatorClock clock;
  private final Scheduler scheduler;
  private final CoordinatorMetrics metrics;
  private final TermActivity activity;
  private final BlockingQueue<Runnable> queue = new LinkedBlockingQueue<>();
  private final List<Runnable> deferredQueries = new ArrayList<>();
  private final long startMillis;
  private final long startNanos;
  private long nextTickMillis;
  private boolean tickDeferred;
  private volatile int slotCount;

  public EventLoop(
      Scheduler scheduler,
      CoordinatorMetrics metrics,
      TermActivity activity,
      CoordinatorClock clock) {
    this.clock = clock;
    startMillis = clock.readMillis();
    startNanos = clock.readNanos();
    nextTickMillis = startMillis;
    this.activity = activity;
    this.scheduler = scheduler;
    this.metrics = metrics;
  }

  public void postEvent(Event event) {
    queue.add(() -> scheduler.handleEvent(event, getNowMillis()));
  }

  public <T> void postQuery(Query<T> query, CompletableFuture<T> result) {
    queue.add(
        () ->
            deferredQueries.add(() -> result.complete(query.readState(scheduler, getNowMillis()))));
  }

  public int getSlotCount() {
    return slotCount;
  }

  /** Runs until it is interrupted or the scheduler throws. */
  public void runLoop(long epoch, RecordSink recordSink, Consumer<Command> commandSink)
      throws InterruptedException {
    scheduler.becomeLeader(epoch, getNowMillis());
    List<Runnable> round = new ArrayList<>();
    while (true) {
      Runnable first = queue.poll(nextTickMillis - getNowMillis(), TimeUnit.MILLISECONDS);
      long roundStartNanos = clock.readNanos();
      if (first != null) {
        round.add(first);
        queue.drainTo(round);
      }
      round.forEach(Runnable::run);
      tickIfDue();
      activity.setHasRunningJob(scheduler.hasRunningJob());
      scheduler.takeCommands().forEach(commandSink);
      recordSink.appendRecords(scheduler.takeLogRecords(), scheduler::createSnapshot);
      deferredQueries.forEach(Runnable::run);
      deferredQueries.clear();
      slotCount = scheduler.getSlotCount();
      metrics.recordRound(round.size(), clock.readNanos() - roundStartNanos);
      round.clear();
    }
  }

  private void tickIfDue() {
    long nowMillis = getNowMillis();
    if (nowMillis < nextTickMillis) {
      return;
    }
    tickDeferred = !tickDeferred && nowMillis - nextTickMillis > PAUSE_THRESHOLD_MILLIS;
    if (tickDeferred) {
      nextTickMillis = nowMillis + PAUSE_THRESHOLD_MILLIS;
    } else {
      nextTickMillis = nowMillis + SchedulerConfig.TICK_INTERVAL_MILLIS;
      scheduler.handleEvent(new Event.Tick(), nowMillis);
    }
  }

  /** Returns Unix time that a step of the system clock does not affect. */
  private long getNowMillis() {
    return startMillis + TimeUnit.NANOSECONDS.toMillis(clock.readNanos() - startNanos);
  }
}
