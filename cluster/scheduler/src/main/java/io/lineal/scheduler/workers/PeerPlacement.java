package io.lineal.scheduler.workers;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Chooses the workers that get copies of segments. See journal/checkpoint-policy.md. */
public final class PeerPlacement {
  /** The workers that hold each other's copies of nondeterministic segments. */
  public static final int COPYSET_SIZE = 3;

  /** A new worker takes the lowest free index, and so completes a lost worker's copyset. */
  private final List<RegisteredWorker> workersByIndex = new ArrayList<>();

  private final BitSet usedIndexes = new BitSet();
  private final Map<RegisteredWorker, Integer> indexes = new HashMap<>();
  private int nextIndex;
  private int copysetTurn;

  public void addWorker(RegisteredWorker worker) {
    int index = usedIndexes.nextClearBit(0);
    usedIndexes.set(index);
    indexes.put(worker, index);
    if (index < workersByIndex.size()) {
      workersByIndex.set(index, worker);
    } else {
      workersByIndex.add(worker);
    }
  }

  public void removeWorker(RegisteredWorker worker) {
    Integer index = indexes.remove(worker);
    if (index != null) {
      usedIndexes.clear(index);
    }
  }

  /** Returns all healthy workers in turn, so that their links share the copies and their reads. */
  public @Nullable RegisteredWorker findNextWorker(Predicate<RegisteredWorker> filter) {
    int index = findIndex(nextIndex, filter);
    nextIndex = index + 1;
    return index < 0 ? null : workersByIndex.get(index);
  }

  /**
   * Returns a healthy member of the worker's copyset, or else the first healthy worker after it.
   * Simultaneous failures lose data only if they include one of these few sets.
   */
  public @Nullable RegisteredWorker findCopysetMember(
      RegisteredWorker worker, Predicate<RegisteredWorker> filter) {
    int ownIndex = indexes.getOrDefault(worker, 0);
    int firstIndex = ownIndex - ownIndex % COPYSET_SIZE;
    // Members take turns as the first copy, which readers use after the worker's loss.
    copysetTurn = (copysetTurn + 1) % COPYSET_SIZE;
    for (int offset = 0; offset < COPYSET_SIZE; offset++) {
      int index = firstIndex + (copysetTurn + offset) % COPYSET_SIZE;
      if (isCandidate(index, filter)) {
        return workersByIndex.get(index);
      }
    }
    int index = findIndex(firstIndex + COPYSET_SIZE, filter);
    return index < 0 ? null : workersByIndex.get(index);
  }

  private int findIndex(int startIndex, Predicate<RegisteredWorker> filter) {
    for (int offset = 0; offset < workersByIndex.size(); offset++) {
      int index = (startIndex + offset) % workersByIndex.size();
      if (isCandidate(index, filter)) {
        return index;
      }
    }
    return -1;
  }

  private boolean isCandidate(int index, Predicate<RegisteredWorker> filter) {
    return usedIndexes.get(index)
        && workersByIndex.get(index).conditions.isEmpty()
        && filter.test(workersByIndex.get(index));
  }
}
