package io.lineal.table.catalog;

import io.lineal.storage.Store;

/**
 * Identifies one change of a job across its repetitions.
 *
 * @param requestDirectory where the job's leaders record their unanswered requests
 * @param leadershipCheck throws if this leader, or this attempt at the change, has a successor
 */
public record ChangeContext(
    Store store, String requestDirectory, String jobId, int changeIndex, Runnable leadershipCheck) {
  public ChangeContext withChangeIndex(int index) {
    return new ChangeContext(store, requestDirectory, jobId, index, leadershipCheck);
  }
}
