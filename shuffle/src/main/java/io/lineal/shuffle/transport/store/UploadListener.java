package io.lineal.shuffle.transport.store;

/** Follows the upload of one segment. An exception from either method ends the upload. */
public interface UploadListener {
  /** Precedes each bounded access to the local file. */
  void beforeDiskRead();

  default void beforeStoreRequest() {}
}
