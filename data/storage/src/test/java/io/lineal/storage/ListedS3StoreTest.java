package io.lineal.storage;

import io.lineal.testsupport.Slow;

/** The same requests to a bucket that LINEAL_S3_ENDPOINTS lists. */
@Slow
class ListedS3StoreTest extends S3StoreTest {
  @Override
  boolean isListed() {
    return true;
  }
}
