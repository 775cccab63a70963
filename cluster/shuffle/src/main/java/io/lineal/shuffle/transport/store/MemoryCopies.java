package io.lineal.shuffle.transport.store;

import io.lineal.core.message.StageAttempt;
import io.lineal.core.task.MemoryBudget;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * Keeps a job's new segments in memory too, once this worker's disk has damaged one. A repair needs
 * all its inputs intact at once, so a job without checkpoints would otherwise never end on disks
 * that keep failing. See journal/fault-audit.md. Thread-safe.
 */
public final class MemoryCopies {
  private final MemoryBudget fetchBudget;
  private final Set<StageAttempt> damagedStages = ConcurrentHashMap.newKeySet();

  /** The copies leave half of {@code fetchBudget} to the readers. */
  public MemoryCopies(MemoryBudget fetchBudget) {
    this.fetchBudget = fetchBudget;
  }

  public void recordDamage(StageAttempt stage) {
    damagedStages.add(stage);
  }

  public void forgetStages(Predicate<StageAttempt> filter) {
    damagedStages.removeIf(filter);
  }

  /** Loads a segment that is not yet published, if its job needs that and the budget allows it. */
  public void copyIfNeeded(LocalSegment segment) {
    String jobId = segment.getId().stage().jobId();
    if (damagedStages.stream().anyMatch(stage -> stage.jobId().equals(jobId))
        && fetchBudget.getReservedBytes() + segment.getByteCount()
            <= fetchBudget.getLimitBytes() / 2) {
      segment.loadIntoMemory(fetchBudget);
    }
  }
}
