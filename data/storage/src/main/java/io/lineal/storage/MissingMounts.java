package io.lineal.storage;

import io.lineal.core.error.LinealException;

/**
 * Combines all evidence of a missing mount. A caller checks it before it writes to a directory, and
 * before it concludes anything from an object that the directory lacks.
 */
public final class MissingMounts {
  private MissingMounts() {}

  /** Throws STORE_UNAVAILABLE if a known mount at or above a local directory is missing. */
  public static void checkMounted(String directoryUri) {
    KnownMounts.PROCESS_MOUNTS.checkMounted(directoryUri);
    MountRecords.openForProcess().checkMounted(directoryUri);
  }

  public static boolean lacksMount(String directoryUri) {
    try {
      checkMounted(directoryUri);
      return false;
    } catch (LinealException _) {
      return true;
    }
  }
}
