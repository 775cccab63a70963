package io.lineal.functions.string;

import io.lineal.functions.kernel.Slice;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Searches UTF-8 bytes eight at a time. Ranges are {@code [start, end)}; -1 means not found. */
public final class Utf8 {
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;

  private Utf8() {}

  public static boolean isAscii(byte[] bytes, int start, int end) {
    long union = 0;
    int index = start;
    for (; index + Long.BYTES <= end; index += Long.BYTES) {
      union |= readWord(bytes, index);
    }
    for (; index < end; index++) {
      union |= bytes[index];
    }
    return (union & HIGH_BITS) == 0;
  }

  public static boolean isAscii(Slice text) {
    return isAscii(text.bytes, text.start, text.end);
  }

  public static boolean isContinuation(byte value) {
    return value < (byte) 0xc0;
  }

  public static int countCharacters(byte[] bytes, int start, int end) {
    int count = 0;
    int index = start;
    while (index < end) {
      boolean isAsciiWord = index + Long.BYTES <= end && (readWord(bytes, index) & HIGH_BITS) == 0;
      count += isAsciiWord ? Long.BYTES : 1;
      index += isAsciiWord ? Long.BYTES : getCharacterLength(bytes[index]);
    }
    return count;
  }

  /** As in Spark, the first byte decides, and a byte that cannot start a character is one. */
  private static int getCharacterLength(byte first) {
    int value = first & 0xff;
    return value < 0xc2 || value > 0xf4 ? 1 : value < 0xe0 ? 2 : value < 0xf0 ? 3 : 4;
  }

  public static int countCharacters(Slice text) {
    return countCharacters(text.bytes, text.start, text.end);
  }

  /** Returns the index after {@code count} characters, or {@code end} if there are fewer. */
  public static int skipCharacters(byte[] bytes, int start, int end, long count) {
    if (count >= end - start) {
      return end;
    }
    int index = start;
    long remaining = count;
    while (remaining >= Long.BYTES
        && index + Long.BYTES <= end
        && (readWord(bytes, index) & HIGH_BITS) == 0) {
      index += Long.BYTES;
      remaining -= Long.BYTES;
    }
    for (; remaining > 0 && index < end; remaining--) {
      index += getCharacterLength(bytes[index]);
    }
    return Math.min(index, end);
  }

  /** Finds the first byte that equals either value. It may read, but never report, past the end. */
  public static int findEither(byte[] bytes, int start, int end, int first, int second) {
    long firstWord = (first & 0xff) * LOW_BITS;
    long secondWord = (second & 0xff) * LOW_BITS;
    int index = start;
    for (; index < end && index <= bytes.length - Long.BYTES; index += Long.BYTES) {
      long word = readWord(bytes, index);
      long matches = flagZeroBytes(word ^ firstWord) | flagZeroBytes(word ^ secondWord);
      if (matches != 0) {
        index += Long.numberOfTrailingZeros(matches) >>> 3;
        return index < end ? index : -1;
      }
    }
    for (; index < end; index++) {
      if (bytes[index] == (byte) first || bytes[index] == (byte) second) {
        return index;
      }
    }
    return -1;
  }

  public static int findByte(byte[] bytes, int start, int end, int value) {
    return findEither(bytes, start, end, value, value);
  }

  /** Tests eight positions at once for the pattern's first and last byte, then verifies a hit. */
  public static int findBytes(byte[] bytes, int start, int end, Slice pattern) {
    int length = pattern.getLength();
    if (length <= 1) {
      return length == 0
          ? (start <= end ? start : -1)
          : findByte(bytes, start, end, pattern.bytes[pattern.start]);
    }
    long firstWord = (pattern.bytes[pattern.start] & 0xff) * LOW_BITS;
    long lastWord = (pattern.bytes[pattern.end - 1] & 0xff) * LOW_BITS;
    int lastStart = end - length;
    int index = start;
    for (; index <= lastStart && index + length + Long.BYTES <= bytes.length; index += Long.BYTES) {
      long matches =
          flagZeroBytes(
              (readWord(bytes, index) ^ firstWord)
                  | (readWord(bytes, index + length - 1) ^ lastWord));
      for (; matches != 0; matches &= matches - 1) {
        int candidate = index + (Long.numberOfTrailingZeros(matches) >>> 3);
        if (candidate <= lastStart && matchesAt(bytes, candidate, pattern)) {
          return candidate;
        }
      }
    }
    for (; index <= lastStart; index++) {
      if (matchesAt(bytes, index, pattern)) {
        return index;
      }
    }
    return -1;
  }

  public static int findLastBytes(byte[] bytes, int start, int end, Slice pattern) {
    for (int index = end - pattern.getLength(); index >= start; index--) {
      if (matchesAt(bytes, index, pattern)) {
        return index;
      }
    }
    return -1;
  }

  public static boolean startsWith(Slice text, Slice prefix) {
    return text.getLength() >= prefix.getLength() && matchesAt(text.bytes, text.start, prefix);
  }

  public static boolean endsWith(Slice text, Slice suffix) {
    return text.getLength() >= suffix.getLength()
        && matchesAt(text.bytes, text.end - suffix.getLength(), suffix);
  }

  /** The caller ensures that the pattern fits at {@code index}. */
  public static boolean matchesAt(byte[] bytes, int index, Slice pattern) {
    return Arrays.equals(
        bytes, index, index + pattern.getLength(), pattern.bytes, pattern.start, pattern.end);
  }

  /** Flips the case of the ASCII letters from {@code firstLetter}, which is 'A' or 'a'. */
  static void convertAsciiCase(
      byte[] source, int start, int length, char firstLetter, byte[] target) {
    long reachesFirst = (0x80 - firstLetter) * LOW_BITS;
    long passesLast = (0x80 - firstLetter - 26) * LOW_BITS;
    int index = 0;
    for (; index + Long.BYTES <= length; index += Long.BYTES) {
      long word = readWord(source, start + index);
      LONG_VIEW.set(
          target, index, word ^ (((word + reachesFirst) & ~(word + passesLast) & HIGH_BITS) >>> 2));
    }
    for (; index < length; index++) {
      byte value = source[start + index];
      target[index] =
          (byte) (value >= firstLetter && value < firstLetter + 26 ? value ^ 0x20 : value);
    }
  }

  private static long readWord(byte[] bytes, int index) {
    return (long) LONG_VIEW.get(bytes, index);
  }

  /** The lowest flag is exact; a higher one may be a false positive. */
  private static long flagZeroBytes(long word) {
    return (word - LOW_BITS) & ~word & HIGH_BITS;
  }
}
