package io.lineal.shuffle.transport.network;

import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.Duration;

/**
 * Waits for a peer in short polls, and consults the stall policy between them. It counts polls
 * instead of reading a clock, so a pause of this process is not blamed on the peer.
 */
record PollingWait(StallPolicy policy) {
  static final Duration POLL_INTERVAL = StallPolicy.CHECK_INTERVAL;

  /** Blocks for at most {@link #POLL_INTERVAL}, then throws SocketTimeoutException. */
  interface Poll<T> {
    T tryOnce() throws IOException;
  }

  /** Like {@link #awaitResult}, for bytes of a response, of whose arrival the policy learns. */
  int awaitBytes(Poll<Integer> poll) throws IOException {
    int byteCount = awaitResult(poll);
    if (byteCount > 0) {
      policy.recordArrival(byteCount);
    }
    return byteCount;
  }

  <T> T awaitResult(Poll<T> poll) throws IOException {
    for (int failedPollCount = 0; ; failedPollCount++) {
      try {
        return poll.tryOnce();
      } catch (SocketTimeoutException e) {
        Duration silence = POLL_INTERVAL.multipliedBy(failedPollCount + 1L);
        if (silence.compareTo(getTimeout()) >= 0) {
          throw new SocketTimeoutException("The peer was silent for " + silence.toMillis() + " ms");
        }
      }
    }
  }

  Duration getTimeout() {
    return policy.getTimeout();
  }
}
