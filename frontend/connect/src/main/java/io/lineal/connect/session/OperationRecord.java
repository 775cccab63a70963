package io.lineal.connect.session;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a resent request must know of its operation, besides its job. An operation has a record only
 * if it was interrupted, or has needed other jobs first.
 *
 * @param key the submission key of its job
 * @param metrics the {@code ObservedMetrics} messages of its job, in base64
 * @param cacheId the cache entry for whose job it waits, which an interruption cancels
 */
public record OperationRecord(
    String id, String key, State state, List<String> metrics, @Nullable String cacheId) {
  public enum State {
    /** It waits for the job of a cache, for example, and so cannot be found by its own job. */
    PREPARING,
    PREPARED,
    INTERRUPTED
  }
}
