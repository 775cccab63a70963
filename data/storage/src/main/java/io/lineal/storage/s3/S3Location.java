package io.lineal.storage.s3;

/** The two parts of an {@code s3://} URI. */
record S3Location(String bucket, String key) {
  private static final String PREFIX = "s3://";

  static S3Location parseUri(String uri) {
    String[] parts = uri.substring(PREFIX.length()).split("/", 2);
    return new S3Location(parts[0], parts.length < 2 ? "" : parts[1]);
  }

  @Override
  public String toString() {
    return PREFIX + bucket + "/" + key;
  }
}
