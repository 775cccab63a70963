package io.lineal.coordinator.log;

import io.lineal.coordinator.common.CoordinatorClock;
import io.lineal.coordinator.common.Threads;
import io.lineal.coordinator.metrics.CoordinatorMetrics;
import io.lineal.coordinator.term.JobLogger;
import io.lineal.coordinator.term.LeaderContext;
import io.lineal.coordinator.term.RejectedEntries;
import io.lineal.coordinator.term.TermActivity;
import io.lineal.core.Heap;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.scheduler.api.Event;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.storage.log.FencedLog;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Appends records with group commit: each entry holds all that arrived during the last write. */
public final class LogWriter {
  private sealed interface Work {}

  private record Append(List<LogRecord> records) implements Work {}

  private record Snapshot(
      List<LogRecord> records, boolean isRequested, List<CompletableFuture<Boolean>> results)
      implements Work {}

  private record LeadershipCheck(CompletableFuture<Boolean> result) implements Work {}

  private static final System.Logger LOG = System.getLogger(LogWriter.class.getName());
  private static final long CHECK_INTERVAL_MILLIS = 500;

  /** A request to a quiet term gets a check of its own. */
  private static final Duration QUIET_CHECK_INTERVAL = Duration.ofSeconds(2);

  private static final long MIN_RETRY_DELAY_MILLIS = 100;
  private static final long MAX_RETRY_DELAY_MILLIS = 3000;
  private static final Duration TRUNCATION_RETRY_DELAY = Duration.ofMinutes(1);
  private static final Duration OUTAGE_TIMEOUT = Duration.ofMinutes(10);

  /** A restart reads the entries one by one, so this bounds its duration. */
  private static final int SNAPSHOT_ENTRY_COUNT = 500;

  /** Bounds the bytes that a restart reads, in addition to a multiple of the snapshot's. */
  private static final long SNAPSHOT_ENTRY_BYTES = 64 << 20;

  private static final long MAX_SNAPSHOT_BYTES = Integer.MAX_VALUE - (16 << 20);

  /**
   * Snapshots by entry count take at most 1 / this of the writer's time, however large the state
   * is.
   */
  private static final int SNAPSHOT_PAUSE_FACTOR = 50;

  private final CoordinatorClock clock;
  private final FencedLog log;
  private final FullStoreRecovery recovery;
  private final @Nullable CheckpointRevocation revocation;
  private final RejectedEntries rejectedEntries;
  private final CoordinatorMetrics metrics;
  private final TermActivity activity;
  private final Consumer<Event> eventSink;
  private final BlockingQueue<Work> queue = new LinkedBlockingQueue<>();
  private final AtomicBoolean snapshotDue = new AtomicBoolean();
  private final AtomicBoolean isDeleting = new AtomicBoolean();
  private final AtomicBoolean isTruncationRequested = new AtomicBoolean();
  private final BlockingQueue<CompletableFuture<Boolean>> truncationResults =
      new LinkedBlockingQueue<>();
  private volatile long lastContactNanos;
  private volatile long confirmationNanos = lastContactNanos;
  private volatile boolean failing;
  private volatile boolean isWaiting;
  private long durableRecordCount;
  private long nextSnapshotSequence;
  private long nextSnapshotEntryBytes;
  private volatile long nextSnapshotNanos;

  public LogWriter(
      FencedLog log,
      FullStoreRecovery recovery,
      @Nullable CheckpointRevocation revocation,
      LeaderContext context,
      TermActivity activity,
      Consumer<Event> eventSink) {
    this.clock = context.clock();
    lastContactNanos = clock.readNanos();
    nextSnapshotNanos = clock.readNanos();
    this.activity = activity;
    this.log = log;
    this.recovery = recovery;
    this.revocation = revocation;
    this.rejectedEntries = context.rejectedEntries();
    this.metrics = context.metrics();
    this.eventSink = eventSink;
    this.nextSnapshotSequence =
        Math.ceilDiv(log.getSequence(), SNAPSHOT_ENTRY_COUNT) * SNAPSHOT_ENTRY_COUNT;
    this.nextSnapshotEntryBytes = SNAPSHOT_ENTRY_BYTES + 2 * log.getSnapshotBytes();
  }

  /** Queues the records of one scheduler step, and a snapshot of the state after them if due. */
  public void appendRecords(List<LogRecord> records, Supplier<List<LogRecord>> snapshotFactory) {
    if (!records.isEmpty()) {
      queue.add(new Append(records));
    }
    if (snapshotDue.getAndSet(false)
        || !truncationResults.isEmpty()
        || (isTruncationRequested.get() && clock.readNanos() - nextSnapshotNanos >= 0)) {
      boolean isRequested = isTruncationRequested.getAndSet(false);
      List<CompletableFuture<Boolean>> results = new ArrayList<>();
      truncationResults.drainTo(results);
      queue.add(new Snapshot(snapshotFactory.get(), isRequested, results));
    }
  }

  /** Replaces all entries so far by a snapshot. {@code result} says whether that has succeeded. */
  public void truncateNow(CompletableFuture<Boolean> result) {
    truncationResults.add(result);
  }

  /** Like {@link #truncateNow}, within the share of time for snapshots, and until it succeeds. */
  public void truncateSoon() {
    isTruncationRequested.set(true);
  }

  /** Completes {@code result} once the store has shown that no later leader exists. */
  public void checkLeadership(CompletableFuture<Boolean> result) {
    queue.add(new LeadershipCheck(result));
  }

  /** Makes the writer look for a successor now, unless it is about to use the store anyway. */
  public void requestConfirmation() {
    if (queue.isEmpty() && isWaiting) {
      checkLeadership(new CompletableFuture<>());
    }
  }

  public boolean isContactOverdue() {
    return failing || getTimeSinceStoreContact().compareTo(QUIET_CHECK_INTERVAL.plusSeconds(1)) > 0;
  }

  /** Returns whether the store has refused the last request. */
  public boolean isFailing() {
    return failing;
  }

  /** Returns the start of the last successful operation, because a pause can precede its end. */
  public long getConfirmationNanos() {
    return confirmationNanos;
  }

  public Duration getTimeSinceStoreContact() {
    return Duration.ofNanos(clock.readNanos() - lastContactNanos);
  }

  /** Runs until it is interrupted or fenced, or the store fails for good. */
  public void runLoop() throws InterruptedException {
    while (true) {
      if (streamQueuedRecords().noneMatch(LogRecord.JobEnded.class::isInstance)) {
        recovery.reserveRecord();
      }
      if (revocation != null && streamQueuedRecords().noneMatch(LogWriter::revokesCheckpoint)) {
        revocation.reserveRecord();
      }
      isWaiting = true;
      Work work = queue.poll(CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
      isWaiting = false;
      switch (work) {
        case null -> {
          if (!activity.isQuiet()
              || clock.readNanos() - confirmationNanos >= QUIET_CHECK_INTERVAL.toNanos()) {
            retryDuringOutage(log::checkLeadership, _ -> false);
          }
        }
        case Append append -> appendGroup(append);
        case Snapshot snapshot -> {
          boolean isWritten = writeSnapshot(snapshot);
          snapshot.results().forEach(result -> result.complete(isWritten));
          if (!isWritten && snapshot.isRequested()) {
            nextSnapshotNanos = clock.readNanos() + TRUNCATION_RETRY_DELAY.toNanos();
            truncateSoon();
          }
        }
        case LeadershipCheck check -> {
          retryDuringOutage(log::checkLeadership, _ -> false);
          check.result().complete(true);
        }
      }
    }
  }

  private void appendGroup(Append first) throws InterruptedException {
    List<LogRecord> records = new ArrayList<>(first.records());
    while (queue.peek() instanceof Append next) {
      records.addAll(next.records());
      queue.remove();
    }
    long startNanos = clock.readNanos();
    byte[] payload = LogCodec.encodeRecords(records);
    try {
      retryDuringOutage(
          () -> log.appendEntry(payload),
          outage -> {
            if (revocation != null) {
              revocation.handleRefusal();
            }
            return recovery.handleRefusal(
                Stream.concat(records.stream(), streamQueuedRecords()).toList(), outage);
          });
    } catch (LinealException e) {
      if (e.getCode() == ErrorCode.INVALID_ARGUMENT) {
        rejectedEntries.recordRejection(records, LogCodec::measureRecords, e);
      }
      throw e;
    }
    rejectedEntries.recordAcceptance(records);
    durableRecordCount += records.size();
    eventSink.accept(new Event.LogDurable(durableRecordCount));
    metrics.recordLogAppend(records, payload.length, clock.readNanos() - startNanos);
    records.forEach(JobLogger::logRecord);
    if (log.getEntryBytes() >= nextSnapshotEntryBytes
        || (log.getSequence() >= nextSnapshotSequence && startNanos - nextSnapshotNanos >= 0)) {
      nextSnapshotSequence = log.getSequence() + SNAPSHOT_ENTRY_COUNT;
      nextSnapshotEntryBytes = Long.MAX_VALUE;
      snapshotDue.set(true);
    }
  }

  private boolean writeSnapshot(Snapshot snapshot) {
    List<LogRecord> records = snapshot.records();
    boolean isWritten = false;
    long startNanos = clock.readNanos();
    long size = LogCodec.measureRecords(records);
    // The log copies the content once. Without a snapshot it only stays longer.
    if (size <= MAX_SNAPSHOT_BYTES && Heap.hasAvailableBytes(2 * size)) {
      byte[] content = LogCodec.encodeRecords(records, size);
      // Not repeated: a store without room for it must still get the entries that end jobs.
      try {
        Runnable deletion = log.writeSnapshot(content);
        if (snapshot.isRequested() || !snapshot.results().isEmpty()) {
          deletion.run();
        } else {
          startDeletion(deletion);
        }
        isWritten = true;
      } catch (RuntimeException e) {
        Threads.logFailure(e);
      }
    } else {
      LOG.log(
          Level.WARNING,
          "Postponing a snapshot of %d MiB until jobs have ended".formatted(size >> 20));
    }
    nextSnapshotEntryBytes = log.getEntryBytes() + SNAPSHOT_ENTRY_BYTES + 2 * size;
    nextSnapshotNanos = startNanos + SNAPSHOT_PAUSE_FACTOR * (clock.readNanos() - startNanos);
    return isWritten;
  }

  /**
   * Every job waits for this writer, and deleting 14,000 entries once held it for 9 s. A skipped or
   * failed deletion is part of the next one.
   */
  private void startDeletion(Runnable deletion) {
    if (!isDeleting.getAndSet(true)) {
      Thread.startVirtualThread(
          () -> {
            try {
              deletion.run();
            } catch (RuntimeException e) {
              Threads.logFailure(e);
            } finally {
              isDeleting.set(false);
            }
          });
    }
  }

  private static boolean revokesCheckpoint(LogRecord record) {
    return record instanceof LogRecord.CheckpointChanged changed && !changed.readable();
  }

  private Stream<LogRecord> streamQueuedRecords() {
    return queue.stream()
        .flatMap(
            work -> work instanceof Append append ? append.records().stream() : Stream.empty());
  }

  /**
   * {@code failureHandler} gets the outage's duration, and returns whether OUTAGE_TIMEOUT restarts.
   */
  private void retryDuringOutage(Runnable operation, Predicate<Duration> failureHandler)
      throws InterruptedException {
    long startNanos = clock.readNanos();
    long timeoutStartNanos = startNanos;
    for (long delayMillis = MIN_RETRY_DELAY_MILLIS;
        ;
        delayMillis = Math.min(2 * delayMillis, MAX_RETRY_DELAY_MILLIS)) {
      try {
        long attemptNanos = clock.readNanos();
        operation.run();
        confirmationNanos = attemptNanos;
        lastContactNanos = clock.readNanos();
        failing = false;
        return;
      } catch (LinealException e) {
        failing = true;
        if (Thread.interrupted()) {
          throw new InterruptedException();
        }
        if (e.getCode().getCategory() != ErrorCode.Category.TRANSIENT
            || clock.readNanos() - timeoutStartNanos > OUTAGE_TIMEOUT.toNanos()) {
          throw e;
        }
        LOG.log(Level.WARNING, "Retrying the job log: " + e.getMessage());
        eventSink.accept(new Event.LogRefused(String.valueOf(e.getMessage())));
        if (failureHandler.test(Duration.ofNanos(clock.readNanos() - startNanos))) {
          timeoutStartNanos = clock.readNanos();
        }
        Thread.sleep(delayMillis);
      }
    }
  }
}
