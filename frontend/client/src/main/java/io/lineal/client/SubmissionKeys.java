package io.lineal.client;

import org.jspecify.annotations.Nullable;

/** Tells a key that a client adds for its own resends from one that the user has chosen. */
public final class SubmissionKeys {
  private static final String GENERATED_PREFIX = "lineal-generated-";
  private static final String SESSION_PREFIX = GENERATED_PREFIX + "session/";

  private SubmissionKeys() {}

  public static String formatGeneratedKey(String uniqueText) {
    return GENERATED_PREFIX + uniqueText;
  }

  public static String formatSessionKey(String uniqueText) {
    return SESSION_PREFIX + uniqueText;
  }

  /** Returns whether the job's script may name temporary views that only its session has. */
  public static boolean isSessionKey(@Nullable String key) {
    return key != null && key.startsWith(SESSION_PREFIX);
  }

  /** Returns {@code key} if it identifies the user's intent, and otherwise null. */
  public static @Nullable String findUserKey(@Nullable String key) {
    return key == null || key.startsWith(GENERATED_PREFIX) ? null : key;
  }
}
