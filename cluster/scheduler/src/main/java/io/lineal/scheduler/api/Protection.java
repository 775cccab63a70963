package io.lineal.scheduler.api;

/**
 * A safety mechanism that a test can disable, to show that its checks detect the failure that the
 * mechanism prevents. Disabling one gives wrong results, so production disables none.
 */
public enum Protection {
  /** Without it, lost tasks of a nondeterministic stage are recomputed, with no verification. */
  ROLLBACK,
  /** Without it, a rollback includes only the direct consumers (F9). */
  TRANSITIVE_ROLLBACK,
  /** Without it, a success of an earlier stage attempt counts for the current one (F5, F7). */
  STALE_ATTEMPT_CHECK,
  /** Without it, any segment of the right tasks is adopted as the accepted one (F18). */
  EXECUTION_IDS,
  /** Without it, a recomputed task is not compared with the original. */
  FINGERPRINT_CHECK,
  /** A sealed stage whose duplicate sum is not zero restarts the deduplication. */
  SPECULATION_CHECK,
  /** Without it, commands are released before the records that justify them are durable (F14). */
  WRITE_AHEAD,
  /** Without it, an ancestor of a published output is rolled back like any other stage (F10). */
  PUBLISHED_CONSUMER_CHECK,
  /** Without it, a job ends while its transaction can still commit (F30). */
  COMMIT_RESOLUTION,
  /**
   * Without it, the production checks of coverage and of input attempts before a commit are off.
   */
  COMMIT_VERIFICATION,
  /** Without it, one reader's report of damage frees a segment (invariant 8). */
  HOLDER_CONFIRMATION,
  /** Without it, cleanup runs only once (F36). */
  REPEATED_CLEANUP
}
