package io.lineal.core;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** SHA-256 in hexadecimal, which also turns any text into a safe object name. */
public final class Digests {
  private Digests() {}

  public static String computeDigest(String text) {
    return computeDigest(text.getBytes(StandardCharsets.UTF_8));
  }

  public static String computeDigest(byte[] content) {
    return HexFormat.of().formatHex(computeDigestBytes(content));
  }

  public static byte[] computeDigestBytes(byte[] content) {
    return createDigest().digest(content);
  }

  public static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("The JDK lacks SHA-256", e);
    }
  }
}
