package io.lineal.format.text;

import io.lineal.core.Heap;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.format.scan.PinnedFile;
import io.lineal.format.scan.ReadOptions;
import io.lineal.format.scan.SampleMemory;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CoderResult;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * A sliding window over a text file. The byte at the limit is always a line feed and is followed by
 * padding, so scanning loops need no bounds test. A file's last line always ends with a line feed.
 */
public final class TextInput implements AutoCloseable {
  public static final int PADDING = 32;
  public static final ByteSearch LINE_ENDS = ByteSearch.createWithLineFeed('\r', '\r');

  private static final int WINDOW_BYTES = 512 << 10;
  private static final int MAX_RECORD_BYTES = 128 << 20;

  private final TextFile file;
  private final CharsetDecoder validator = StandardCharsets.UTF_8.newDecoder();
  private final CharBuffer discardedCharacters = CharBuffer.allocate(4096);

  /** The record source then validates the encoding, line by line. */
  private final boolean toleratesMalformedRows;

  /** The text of the malformed records of the current group, by record index. */
  private final NavigableMap<Integer, String> malformedRecords = new TreeMap<>();

  private final boolean followsSpark;
  private final boolean startsWithCrLfLine;
  private byte[] bytes;
  private long[] recordOffsets = new long[16];
  private long windowOffset;
  private int position;
  private int limit;
  private boolean isAtEnd;
  private boolean endsWithZeroByte;

  /** Opens the file and loads its first window. */
  public TextInput(PinnedFile input, ReadOptions options) {
    file = new TextFile(input, options.getEncoding());
    toleratesMalformedRows = options.toleratesMalformedRows();
    followsSpark = options.followsSpark();
    bytes =
        new byte
            [(int) (file.isSeekable() ? Math.min(input.getSize() + 1, WINDOW_BYTES) : WINDOW_BYTES)
                + PADDING];
    readMore();
    position = skipByteOrderMark(bytes, 0);
    int lineEnd = LINE_ENDS.findNext(bytes, position);
    startsWithCrLfLine = skipLineBreak(bytes, lineEnd) == lineEnd + 2;
    // A file in another encoding should be reported as such, and not by its apparent syntax.
    if (!toleratesMalformedRows || (bytes[0] & 0xFE) == 0xFE) {
      checkEncoding(position, Math.min(limit, position + 4096));
    }
  }

  /** Returns the index after a byte order mark at {@code start} of a window, or {@code start}. */
  public static int skipByteOrderMark(byte[] window, int start) {
    return window[start] == (byte) 0xEF
            && window[start + 1] == (byte) 0xBB
            && window[start + 2] == (byte) 0xBF
        ? start + 3
        : start;
  }

  /** Returns the window, which {@link #readMore} may replace. */
  public byte[] getBytes() {
    return bytes;
  }

  public int getPosition() {
    return position;
  }

  public int getLimit() {
    return limit;
  }

  public PinnedFile getFile() {
    return file.getFile();
  }

  public boolean isSeekable() {
    return file.isSeekable();
  }

  /** Returns whether the window includes the end of the file. */
  public boolean isAtEnd() {
    return isAtEnd;
  }

  /** Returns the file offset of the position. */
  public long getOffset() {
    return windowOffset + position;
  }

  /**
   * Notes that record {@code recordIndex} of the current group starts at an index of the window.
   */
  public void markRecord(int recordIndex, int windowIndex) {
    if (recordIndex == recordOffsets.length) {
      recordOffsets = Arrays.copyOf(recordOffsets, 2 * recordIndex);
    }
    recordOffsets[recordIndex] = windowOffset + windowIndex;
    if (recordIndex == 0) {
      malformedRecords.clear();
    }
  }

  public boolean startsWithCrLfLine() {
    return startsWithCrLfLine;
  }

  public boolean followsSpark() {
    return followsSpark;
  }

  public boolean toleratesMalformedRows() {
    return toleratesMalformedRows;
  }

  /** Notes that a marked record, which is on {@code line}, is malformed. */
  public void markMalformed(int recordIndex, String line) {
    malformedRecords.put(recordIndex, line);
  }

  /** Notes that a marked record, which is a whole line, is malformed. */
  public void markMalformed(int recordIndex) {
    int start = clampOffset(recordOffsets[recordIndex]);
    int length = LINE_ENDS.findNext(bytes, start) - start;
    markMalformed(
        recordIndex,
        Heap.allocateObject(
            3L * length, () -> new String(bytes, start, length, StandardCharsets.UTF_8)));
  }

  /** Returns the lines of the last group's malformed records, by record index. */
  public NavigableMap<Integer, String> getMalformedRecords() {
    return malformedRecords;
  }

  /** Returns whether a line, with its line break, is UTF-8 and not the zeros left by a crash. */
  public boolean isValidLine(int start, int end) {
    return findInvalidByte(start, end) < 0 && !(endsWithZeroByte && isAtEnd && end == limit);
  }

  /** Returns the offsets in the text of the first {@code recordCount} records of the last group. */
  long[] getRecordOffsets(int recordCount) {
    return Arrays.copyOf(recordOffsets, recordCount);
  }

  /** Returns the index of a file offset in the window, or the limit if it is beyond it. */
  public int clampOffset(long offset) {
    return Math.clamp(offset - windowOffset, 0, limit);
  }

  /** Returns the number of stored bytes per byte of text so far. */
  public double getCompressionRatio() {
    return isSeekable() ? 1 : (double) file.getStoredOffset() / Math.max(windowOffset + limit, 1);
  }

  /** Lets requests to the store extend up to an offset of the stored bytes. */
  public void setReadAheadEnd(long storedOffset) {
    file.setReadAheadEnd(storedOffset);
  }

  /** Moves the position forward over text, which must be valid UTF-8. */
  public void consumeText(int newPosition) {
    if (!toleratesMalformedRows) {
      checkEncoding(position, newPosition);
      if (endsWithZeroByte && isAtEnd && newPosition == limit) {
        throw createError(
            limit - 2,
            "the file ends with a zero byte, so its last blocks may not have been written. Restore the file");
      }
    }
    position = newPosition;
  }

  /** Moves to an offset of a seekable file. */
  public void seekTo(long offset) {
    if (offset >= windowOffset && offset <= windowOffset + limit) {
      position = (int) (offset - windowOffset);
      return;
    }
    file.seekTo(offset);
    windowOffset = offset;
    position = 0;
    limit = 0;
    isAtEnd = false;
    bytes[0] = '\n';
  }

  /**
   * Moves the bytes from the position to the window's start and appends more. Returns false at the
   * end.
   */
  public boolean readMore() {
    if (isAtEnd) {
      return false;
    }
    int remaining = limit - position;
    if (remaining >= MAX_RECORD_BYTES) {
      throw createError(
          position,
          "the record is longer than the limit of 128 MiB; a closing quote or a line break may be missing");
    }
    byte[] source = bytes;
    if (remaining > (bytes.length - PADDING) / 2) {
      int length = Math.min(2 * bytes.length, MAX_RECORD_BYTES + PADDING);
      SampleMemory.reserveForGrowth(length);
      bytes =
          Heap.allocateObject(
              "A long record of " + getFile().getUri(), length, () -> new byte[length]);
    }
    System.arraycopy(source, position, bytes, 0, remaining);
    windowOffset += position;
    position = 0;
    limit = remaining + file.readBytes(bytes, remaining, bytes.length - PADDING - remaining);
    isAtEnd = limit < bytes.length - PADDING;
    if (isAtEnd && limit > 0 && bytes[limit - 1] != '\n') {
      endsWithZeroByte = bytes[limit - 1] == 0;
      bytes[limit++] = '\n';
    }
    bytes[limit] = '\n';
    return true;
  }

  /** Moves past the next line break that {@code lineEnds} finds, or to the end of the file. */
  public void skipLine(ByteSearch lineEnds) {
    int end;
    do {
      end = lineEnds.findNext(bytes, position);
      end += bytes[end] == '\r' && bytes[end + 1] == '\n' ? 1 : 0;
    } while (end == limit && readMore());
    position = Math.min(end + 1, limit);
  }

  /**
   * Returns the index after the LF, CRLF or CR at {@code lineEnd}. It exceeds the limit if the
   * window does not have the whole line.
   */
  public static int skipLineBreak(byte[] window, int lineEnd) {
    return lineEnd + (window[lineEnd] == '\r' && window[lineEnd + 1] == '\n' ? 2 : 1);
  }

  /** Returns the error for malformed text at an index of the window. */
  public LinealException createError(int index, String reason) {
    return new LinealException(
        ErrorCode.CORRUPT_INPUT,
        "Malformed input in %s, %s: %s"
            .formatted(getFile().getUri(), file.describeOffset(windowOffset + index), reason));
  }

  /** Returns the start of some text, quoted for an error message. */
  public static String quoteText(byte[] text, int start, int end) {
    int length = Math.min(end - start, 80);
    return "'"
        + new String(text, start, length, StandardCharsets.UTF_8).replaceAll("\\p{Cntrl}", "?")
        + (length < end - start ? "...'" : "'");
  }

  @Override
  public void close() {
    file.close();
  }

  /** Returns -1 for valid text, which may end with an incomplete character. */
  private int findInvalidByte(int start, int end) {
    ByteBuffer text = ByteBuffer.wrap(bytes, start, end - start);
    CoderResult result;
    do {
      result = validator.reset().decode(text, discardedCharacters.clear(), false);
    } while (result.isOverflow());
    return result.isError() ? text.position() : -1;
  }

  private void checkEncoding(int start, int end) {
    int index = findInvalidByte(start, end);
    if (index >= 0) {
      throw createError(
          index,
          "byte 0x%02X is not valid UTF-8. Name the file's character set with the option encoding, such as UTF-16 or windows-1252"
              .formatted(bytes[index]));
    }
  }
}
