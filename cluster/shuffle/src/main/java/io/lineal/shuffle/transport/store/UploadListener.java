package io.lineal.shuffle.transport.store;

/** Follows the upload of one segment. An exception from a method ends the upload. */
public interface UploadListener {
  /** Precedes each bounded access to the local file. */
  void beforeDiskRead();

  default void beforeStoreRequest() {}

  /** Returns whether the leader has requested this upload as urgent. */
  default boolean isUrgent() {
    return false;
  }
}
