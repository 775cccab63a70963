package io.lineal.simulator.model;

import io.lineal.scheduler.api.Protection;
import java.util.Set;

/** A mechanism that a simulation can lack, to show that the checks then fail. */
public enum RemovedProtection {
  NONE,
  ROLLBACK(Protection.ROLLBACK),
  /** The check before a commit goes too, or it would turn the wrong result into an error. */
  TRANSITIVE_ROLLBACK(Protection.TRANSITIVE_ROLLBACK, Protection.COMMIT_VERIFICATION),
  STALE_ATTEMPT_CHECK(Protection.STALE_ATTEMPT_CHECK),
  /** Workers and the store then name a segment by its stage attempt and tasks alone. */
  EXECUTION_IDS(Protection.EXECUTION_IDS),
  FINGERPRINT_CHECK(Protection.FINGERPRINT_CHECK),
  SPECULATION_CHECK(Protection.SPECULATION_CHECK),
  WRITE_AHEAD(Protection.WRITE_AHEAD),
  PUBLISHED_CONSUMER_CHECK(Protection.PUBLISHED_CONSUMER_CHECK, Protection.COMMIT_VERIFICATION),
  COMMIT_RESOLUTION(Protection.COMMIT_RESOLUTION),
  HOLDER_CONFIRMATION(Protection.HOLDER_CONFIRMATION),
  REPEATED_CLEANUP(Protection.REPEATED_CLEANUP),
  /** The store ignores put-if-absent for log entries. */
  FENCING,
  /** A repeated commit does not recognize its own marker. */
  COMMIT_READ_BACK,
  /** The status of a reply decides a commit. */
  COMMIT_EVIDENCE,
  /** Cleanup deletes the files of an undecided commit. */
  UNDECIDED_FILES,
  /** Cleanup deletes whatever a stale log does not name. */
  CLEANUP_EVIDENCE,
  /** A job of a stale log does not find its own transactions. */
  COMMIT_ADOPTION,
  /** Coordinators use an empty mount point as their state directory. */
  MOUNT_CHECK;

  @SuppressWarnings("ImmutableEnumChecker") // Set.of is immutable.
  private final Set<Protection> schedulerProtections;

  RemovedProtection(Protection... schedulerProtections) {
    this.schedulerProtections = Set.of(schedulerProtections);
  }

  public Set<Protection> getSchedulerProtections() {
    return schedulerProtections;
  }
}
