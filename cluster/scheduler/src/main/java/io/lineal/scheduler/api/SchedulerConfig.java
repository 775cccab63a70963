package io.lineal.scheduler.api;

import java.util.Set;

/**
 * The cluster-wide parameters of the scheduler. journal/recovery-tuning.md explains the defaults.
 *
 * @param reactionMillis the least delay, or silence of a worker, on which the leader acts
 * @param lossTimeoutMillis the lease: the silence after which a worker is lost, which permits a
 *     rollback
 * @param reconnectTimeoutMillis the time after a closed connection until the worker is lost
 * @param registrationTimeoutMillis how long a new leader waits before it declares a loss
 * @param resultRetentionMillis how long the result files of a query are kept
 * @param minSliceBytes the intended least size of what one batch reads from one segment, which
 *     bounds the number of batches of a stage
 * @param minSkewSplitBytes the size below which a partition is never split
 * @param restoresCheckpoints whether a lost worker's checkpoints are restored onto other workers.
 *     False only in a test that shows what direct reads cost
 * @param disabledProtections empty, except in tests
 * @param stateUri the directory of the job log, for which workers on its disk leave space
 * @param maxJobStateBytes the heap for what the running jobs accumulate, beyond which the largest
 *     fails
 */
public record SchedulerConfig(
    long heartbeatIntervalMillis,
    long reactionMillis,
    long lossTimeoutMillis,
    long reconnectTimeoutMillis,
    long registrationTimeoutMillis,
    long resultRetentionMillis,
    long minSliceBytes,
    long minSkewSplitBytes,
    boolean restoresCheckpoints,
    Set<Protection> disabledProtections,
    String stateUri,
    long maxJobStateBytes) {
  public static final long TICK_INTERVAL_MILLIS = 50;

  /** The encoded size of the ended jobs beyond which the log leaves their reports to history. */
  public static final long MAX_ENDED_JOB_BYTES = 16 << 20;

  public static final SchedulerConfig DEFAULT =
      new SchedulerConfig(
          250,
          750,
          10_000,
          1_000,
          3_000,
          600_000,
          16 << 10,
          16 << 20,
          true,
          Set.of(),
          "",
          Long.MAX_VALUE);

  /** Returns this configuration without some protections, for tests. */
  public SchedulerConfig disableProtections(Set<Protection> protections) {
    return copyWith(minSliceBytes, restoresCheckpoints, protections, stateUri, maxJobStateBytes);
  }

  public SchedulerConfig withMinSliceBytes(long bytes) {
    return copyWith(bytes, restoresCheckpoints, disabledProtections, stateUri, maxJobStateBytes);
  }

  public SchedulerConfig disableRestores() {
    return copyWith(minSliceBytes, false, disabledProtections, stateUri, maxJobStateBytes);
  }

  public SchedulerConfig withStateUri(String uri) {
    return copyWith(minSliceBytes, restoresCheckpoints, disabledProtections, uri, maxJobStateBytes);
  }

  public SchedulerConfig withMaxJobStateBytes(long bytes) {
    return copyWith(minSliceBytes, restoresCheckpoints, disabledProtections, stateUri, bytes);
  }

  private SchedulerConfig copyWith(
      long sliceBytes, boolean restores, Set<Protection> protections, String uri, long stateBytes) {
    return new SchedulerConfig(
        heartbeatIntervalMillis,
        reactionMillis,
        lossTimeoutMillis,
        reconnectTimeoutMillis,
        registrationTimeoutMillis,
        resultRetentionMillis,
        sliceBytes,
        minSkewSplitBytes,
        restores,
        Set.copyOf(protections),
        uri,
        stateBytes);
  }

  public boolean isEnabled(Protection protection) {
    return !disabledProtections.contains(protection);
  }
}
