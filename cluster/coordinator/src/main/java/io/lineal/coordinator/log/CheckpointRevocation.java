package io.lineal.coordinator.log;

import io.lineal.coordinator.common.CoordinatorClock;
import io.lineal.core.error.LinealException;
import io.lineal.scheduler.api.Command;
import io.lineal.storage.log.ReservedRecord;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Frees a store that is too full for the entries that give up nondeterministic checkpoints. A
 * {@link ReservedRecord} stands for those entries, so the deletion still follows a durable record.
 * Used by the log writer's thread. See journal/bugs/coordinator/checkpoints-fill-log-quota.md.
 */
public final class CheckpointRevocation {
  /** Each deletion lists the checkpoints of its job. */
  private static final Duration DELETION_INTERVAL = Duration.ofSeconds(5);

  private final ReservedRecord record;
  private final RecordRenewal renewal;
  private final Supplier<List<Command.DeleteCheckpoints>> deletions;
  private final Consumer<Command.DeleteCheckpoints> deleter;
  private final CoordinatorClock clock;
  private long nextDeletionNanos;

  public CheckpointRevocation(
      ReservedRecord record,
      Supplier<List<Command.DeleteCheckpoints>> deletions,
      Consumer<Command.DeleteCheckpoints> deleter,
      CoordinatorClock clock) {
    this.record = record;
    this.renewal = new RecordRenewal(record, clock);
    this.deletions = deletions;
    this.deleter = deleter;
    this.clock = clock;
    nextDeletionNanos = clock.readNanos();
  }

  /** Called while the log has the revocation of every checkpoint that was passed to the deleter. */
  void reserveRecord() {
    renewal.renewIfDue();
  }

  /** Called after each refused append. */
  void handleRefusal() {
    if (clock.readNanos() - nextDeletionNanos < 0) {
      return;
    }
    try {
      List<Command.DeleteCheckpoints> commands = deletions.get();
      if (!commands.isEmpty() && record.tryAppend()) {
        nextDeletionNanos = clock.readNanos() + DELETION_INTERVAL.toNanos();
        commands.forEach(deleter);
      }
    } catch (LinealException _) {
      // The store also refuses reads or deletions, so it is not merely full.
    }
  }
}
