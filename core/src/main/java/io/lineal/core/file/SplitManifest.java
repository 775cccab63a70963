package io.lineal.core.file;

/**
 * Names a {@link FileList} in {@code JobLayout.getSplitDirectory}. It has no URI, so that a plan
 * stays valid when that directory is moved.
 *
 * @param digest the SHA-256 of the object's index, which has the checksums of all other parts
 * @param indexLength the bytes of the index, with which the object starts
 */
public record SplitManifest(String digest, int indexLength, int fileCount, long byteCount)
    implements SplitSource {
  public String resolveUri(String directoryUri) {
    return directoryUri + "/" + digest;
  }
}
