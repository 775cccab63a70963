package io.lineal.simulator.timed;

import io.lineal.core.message.StageAttempt;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** What a worker's process keeps between batches: its compiled code and its broadcasts. */
final class ProcessCaches {
  /** The share of the warm-up that loads classes, which each stage's first batch pays in part. */
  private static final double LOADING_SHARE = 0.3;

  /**
   * The share of the warm-up in which the job's first batch loads classes, and delays heartbeats.
   */
  private static final double START_SHARE = 0.25;

  /** Code that is not compiled yet takes this multiple of its time in addition. */
  private static final double INTERPRETATION_FACTOR = 2;

  /** The broadcast inputs of which it has a copy. */
  final Set<StageAttempt> broadcasts = new HashSet<>();

  private final TimedWorkload workload;
  private final double warmUpSeconds;
  private final Map<Integer, Double> remainingSecondsByStage = new HashMap<>();
  private boolean started;

  ProcessCaches(TimedWorkload workload, double warmUpSeconds) {
    this.workload = workload;
    this.warmUpSeconds = warmUpSeconds;
  }

  /** Returns the time that the process's first batches lose, and 0 afterwards. */
  long takeStartMillis() {
    long millis = started ? 0 : (long) (1000 * START_SHARE * warmUpSeconds);
    started = true;
    return millis;
  }

  /** Returns the CPU time that a batch needs beyond {@code cpuSeconds}, because its code is new. */
  double takeWarmUpSeconds(int stageId, double cpuSeconds) {
    double loadingSeconds =
        remainingSecondsByStage.containsKey(stageId)
            ? 0
            : LOADING_SHARE * warmUpSeconds / workload.shape().getCosts().size();
    double remainingSeconds =
        remainingSecondsByStage.getOrDefault(
            stageId, (1 - LOADING_SHARE) * warmUpSeconds * workload.getCpuShare(stageId));
    double compilationSeconds = Math.min(remainingSeconds, INTERPRETATION_FACTOR * cpuSeconds);
    remainingSecondsByStage.put(stageId, remainingSeconds - compilationSeconds);
    return loadingSeconds + compilationSeconds;
  }
}
