package io.lineal.storage.s3;

import io.lineal.storage.Uris;

/** The two parts of an {@code s3://} URI. */
record S3Location(String bucket, String key) {
  static S3Location parseUri(String uri) {
    String[] parts = uri.substring(Uris.S3_PREFIX.length()).split("/", 2);
    return new S3Location(parts[0], parts.length < 2 ? "" : parts[1]);
  }

  @Override
  public String toString() {
    return Uris.S3_PREFIX + bucket + "/" + key;
  }
}
