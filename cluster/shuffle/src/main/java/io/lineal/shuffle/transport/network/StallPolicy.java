package io.lineal.shuffle.transport.network;

import java.net.SocketTimeoutException;
import java.time.Duration;

/** Decides how long a reader waits for a silent peer. The answer may change while it waits. */
public interface StallPolicy {
  /** How often a waiting reader consults its policy, and repeats a failed request. */
  Duration CHECK_INTERVAL = Duration.ofMillis(100);

  /**
   * Returns the current timeout.
   *
   * @throws LinealException if the read was cancelled
   */
  Duration getTimeout();

  /**
   * Is called when the peer has sent {@code byteCount} bytes.
   *
   * @throws SocketTimeoutException to abandon the transfer
   */
  default void recordArrival(int byteCount) throws SocketTimeoutException {}

  /** Is called while the reader waits for a relay, whose silence says nothing about the peer. */
  default void recordRelayWait() {}
}
