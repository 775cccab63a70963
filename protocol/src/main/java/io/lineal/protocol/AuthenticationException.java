package io.lineal.protocol;

import java.io.IOException;

/** The peer has another secret or protocol version, so a retry cannot succeed. */
public final class AuthenticationException extends IOException {
  AuthenticationException(String message) {
    super(message);
  }
}
