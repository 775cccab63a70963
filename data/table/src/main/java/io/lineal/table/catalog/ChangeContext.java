package io.lineal.table.catalog;

import io.lineal.core.error.LinealException;
import io.lineal.storage.Store;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Identifies one change of a job across its repetitions.
 *
 * @param requestDirectory where the job's leaders record their unanswered requests
 * @param leadershipCheck throws if this leader, or this attempt at the change, has a successor
 * @param progressUri the start of the URIs of the change's steps; null if no leader repeats it
 */
public record ChangeContext(
    Store store,
    String requestDirectory,
    String jobId,
    int changeIndex,
    Runnable leadershipCheck,
    @Nullable String progressUri) {
  public enum Step {
    /** The object has its transit name, and one rename will complete the change. */
    IN_TRANSIT("-in-transit"),
    APPLIED("");

    private final String suffix;

    Step(String suffix) {
      this.suffix = suffix;
    }
  }

  private static final System.Logger LOGGER = System.getLogger(ChangeContext.class.getName());

  /** Identifies a change that is no part of a job's catalog update. */
  public ChangeContext(
      Store store,
      String requestDirectory,
      String jobId,
      int changeIndex,
      Runnable leadershipCheck) {
    this(store, requestDirectory, jobId, changeIndex, leadershipCheck, null);
  }

  public ChangeContext withChangeIndex(int index) {
    return new ChangeContext(store, requestDirectory, jobId, index, leadershipCheck);
  }

  public boolean hasStep(Step step) {
    return progressUri != null && store.findObject(progressUri + step.suffix) != null;
  }

  /** The step has applied, so a store that is full or unavailable must not fail or repeat it. */
  public void recordStep(Step step) {
    try {
      if (progressUri != null) {
        store.putObject(progressUri + step.suffix, List.of());
      }
    } catch (LinealException e) {
      LOGGER.log(System.Logger.Level.WARNING, "Cannot record an applied change: " + e.getMessage());
    }
  }
}
