package io.lineal.backup;

/** Ends one attempt of a backup, which can no longer obtain a part of its cut. */
final class ConcurrentChangeException extends RuntimeException {
  ConcurrentChangeException(String uri, String change) {
    super(uri + " " + change);
  }
}
