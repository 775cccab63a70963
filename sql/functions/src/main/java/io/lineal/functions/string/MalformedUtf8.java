package io.lineal.functions.string;

import io.lineal.functions.kernel.RowErrors;
import io.lineal.functions.kernel.Slice;
import java.nio.charset.StandardCharsets;

/**
 * Handles a STRING that is not valid UTF-8, which a Parquet file or a cast from BINARY can supply.
 * Spark has two ways to substitute U+FFFD, and each function here uses the same one as there.
 */
public final class MalformedUtf8 {
  private MalformedUtf8() {}

  static boolean isValid(Slice text) {
    return Utf8.isAscii(text)
        || com.google.common.base.Utf8.isWellFormed(text.bytes, text.start, text.getLength());
  }

  /** Fails the row of a function that has no dependable result for malformed text. */
  public static Slice requireValid(Slice text) {
    if (!isValid(text)) {
      throw RowErrors.createInvalidArgument(
          "an argument is not valid UTF-8. Use make_valid_utf8 to replace its malformed bytes");
    }
    return text;
  }

  /** Points {@code text} at a copy with the substitutions of Java's decoder, if it is malformed. */
  public static Slice replaceAsJava(Slice text) {
    if (isValid(text)) {
      return text;
    }
    byte[] bytes = text.toString().getBytes(StandardCharsets.UTF_8);
    return text.setRange(bytes, 0, bytes.length);
  }

  /**
   * Decodes as Unicode recommends. That differs from Java only for an encoded surrogate, each of
   * whose bytes is replaced.
   */
  static String decodeAsUnicode(Slice text) {
    if (isValid(text)) {
      return text.toString();
    }
    byte[] bytes = text.copyBytes();
    for (int i = 0; i + 1 < bytes.length; i++) {
      if (bytes[i] == (byte) 0xed && (bytes[i + 1] & 0xe0) == 0xa0) {
        bytes[i] = (byte) 0xff;
      }
    }
    return Slice.wrapBytes(bytes).toString();
  }
}
