package io.lineal.coordinator.commit;

import io.lineal.coordinator.common.CoordinatorClock;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.CatalogChange;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The names of views and tables that this leader's jobs are about to change. A job's changes follow
 * its last commit, so a second job could pass its check in between, publish its rows, and then
 * conflict. It waits for the first job instead. Thread-safe.
 */
final class NameClaims {
  /** A job that is held up for longer no longer delays the others. */
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private record Claim(List<CatalogChange> changes, long startNanos) {}

  private final CoordinatorClock clock;
  private final Map<String, Claim> claimsByJobId = new HashMap<>();

  NameClaims(CoordinatorClock clock) {
    this.clock = clock;
  }

  /**
   * Runs {@code check}, and claims the names of {@code changes} until {@link #removeJob}.
   *
   * @throws LinealException the failure of {@code check}, or else STORE_UNAVAILABLE while another
   *     job has one of the names
   */
  void claimNames(String jobId, List<CatalogChange> changes, Runnable check) {
    String holderId = tryClaim(jobId, changes);
    try {
      check.run();
    } catch (RuntimeException e) {
      removeJob(jobId);
      throw e;
    }
    if (holderId != null) {
      throw new LinealException(
          ErrorCode.STORE_UNAVAILABLE,
          "Job %s is changing a view or a table name that this job changes".formatted(holderId));
    }
  }

  synchronized void removeJob(String jobId) {
    claimsByJobId.remove(jobId);
  }

  /** Returns null if the job has the claim, and otherwise the id of a job that prevents it. */
  private synchronized @Nullable String tryClaim(String jobId, List<CatalogChange> changes) {
    long nowNanos = clock.readNanos();
    claimsByJobId.values().removeIf(claim -> nowNanos - claim.startNanos() > TIMEOUT.toNanos());
    for (Map.Entry<String, Claim> other : claimsByJobId.entrySet()) {
      if (!other.getKey().equals(jobId) && hasConflict(changes, other.getValue().changes())) {
        return other.getKey();
      }
    }
    claimsByJobId.putIfAbsent(jobId, new Claim(changes, nowNanos));
    return null;
  }

  private static boolean hasConflict(List<CatalogChange> changes, List<CatalogChange> others) {
    return !Collections.disjoint(
        listNames(changes.stream().filter(change -> !isFulfilledBy(others, change))),
        listNames(others.stream()));
  }

  /** Overlapping backfills that set the same definition do not wait for each other. */
  private static boolean isFulfilledBy(List<CatalogChange> others, CatalogChange change) {
    return switch (change) {
      case CatalogChange.SetView view -> view.acceptsEqual() && others.contains(view);
      case CatalogChange.DropView drop -> !drop.mustExist() && others.contains(drop);
      default -> false;
    };
  }

  private static Set<String> listNames(Stream<CatalogChange> changes) {
    return changes
        .flatMap(
            change ->
                switch (change) {
                  case CatalogChange.SetView view -> Stream.of(view.identifier());
                  case CatalogChange.DropView drop -> Stream.of(drop.identifier());
                  case CatalogChange.RenameTable rename ->
                      Stream.of(rename.source(), rename.destination());
                  default -> Stream.<List<String>>empty();
                })
        .map(identifier -> String.join(".", identifier).toLowerCase(Locale.ROOT))
        .collect(Collectors.toSet());
  }
}
