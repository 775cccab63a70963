package io.lineal.functions.string;

import static io.lineal.functions.catalog.FunctionProperties.FALLIBLE;
import static io.lineal.functions.catalog.FunctionProperties.TOTAL;

import io.lineal.core.Heap;
import io.lineal.functions.catalog.FunctionFamily;
import io.lineal.functions.kernel.Arguments;
import io.lineal.functions.kernel.RowErrors;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Conversions between bytes, numbers and their text encodings. */
final class Encodings {
  private Encodings() {}

  static void defineFunctions(FunctionFamily family) {
    family.defineObject(
        "hex(BIGINT) -> STRING",
        TOTAL,
        row -> Long.toHexString(row.getLong(0)).toUpperCase(Locale.ROOT));
    for (String type : List.of("STRING", "BINARY")) {
      family.defineObject(
          "hex(" + type + ") -> STRING",
          TOTAL,
          row -> HexFormat.of().withUpperCase().formatHex(row.getSlice(0).copyBytes()));
    }
    family.defineObject("unhex(STRING) -> BINARY", FALLIBLE, row -> parseHex(row.getString(0)));
    family.defineObject("bin(BIGINT) -> STRING", TOTAL, row -> Long.toBinaryString(row.getLong(0)));
    family.defineObject(
        "conv(STRING, INT, INT) -> STRING",
        FALLIBLE,
        row ->
            convertBase(
                row.getString(0).replaceAll("^ +| +\\z", ""), row.getInt(1), row.getInt(2)));
    family.defineObject(
        "base64(BINARY) -> STRING",
        TOTAL,
        row -> Base64.getMimeEncoder().encodeToString(row.getSlice(0).copyBytes()));
    family.defineObject(
        "unbase64(STRING) -> BINARY",
        FALLIBLE,
        row -> Base64.getMimeDecoder().decode(row.getSlice(0).copyBytes()));
    family
        .defineObject("to_binary(STRING, STRING?) -> BINARY", FALLIBLE, Encodings::parseBinary)
        .addTryVariant("try_to_binary");
    family.defineObject("encode(STRING, STRING) -> BINARY", FALLIBLE, Encodings::encodeText);
    family.defineObject("decode(BINARY, STRING) -> STRING", FALLIBLE, Encodings::decodeText);
  }

  private static byte[] parseBinary(Arguments row) {
    String format = row.getArgumentCount() > 1 ? row.getString(1).toLowerCase(Locale.ROOT) : "hex";
    byte[] bytes =
        switch (format) {
          case "hex" -> parseHex(row.getString(0));
          case "utf-8", "utf8" -> row.getSlice(0).copyBytes();
          case "base64" -> Base64.getDecoder().decode(removeSpacesBeforePadding(row.getString(0)));
          default ->
              throw RowErrors.createInvalidArgument("the format must be hex, base64 or utf-8");
        };
    if (bytes == null) {
      throw RowErrors.createInvalidArgument("the string is not hexadecimal");
    }
    return bytes;
  }

  /** Spark rejects a space within or after the padding, as in {@code 'QQ= ='}. */
  private static String removeSpacesBeforePadding(String text) {
    int paddingIndex = text.contains("=") ? text.indexOf('=') : text.length();
    return text.substring(0, paddingIndex).replaceAll("\\p{javaWhitespace}", "")
        + text.substring(paddingIndex);
  }

  private static byte @Nullable [] parseHex(String digits) {
    return digits.chars().allMatch(HexFormat::isHexDigit)
        ? HexFormat.of().parseHex(digits.length() % 2 == 0 ? digits : "0" + digits)
        : null;
  }

  /**
   * Reads up to the first invalid digit. The result is unsigned unless the target base is negative.
   */
  private static @Nullable String convertBase(String text, int sourceBase, int targetBase) {
    int radix = Math.abs(targetBase);
    if (text.isEmpty()
        || Math.min(sourceBase, radix) < Character.MIN_RADIX
        || Math.max(sourceBase, radix) > Character.MAX_RADIX) {
      return null;
    }
    boolean isNegative = text.startsWith("-");
    int end = isNegative ? 1 : 0;
    while (end < text.length()
        && text.charAt(end) < 128
        && Character.digit(text.charAt(end), sourceBase) >= 0) {
      end++;
    }
    BigInteger magnitude =
        new BigInteger("0" + text.substring(isNegative ? 1 : 0, end), sourceBase);
    if (magnitude.bitLength() > Long.SIZE) {
      throw RowErrors.createInvalidArgument("the number needs more than 64 bits");
    }
    long value = magnitude.longValue();
    // A sign and a value of 2^63 or more, which is negative already, combine as in Spark.
    String digits =
        targetBase < 0
            ? (isNegative || value < 0 ? "-" : "") + Long.toUnsignedString(Math.abs(value), radix)
            : Long.toUnsignedString(!isNegative ? value : value < 0 ? -1 : -value, radix);
    return digits.toUpperCase(Locale.ROOT);
  }

  private static byte[] encodeText(Arguments row) {
    try {
      ByteBuffer encoded =
          Charset.forName(row.getString(1)).newEncoder().encode(CharBuffer.wrap(row.getString(0)));
      byte[] bytes = Heap.allocateBytes(encoded.remaining());
      encoded.get(bytes);
      return bytes;
    } catch (CharacterCodingException e) {
      throw RowErrors.createInvalidArgument("the character set cannot encode the text");
    }
  }

  private static String decodeText(Arguments row) {
    try {
      return Charset.forName(row.getString(1))
          .newDecoder()
          .decode(ByteBuffer.wrap(row.getSlice(0).copyBytes()))
          .toString();
    } catch (CharacterCodingException e) {
      throw RowErrors.createInvalidArgument("the bytes are not valid in the character set");
    }
  }
}
