package io.lineal.coordinator.history;

public final class Texts {
  private Texts() {}

  /** Cuts text after {@code maxLength} code points, and marks the cut. */
  public static String abbreviateText(String text, int maxLength) {
    return text.codePointCount(0, text.length()) <= maxLength
        ? text
        : text.substring(0, text.offsetByCodePoints(0, maxLength)) + "…";
  }
}
