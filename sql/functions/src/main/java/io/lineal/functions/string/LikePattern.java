package io.lineal.functions.string;

import io.lineal.functions.kernel.RowErrors;
import io.lineal.functions.kernel.Slice;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A LIKE pattern: literal segments between percent signs, or a wildcard program if it has a '_'.
 */
final class LikePattern {
  private static final int ANY_CHARACTER = 0x100;
  private static final int ANY_SEQUENCE = 0x101;

  /** Unsigned bytes and wildcards. */
  private final int[] tokens;

  private final boolean hasAnyCharacter;

  /** Whether U+FFFD matches a malformed byte depends on Spark's optimizer, so that case fails. */
  private final boolean hasReplacementCharacter;

  private final Slice[] segments;

  LikePattern(String pattern, String escape) {
    tokens = parseTokens(pattern, escape);
    hasAnyCharacter = Arrays.stream(tokens).anyMatch(token -> token == ANY_CHARACTER);
    hasReplacementCharacter = pattern.contains("\ufffd");
    List<Slice> literals = new ArrayList<>();
    ByteArrayOutputStream literal = new ByteArrayOutputStream();
    for (int i = 0; i <= tokens.length; i++) {
      if (i == tokens.length || tokens[i] == ANY_SEQUENCE) {
        literals.add(Slice.wrapBytes(literal.toByteArray()));
        literal.reset();
      } else {
        literal.write(tokens[i]);
      }
    }
    segments = literals.toArray(Slice[]::new);
  }

  boolean matchesText(Slice text) {
    if (hasReplacementCharacter) {
      MalformedUtf8.requireValid(text);
    }
    if (hasAnyCharacter) {
      MalformedUtf8.replaceAsJava(text);
      return matchesTokens(text.bytes, text.start, text.end);
    }
    Slice prefix = segments[0];
    if (segments.length == 1) {
      return text.hasSameBytes(prefix.bytes);
    }
    Slice suffix = segments[segments.length - 1];
    int index = text.start + prefix.end;
    int end = text.end - suffix.end;
    if (index > end
        || (prefix.end > 0 && !Utf8.matchesAt(text.bytes, text.start, prefix))
        || (suffix.end > 0 && !Utf8.matchesAt(text.bytes, end, suffix))) {
      return false;
    }
    for (int i = 1; i < segments.length - 1; i++) {
      index = Utf8.findBytes(text.bytes, index, end, segments[i]);
      if (index < 0) {
        return false;
      }
      index += segments[i].end;
    }
    return true;
  }

  /** A mismatch resumes one character after the last percent sign's previous attempt. */
  private boolean matchesTokens(byte[] bytes, int start, int end) {
    int token = 0;
    int index = start;
    int resumeToken = -1;
    int resumeIndex = start;
    while (index < end || token < tokens.length) {
      int expected = token < tokens.length ? tokens[token] : -1;
      if (expected == ANY_SEQUENCE) {
        resumeToken = ++token;
        resumeIndex = index;
      } else if (index < end && (expected == ANY_CHARACTER || expected == (bytes[index] & 0xff))) {
        index = expected == ANY_CHARACTER ? Utf8.skipCharacters(bytes, index, end, 1) : index + 1;
        token++;
      } else if (resumeToken < 0 || index == end) {
        return false;
      } else {
        resumeIndex = Utf8.skipCharacters(bytes, resumeIndex, end, 1);
        index = resumeIndex;
        token = resumeToken;
      }
    }
    return true;
  }

  private static int[] parseTokens(String pattern, String escape) {
    if (escape.length() != 1) {
      throw RowErrors.createInvalidArgument("the escape must be one character");
    }
    IntStream.Builder tokens = IntStream.builder();
    int[] characters = pattern.codePoints().toArray();
    for (int i = 0; i < characters.length; i++) {
      boolean isEscaped = characters[i] == escape.charAt(0);
      if (isEscaped && (++i == characters.length || ("%_" + escape).indexOf(characters[i]) < 0)) {
        throw RowErrors.createInvalidArgument(
            "the escape character must precede '%', '_' or itself");
      }
      if (!isEscaped && (characters[i] == '%' || characters[i] == '_')) {
        tokens.add(characters[i] == '%' ? ANY_SEQUENCE : ANY_CHARACTER);
      } else {
        for (byte value : Character.toString(characters[i]).getBytes(StandardCharsets.UTF_8)) {
          tokens.add(value & 0xff);
        }
      }
    }
    return tokens.build().toArray();
  }
}
