package io.lineal.simulator.model;

/**
 * The probabilities of the faults that strike single messages, requests and batches.
 *
 * @param messageDelay a long delay, which reorders a worker's reports
 * @param storeError a request that fails before, after or while it takes effect
 * @param batchFailure a transient failure of a batch or of its checkpoint
 */
public record FaultRates(
    double messageDelay,
    double messageDuplicate,
    double storeError,
    double straggler,
    double batchFailure) {
  public static final FaultRates NONE = new FaultRates(0, 0, 0, 0, 0);
}
