package io.lineal.format.parquet.read;

import static io.lineal.format.parquet.read.ShortCopies.COPY_BYTES;

import io.airlift.compress.v3.snappy.SnappyDecompressor;
import io.lineal.core.codec.LittleEndian;
import io.lineal.format.parquet.encoding.MalformedDataException;
import java.io.IOException;
import java.io.InputStream;

/**
 * Decompresses raw Snappy incrementally, which the fast libraries cannot, and in about two thirds
 * of their time (journal/large-parquet-pages.md). Input and output share one array, so that a
 * literal and a match are the same copy, without a branch.
 */
final class SnappyInputStream extends InputStream {
  /** The reference compressor never refers further back, although the format allows it. */
  private static final int HISTORY_BYTES = 64 << 10;

  private static final int MAX_COPY_BYTES = 64;
  private static final int MARGIN_BYTES = MAX_COPY_BYTES + Long.BYTES;
  private static final int OUTPUT_LIMIT = HISTORY_BYTES + (128 << 10);
  private static final int INPUT_START = OUTPUT_LIMIT + MARGIN_BYTES;
  private static final int INPUT_LIMIT = INPUT_START + (32 << 10);
  private static final int BUFFER_BYTES = INPUT_LIMIT + MARGIN_BYTES;

  /** The largest literal whose length is in its tag. */
  private static final int MAX_SHORT_LITERAL_BYTES = 60;

  /** By tag: the output length, the input length from bit 8, and offset bits from bit 16. */
  private static final int[] ELEMENTS = describeElements();

  private InputStream source = InputStream.nullInputStream();
  private int size;
  private byte[] buffer = new byte[0];
  private int inputPosition;
  private int inputEnd;
  private int readPosition;
  private int outputEnd;

  /** The number of output bytes that precede the buffer. */
  private int discardedLength;

  private long literalRemaining;
  private boolean isFinished;

  /**
   * Starts a block that decompresses to {@code blockSize} bytes. {@code block} must report all its
   * remaining bytes as available, and support {@code reset}.
   */
  SnappyInputStream startBlock(InputStream block, int blockSize) throws IOException {
    source = block;
    size = blockSize;
    buffer = buffer.length == BUFFER_BYTES ? buffer : new byte[BUFFER_BYTES];
    inputPosition = INPUT_START;
    inputEnd = INPUT_START;
    readPosition = 0;
    outputEnd = 0;
    discardedLength = 0;
    literalRemaining = 0;
    isFinished = false;
    long statedSize = 0;
    for (int shift = 0, next = 0x80; next >= 0x80 && shift < Integer.SIZE; shift += 7) {
      next = source.read();
      statedSize |= (next & 0x7FL) << shift;
    }
    if (statedSize != size) {
      throw Decompressor.createSizeError(size);
    }
    return this;
  }

  @Override
  public int read() throws IOException {
    byte[] next = new byte[1];
    return read(next, 0, 1) < 0 ? -1 : next[0] & 0xFF;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    while (readPosition == outputEnd) {
      if (isFinished) {
        return -1;
      }
      decodeOutput();
    }
    int count = Math.min(length, outputEnd - readPosition);
    System.arraycopy(buffer, readPosition, target, offset, count);
    readPosition += count;
    return count;
  }

  private void decodeOutput() throws IOException {
    if (outputEnd >= OUTPUT_LIMIT) {
      System.arraycopy(buffer, outputEnd - HISTORY_BYTES, buffer, 0, HISTORY_BYTES);
      discardedLength = Math.addExact(discardedLength, outputEnd - HISTORY_BYTES);
      outputEnd = HISTORY_BYTES;
      readPosition = HISTORY_BYTES;
    }
    int unreadLength = inputEnd - inputPosition;
    if (unreadLength <= MARGIN_BYTES) {
      System.arraycopy(buffer, inputPosition, buffer, INPUT_START, unreadLength);
      inputPosition = INPUT_START;
      inputEnd = INPUT_START + unreadLength;
      inputEnd += source.readNBytes(buffer, inputEnd, INPUT_LIMIT - inputEnd);
    }
    isFinished = inputPosition == inputEnd;
    int inputLimit = source.available() == 0 ? inputEnd : inputEnd - MARGIN_BYTES;
    while (inputPosition < inputLimit && outputEnd < OUTPUT_LIMIT && !isFinished) {
      if (literalRemaining > 0) {
        copyLiteral();
      } else if (decodeCommonElements(inputLimit)) {
        decodeRareElement();
      }
    }
    if (inputPosition > inputEnd || (isFinished && literalRemaining > 0)) {
      throw new MalformedDataException("a Snappy element extends past the end of its page");
    }
  }

  /** Returns true if it stopped at an element that needs {@link #decodeRareElement}. */
  private boolean decodeCommonElements(int inputLimit) {
    byte[] bytes = buffer;
    int input = inputPosition;
    int output = outputEnd;
    while (input < inputLimit && output < OUTPUT_LIMIT) {
      int word = LittleEndian.getInt(bytes, input);
      int element = ELEMENTS[word & 0xFF];
      int length = element & 0xFF;
      int type = word & 3;
      int offset = ((word >>> 8) & ((1 << (8 * type)) - 1)) | (element >>> 16);
      int literalMask = (type - 1) >> 31;
      int start = ((input + 1) & literalMask) | ((output - offset) & ~literalMask);
      if (((length - 1) | start | ((offset - length) & ~literalMask)) < 0) {
        break;
      }
      ShortCopies.copyBytes(bytes, start, output);
      if (length > COPY_BYTES) {
        ShortCopies.copyBytes(bytes, start + COPY_BYTES, output + COPY_BYTES);
      }
      output += length;
      input += (element >>> 8) & 0xFF;
    }
    inputPosition = input;
    outputEnd = output;
    return input < inputLimit && output < OUTPUT_LIMIT;
  }

  /** Decodes a long literal, or a match that overlaps itself or has a 4-byte or invalid offset. */
  private void decodeRareElement() throws IOException {
    int tag = buffer[inputPosition] & 0xFF;
    int type = tag & 3;
    int operandLength = type == 0 ? (tag >>> 2) - 59 : 1 << (type - 1);
    long operand = LittleEndian.getLong(buffer, inputPosition + 1) & ~(-1L << (8 * operandLength));
    inputPosition += 1 + operandLength;
    if (type == 0) {
      literalRemaining = operand + 1;
      return;
    }
    long offset = operand | (ELEMENTS[tag] >>> 16);
    if (offset == 0 || offset > (long) discardedLength + outputEnd) {
      throw new MalformedDataException("a Snappy match has the invalid offset " + offset);
    }
    if (offset > outputEnd) {
      decompressWholePage();
      return;
    }
    int end = outputEnd + (type == 3 ? (tag >>> 2) + 1 : ELEMENTS[tag] & 0xFF);
    int start = outputEnd - (int) offset;
    // Each copy of a pattern shorter than a word doubles it.
    for (int target = outputEnd; target < end; ) {
      LittleEndian.putLong(buffer, target, LittleEndian.getLong(buffer, start));
      int distance = target - start;
      target += Math.min(distance, Long.BYTES);
      start += distance < Long.BYTES ? 0 : Long.BYTES;
    }
    outputEnd = end;
  }

  private void copyLiteral() {
    int length =
        (int)
            Math.min(
                literalRemaining, Math.min(inputEnd - inputPosition, OUTPUT_LIMIT - outputEnd));
    System.arraycopy(buffer, inputPosition, buffer, outputEnd, length);
    inputPosition += length;
    outputEnd += length;
    literalRemaining -= length;
  }

  /** Compressors in Go can refer to any earlier byte. */
  private void decompressWholePage() throws IOException {
    source.reset();
    byte[] compressed = source.readAllBytes();
    buffer = new byte[size];
    outputEnd =
        SnappyDecompressor.create().decompress(compressed, 0, compressed.length, buffer, 0, size);
    readPosition += discardedLength;
    isFinished = true;
  }

  /** An element whose tag does not give both lengths, or whose offset has 4 bytes, has length 0. */
  private static int[] describeElements() {
    int[] elements = new int[256];
    for (int tag = 0; tag < elements.length; tag++) {
      int length = (tag >>> 2) + 1;
      elements[tag] =
          switch (tag & 3) {
            case 0 -> length > MAX_SHORT_LITERAL_BYTES ? 0 : length | ((length + 1) << 8);
            case 1 -> (4 + ((tag >>> 2) & 7)) | (2 << 8) | ((tag >>> 5) << 24);
            case 2 -> length | (3 << 8);
            default -> 0;
          };
    }
    return elements;
  }
}
