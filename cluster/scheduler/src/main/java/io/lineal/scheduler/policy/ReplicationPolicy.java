package io.lineal.scheduler.policy;

import io.lineal.scheduler.state.StageGraph;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalDouble;
import java.util.function.DoubleFunction;
import java.util.function.IntPredicate;
import java.util.function.ToDoubleFunction;

/**
 * The rule of {@code checkpoint=auto} beyond {@link DefaultCopies}: copy a stage when the expected
 * outages, times the delay that one causes without a copy, exceed the time of the copy. See
 * journal/checkpoint-policy.md.
 *
 * @param estimates of each stage, in the order of ids
 * @param forecasts the outages within a number of seconds from now
 * @param leaseSeconds the time until a silent worker is lost, which a rollback waits for
 */
public record ReplicationPolicy(
    StageGraph graph,
    List<StageEstimate> estimates,
    IntPredicate isDeterministic,
    IntPredicate isCopied,
    DoubleFunction<LossRate.Forecast> forecasts,
    double leaseSeconds,
    double storeBytesPerSecond) {
  /** The time of a copy of any size, which keeps short jobs on a quiet cluster free of copies. */
  private static final double COPY_LATENCY_SECONDS = 0.1;

  /** The share of a job's time that its store may spend on a nondeterministic stage's copy. */
  private static final double MAX_STORE_SHARE = 0.25;

  /** The two sides of the rule, in seconds of the job's time. */
  public record Comparison(double outageCount, double redoSeconds, double copySeconds) {
    public boolean isCopyCheaper() {
      return outageCount * redoSeconds > copySeconds;
    }

    /**
     * Returns whether the copy would be cheaper if an upload showed it to cost only its latency.
     */
    public boolean isWorthMeasuring() {
      return outageCount * redoSeconds > COPY_LATENCY_SECONDS;
    }
  }

  /**
   * Compares a copy of a deterministic stage with its losses until its last consumer ends.
   *
   * @param peerCopyCount the copies on peers that replace one in the store, or 0 if none may
   * @param uploadSeconds the measured time of the stage's uploads, if all slots shared it
   */
  public Comparison compareCopy(int stageId, int peerCopyCount, OptionalDouble uploadSeconds) {
    StageEstimate stage = getEstimate(stageId);
    int lastConsumerId = graph.getConsumers(stageId).length() - 1;
    double readSeconds =
        listDescendants(stageId, lastConsumerId).stream()
            .mapToDouble(StageEstimate::remainingSeconds)
            .sum();
    double exposedSeconds = stage.remainingSeconds() + readSeconds;
    // An outage before the consumers start stalls nobody.
    double stallProbability = exposedSeconds == 0 ? 0 : readSeconds / exposedSeconds;
    LossRate.Forecast forecast = forecasts.apply(exposedSeconds);
    // One copy on peers moves about as many bytes between workers as the stage itself.
    double peerSeconds =
        peerCopyCount == 0 ? Double.POSITIVE_INFINITY : peerCopyCount * stage.seconds();
    double storeSeconds = getStoreSeconds(stageId);
    if (uploadSeconds.isPresent()) {
      // A fast upload shows spare capacity, although not that it suffices for the whole stage.
      storeSeconds =
          Math.clamp(
              uploadSeconds.getAsDouble(),
              Math.max(0, storeSeconds - exposedSeconds),
              storeSeconds);
    }
    double copySeconds = COPY_LATENCY_SECONDS + Math.min(storeSeconds, peerSeconds);
    double redoSeconds =
        estimateRedoSeconds(
            stageId,
            lastConsumerId,
            forecast.lostShare(),
            lost -> stallProbability * lost.batchSeconds());
    // Repairs prolong the consumers, which then meet more outages, without end if they overlap.
    // The rate is that of the whole job, because one recent outage inflates a short forecast.
    double jobSeconds = getJobSeconds();
    double repairShare =
        forecasts.apply(jobSeconds).outageCount()
            / jobSeconds
            * estimateRedoSeconds(
                stageId, lastConsumerId, forecast.lostShare(), StageEstimate::taskSeconds);
    // A late decision protects nothing until the segments that already exist are copied.
    double backlogSeconds =
        copySeconds
            * (1 - stage.remainingSeconds() / Math.max(COPY_LATENCY_SECONDS, stage.seconds()));
    double protectedShare =
        exposedSeconds <= backlogSeconds ? 0 : 1 - backlogSeconds / exposedSeconds;
    double outageCount =
        repairShare >= 1
            ? Double.POSITIVE_INFINITY
            : protectedShare * forecast.outageCount() / (1 - repairShare);
    return new Comparison(outageCount, redoSeconds, copySeconds);
  }

  public double getJobSeconds() {
    return estimates.stream().mapToDouble(StageEstimate::seconds).sum();
  }

  /**
   * Returns whether the rollbacks that a job must expect, each of which waits for the lease and may
   * repeat the job, take longer than one small copy.
   */
  public boolean expectsRollback() {
    double jobSeconds = getJobSeconds() + COPY_LATENCY_SECONDS;
    return forecasts.apply(jobSeconds).outageCount() * (leaseSeconds + jobSeconds)
        > COPY_LATENCY_SECONDS;
  }

  /** Returns whether the stage's copy in the store would take much of the job's time. */
  public boolean overloadsStore(int stageId) {
    return getStoreSeconds(stageId) > MAX_STORE_SHARE * getJobSeconds();
  }

  /**
   * Returns whether the uploads in flight will outlast the stage. The store's throughput alone does
   * not show that, because the workers' links may have limited it.
   */
  public boolean isStoreLagging(int stageId, double pendingBytes) {
    return pendingBytes / storeBytesPerSecond > getEstimate(stageId).seconds();
  }

  /**
   * Returns the share of a stage's remaining segments that the store cannot take, after its {@code
   * pendingBytes}, while the stage runs. Copies on peers slow the stage, which lowers the share
   * until both targets finish together.
   */
  public double computePeerShare(int stageId, double pendingBytes) {
    StageEstimate stage = getEstimate(stageId);
    double freeSeconds =
        stage.remainingSeconds() + COPY_LATENCY_SECONDS - pendingBytes / storeBytesPerSecond;
    double neededSeconds = getStoreSeconds(stageId) * stage.remainingSeconds() / stage.seconds();
    return neededSeconds > 0 ? Math.clamp(1 - freeSeconds / neededSeconds, 0, 1) : 0;
  }

  /**
   * Follows the lineage back to the nearest copies, since an outage takes a part of each stage.
   *
   * @param stallSeconds how long consumers wait for the repair of a stage, whatever its size
   */
  private double estimateRedoSeconds(
      int stageId,
      int lastConsumerId,
      double lostShare,
      ToDoubleFunction<StageEstimate> stallSeconds) {
    BitSet lostIds = new BitSet();
    lostIds.set(stageId);
    double redoSeconds = 0;
    for (int id = stageId; id > 0; id = lostIds.previousSetBit(id - 1)) {
      if (id != stageId && isCopied.test(id)) {
        continue;
      }
      StageEstimate stage = getEstimate(id);
      if (!isDeterministic.test(id)) {
        // On average, the loss comes halfway through the work that remains now.
        return redoSeconds
            + leaseSeconds
            + stage.seconds()
            + listDescendants(id, lastConsumerId).stream()
                .mapToDouble(descendant -> descendant.seconds() - descendant.remainingSeconds() / 2)
                .sum();
      }
      redoSeconds += stallSeconds.applyAsDouble(stage) + lostShare * stage.seconds();
      lostIds.or(graph.getProducers(id));
    }
    return redoSeconds;
  }

  private List<StageEstimate> listDescendants(int stageId, int lastStageId) {
    return graph.getDescendants(stageId).stream()
        .filter(id -> id <= lastStageId)
        .mapToObj(this::getEstimate)
        .toList();
  }

  /** Returns the time in which the store takes the stage's whole output. */
  private double getStoreSeconds(int stageId) {
    return getEstimate(stageId).outputBytes() / storeBytesPerSecond;
  }

  private StageEstimate getEstimate(int stageId) {
    return estimates.get(stageId - 1);
  }
}
