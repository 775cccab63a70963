package io.lineal.storage.s3;

/** The same requests to a bucket that LINEAL_S3_ENDPOINTS lists. */
class ListedResponseTest extends S3ResponseTest {
  @Override
  boolean isListed() {
    return true;
  }
}
