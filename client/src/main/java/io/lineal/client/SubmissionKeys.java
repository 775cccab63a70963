package io.lineal.client;

import org.jspecify.annotations.Nullable;

/** Tells a key that a client adds for its own resends from one that the user has chosen. */
public final class SubmissionKeys {
  private static final String GENERATED_PREFIX = "lineal-generated-";

  private SubmissionKeys() {}

  public static String formatGeneratedKey(String uniqueText) {
    return GENERATED_PREFIX + uniqueText;
  }

  /** Returns {@code key} if it identifies the user's intent, and otherwise null. */
  public static @Nullable String findUserKey(@Nullable String key) {
    return key == null || key.startsWith(GENERATED_PREFIX) ? null : key;
  }
}
