package io.lineal.storage;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.UUID;

/** Decisions by put-if-absent. Log appends and table commits both reduce to {@link #claimKey}. */
public final class ConditionalWrites {
  private static final int MAX_ATTEMPT_COUNT = 10;

  private static final String PROBE_NAME = "put-if-absent-probe";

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
   * Checks that each server of a directory enforces put-if-absent. Some S3 implementations ignore
   * the condition, which would allow two leaders. Any number of processes may run the check at
   * once.
   *
   * @throws LinealException STORE_UNSUPPORTED if a server replaces an existing object
   */
  public static void verifyPutIfAbsent(Store store, String directoryUri) {
    // The probes are permanent, so a check that is killed strands nothing.
    String prefix = getProbeUri(directoryUri);
    // Unique, so that a probe also identifies its directory.
    byte[] content = UUID.randomUUID().toString().getBytes(StandardCharsets.US_ASCII);
    for (int serverIndex = 0;
        serverIndex < store.locateObject(prefix).getServerCount();
        serverIndex++) {
      String probeUri = ObjectPlacement.selectUri(store, serverIndex, prefix, "");
      if (store.putIfAbsent(probeUri, content)) {
        verifyRefusal(store, probeUri, content);
      }
    }
  }

  /** Returns whether some process has run {@link #verifyPutIfAbsent} on the directory. */
  public static boolean hasProbe(Store store, String directoryUri) {
    return store.findObject(getProbeUri(directoryUri)) != null;
  }

  /** The probe has random content, so it also identifies its directory. */
  public static String getProbeUri(String directoryUri) {
    return Uris.resolveUri(directoryUri, PROBE_NAME);
  }

  /**
   * Checks that the server of an existing object refuses to create it again.
   *
   * @param content the object's own, so that a server that ignores the condition changes nothing
   * @throws LinealException STORE_UNSUPPORTED if the server replaces the object
   */
  public static void verifyRefusal(Store store, String existingUri, byte[] content) {
    if (store.putIfAbsent(existingUri, content)) {
      throw new LinealException(
          ErrorCode.STORE_UNSUPPORTED,
          "The store of %s ignores put-if-absent; use a store that enforces If-None-Match on PUT"
              .formatted(existingUri));
    }
  }
}
