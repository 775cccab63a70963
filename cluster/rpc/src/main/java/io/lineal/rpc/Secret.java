package io.lineal.rpc;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** A shared credential that never appears in {@code toString}. */
public final class Secret {
  private static final int MIN_LENGTH = 16;
  private static final String MAC_ALGORITHM = "HmacSHA256";

  private final String text;

  /** Ignores surrounding white space, such as the last line break of a file. */
  public Secret(String text) {
    this.text = text.strip();
    if (this.text.length() < MIN_LENGTH || !this.text.chars().allMatch(c -> c > ' ' && c < 127)) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "A secret must be at least %d printable ASCII characters without spaces; generate one with: openssl rand -hex 32"
              .formatted(MIN_LENGTH));
    }
  }

  public static Secret generateRandom() {
    byte[] bytes = new byte[32];
    new SecureRandom().nextBytes(bytes);
    return new Secret(HexFormat.of().formatHex(bytes));
  }

  public static Secret readFile(Path file) {
    try {
      return new Secret(Files.readString(file));
    } catch (IOException e) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT, "Cannot read secret file %s: %s".formatted(file, e), e);
    }
  }

  public String revealText() {
    return text;
  }

  /** Compares in a time that does not depend on the length of the common prefix. */
  public boolean matchesText(String candidate) {
    return MessageDigest.isEqual(
        candidate.getBytes(StandardCharsets.UTF_8), text.getBytes(StandardCharsets.UTF_8));
  }

  byte[] computeMac(byte[]... parts) {
    try {
      Mac mac = Mac.getInstance(MAC_ALGORITHM);
      mac.init(new SecretKeySpec(text.getBytes(StandardCharsets.UTF_8), MAC_ALGORITHM));
      for (byte[] part : parts) {
        mac.update(part);
      }
      return mac.doFinal();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("The JDK lacks " + MAC_ALGORITHM, e);
    }
  }

  @Override
  public String toString() {
    return "[redacted]";
  }
}
