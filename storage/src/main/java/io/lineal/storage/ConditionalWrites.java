package io.lineal.storage;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.util.Arrays;

/** Decisions by put-if-absent. Log appends and table commits both reduce to {@link #claimKey}. */
public final class ConditionalWrites {
  private static final int MAX_ATTEMPT_COUNT = 10;

  private ConditionalWrites() {}

  /**
   * Creates the object unless it exists, and returns whether it now has exactly {@code content}.
   * Repeating the call is safe from any process, and is the only way to resolve STORE_UNAVAILABLE:
   * a missing object proves nothing while an earlier request may be in flight (F30).
   */
  public static boolean claimKey(Store store, String uri, byte[] content) {
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      if (store.putIfAbsent(uri, content)) {
        return true;
      }
      // The existing object may be ours, from a request whose reply was lost (F31).
      byte[] existingContent = store.readObject(uri);
      if (existingContent != null) {
        return Arrays.equals(existingContent, content);
      }
    }
    throw new LinealException(
        ErrorCode.STORE_UNAVAILABLE, "The store refuses to create " + uri + " but cannot read it");
  }

  /**
   * Checks that the store enforces put-if-absent in a directory. Some S3 implementations ignore the
   * condition, which would allow two leaders. Any number of processes may run the check at once.
   *
   * @throws LinealException STORE_UNSUPPORTED if the store replaces an existing object
   */
  public static void verifyPutIfAbsent(Store store, String directoryUri) {
    // The probe is permanent, so a check that is killed strands nothing.
    String probeUri = Uris.resolveUri(directoryUri, "put-if-absent-probe");
    byte[] content = {'1'};
    boolean created = store.putIfAbsent(probeUri, content);
    if (created && store.putIfAbsent(probeUri, content)) {
      throw new LinealException(
          ErrorCode.STORE_UNSUPPORTED,
          "The store of %s ignores put-if-absent; use a store that enforces If-None-Match on PUT"
              .formatted(directoryUri));
    }
  }
}
