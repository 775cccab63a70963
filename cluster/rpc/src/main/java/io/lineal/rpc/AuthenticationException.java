package io.lineal.rpc;

import java.io.IOException;

/** The peer has another secret or protocol version, or does not answer the handshake. */
public final class AuthenticationException extends IOException {
  private final String reason;

  AuthenticationException(String peerName, String reason) {
    super(peerName + " " + reason);
    this.reason = reason;
  }

  /** Returns the message without the peer's address. */
  String getReason() {
    return reason;
  }
}
