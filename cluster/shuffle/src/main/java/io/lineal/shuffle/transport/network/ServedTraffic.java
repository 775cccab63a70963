package io.lineal.shuffle.transport.network;

import io.lineal.core.message.StageAttempt;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;

/** Counts what a worker serves of each stage attempt, for the debug log. Thread-safe. */
final class ServedTraffic {
  private static final System.Logger LOG = System.getLogger(ServedTraffic.class.getName());

  private record Counts(long requestCount, long byteCount) {
    Counts add(Counts other) {
      return new Counts(requestCount + other.requestCount, byteCount + other.byteCount);
    }
  }

  private final Map<StageAttempt, Counts> countsByStage = new HashMap<>();

  synchronized void recordRequest(StageAttempt stage, long byteCount) {
    if (LOG.isLoggable(System.Logger.Level.DEBUG)) {
      countsByStage.merge(stage, new Counts(1, byteCount), Counts::add);
    }
  }

  /** Logs the counts of the matching stages, and forgets them. */
  synchronized void removeStages(Predicate<StageAttempt> filter) {
    for (StageAttempt stage : countsByStage.keySet().stream().filter(filter).toList()) {
      Counts counts = Objects.requireNonNull(countsByStage.remove(stage));
      LOG.log(
          System.Logger.Level.DEBUG,
          "Served job %s stage %d: %d requests, %d bytes"
              .formatted(
                  stage.jobId(), stage.stageId(), counts.requestCount(), counts.byteCount()));
    }
  }
}
