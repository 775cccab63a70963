package io.lineal.core.error;

/**
 * Marks the {@code STORE_UNAVAILABLE} errors of a store that lacks space or quota. The mark is part
 * of the message, which every wrapper and every report to the leader keeps.
 */
public final class FullStoreErrors {
  private static final String MARK = "the store is full";

  private FullStoreErrors() {}

  public static String formatMessage(String failure) {
    return failure + "; " + MARK + ", so add space or delete files";
  }

  public static boolean isFullStore(String message) {
    return message.contains(MARK);
  }
}
