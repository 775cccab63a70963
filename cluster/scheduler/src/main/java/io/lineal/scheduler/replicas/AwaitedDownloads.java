package io.lineal.scheduler.replicas;

import io.lineal.core.message.BatchId;
import io.lineal.scheduler.jobs.JobRuntime;
import io.lineal.scheduler.policy.BreakEvenRule;
import io.lineal.scheduler.policy.DownloadTimes;
import io.lineal.scheduler.workers.RegisteredWorker;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Decides whether the readers of one attempt wait for its restores, or read its checkpoints. */
public final class AwaitedDownloads {
  private final ReplicaMap map;
  private final JobRuntime job;
  private final StageReplicas stage;

  /**
   * The silent holders that stay listed while many segments are restored. Their readers then wait
   * and keep what they have fetched, instead of each reading the checkpoints.
   */
  private final Map<BatchId, RegisteredWorker> awaitedHolders = new LinkedHashMap<>();

  private DownloadTimes times = new DownloadTimes();
  private int restoreCount;
  private int directReadCount;

  /** When {@code restoreCount} last exceeded the limit on direct reads. */
  private long excessTimeMillis;

  private boolean awaitingRemainder;

  AwaitedDownloads(ReplicaMap map, JobRuntime job, StageReplicas stage) {
    this.map = map;
    this.job = job;
    this.stage = stage;
  }

  DownloadTimes getTimes() {
    return times;
  }

  void resetTimes() {
    times = new DownloadTimes();
  }

  /** Returns the silent holder that stays listed for a segment that only the store has, or null. */
  @Nullable RegisteredWorker findAwaitedHolder(BatchId id) {
    RegisteredWorker holder = awaitedHolders.get(id);
    return holder != null && stage.getStoreOnlySegments().contains(id) ? holder : null;
  }

  /**
   * Readers that wait keep waiting once {@code count} falls within the limit, until that delay
   * breaks even with a restore. The last 6 of 20 restores need 12 requests, whereas 40 batches that
   * start before their end read 240 checkpoints.
   */
  void updateRestoreCount(int count, BreakEvenRule rule, long nowMillis) {
    boolean wasAwaited = areAwaited();
    boolean hasCountChanged = restoreCount != count;
    restoreCount = count;
    if (exceedsLimit()) {
      excessTimeMillis = nowMillis;
    }
    awaitingRemainder =
        wasAwaited
            && count > 0
            && !exceedsLimit()
            && !rule.shouldStartAlternative(
                (double) (nowMillis - excessTimeMillis), 0, (double) times.getLongestMillis());
    updateAwaitedHolders();
    int previousReadCount = directReadCount;
    directReadCount = Math.max(0, count - awaitedHolders.size());
    if (hasCountChanged || directReadCount != previousReadCount || areAwaited() != wasAwaited) {
      job.markChanged();
    }
  }

  private void updateAwaitedHolders() {
    awaitedHolders.keySet().retainAll(stage.getStoreOnlySegments());
    if (areAwaited()) {
      for (BatchId id : stage.getStoreOnlySegments()) {
        stage.getHolders(id).stream()
            .filter(holder -> holder.hasCondition(RegisteredWorker.Condition.SILENT))
            .forEach(holder -> awaitedHolders.putIfAbsent(id, holder));
      }
    } else {
      awaitedHolders
          .keySet()
          .forEach(id -> stage.getPublisher().markChanged(id.tasks().start(), true));
      awaitedHolders.clear();
    }
  }

  private boolean exceedsLimit() {
    return map.exceedsDirectReadLimit(restoreCount, Integer.MAX_VALUE);
  }

  /** Returns whether readers should wait for the restores. */
  boolean areAwaited() {
    return awaitingRemainder || exceedsLimit();
  }

  /** Returns the restores whose segments a new reader would fetch from the store. */
  int countDirectReads() {
    return directReadCount;
  }

  /** Returns whether an owner in a stage of {@code taskCount} tasks may fetch what it lacks. */
  public boolean permitsDirectReads(int taskCount) {
    return directReadCount == 0
        || !(awaitingRemainder || map.exceedsDirectReadLimit(directReadCount, taskCount));
  }
}
