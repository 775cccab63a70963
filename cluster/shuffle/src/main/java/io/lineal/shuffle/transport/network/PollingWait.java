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

  <T> T awaitResult(Poll<T> poll) throws IOException {
    for (int failedPollCount = 1; ; failedPollCount++) {
      try {
        return poll.tryOnce();
      } catch (SocketTimeoutException e) {
        checkSilence(failedPollCount);
      }
    }
  }

  /** Throws if the policy does not allow a silence of {@code pollCount} intervals. */
  void checkSilence(int pollCount) throws SocketTimeoutException {
    Duration silence = POLL_INTERVAL.multipliedBy(pollCount);
    if (silence.compareTo(getTimeout()) >= 0) {
      throw new SocketTimeoutException("The peer was silent for " + silence.toMillis() + " ms");
    }
  }

  Duration getTimeout() {
    return policy.getTimeout();
  }
}
