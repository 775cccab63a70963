package io.lineal.shuffle.format;

import io.lineal.core.codec.ByteReader;
import io.lineal.core.codec.ByteWriter;
import io.lineal.core.codec.CorruptFrameException;
import io.lineal.core.codec.Frames;
import io.lineal.core.codec.LittleEndian;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The frame that {@link PageFrames#projectFrames} would return for one large page, whose chunks
 * stay in the file. A source can thus serve a value of 10 MB to any number of readers at once.
 */
final class ProjectedPage implements SegmentBytes {
  private static final int MAX_VAR_INT_BYTES = 5;

  /** The bytes {@code start .. end)} of the stored frame. */
  private record Span(int start, int end) {}

  private final SegmentBytes file;
  private final long frameOffset;
  private final ByteWriter prefix = new ByteWriter();

  /** The selected chunks, and then the format version. */
  private final List<Span> spans = new ArrayList<>();

  private final byte[] checksum = new byte[Integer.BYTES];
  private final int length;

  /**
   * Reads the stored frame once, through {@code buffer}. One pass yields both checksums, so the new
   * one covers only verified bytes.
   *
   * @throws CorruptFrameException if the stored frame is damaged
   */
  ProjectedPage(
      SegmentBytes file,
      long frameOffset,
      int frameLength,
      int columnCount,
      List<Integer> columns,
      ByteWriter buffer)
      throws IOException {
    this.file = file;
    this.frameOffset = frameOffset;
    int stepBytes =
        Math.max(
            SegmentFile.EXTENT_BYTES, Frames.HEADER_BYTES + MAX_VAR_INT_BYTES * (columnCount + 2));
    byte[] bytes = buffer.reserveBytes(stepBytes);
    int checkedLength = frameLength - Integer.BYTES;
    CRC32C storedChecksum = new CRC32C();
    CRC32C projectedChecksum = new CRC32C();
    for (int start = 0; start < checkedLength; start += stepBytes) {
      int end = start + Math.min(stepBytes, checkedLength - start);
      file.readBytes(frameOffset + start, ByteBuffer.wrap(bytes, 0, end - start));
      if (start == 0) {
        selectChunks(bytes, frameLength, columnCount, columns);
        projectedChecksum.update(prefix.getBytes(), 0, prefix.getSize());
      }
      storedChecksum.update(bytes, 0, end - start);
      for (Span span : spans) {
        int from = Math.max(span.start(), start);
        if (from < Math.min(span.end(), end)) {
          projectedChecksum.update(bytes, from - start, Math.min(span.end(), end) - from);
        }
      }
    }
    file.readBytes(frameOffset + checkedLength, ByteBuffer.wrap(checksum));
    if (LittleEndian.getInt(checksum, 0) != (int) storedChecksum.getValue()) {
      throw new CorruptFrameException("Frame of " + frameLength + " bytes fails its CRC32C");
    }
    LittleEndian.putInt(checksum, 0, (int) projectedChecksum.getValue());
    length = LittleEndian.getInt(prefix.getBytes(), 0);
  }

  int getLength() {
    return length;
  }

  @Override
  public void readBytes(long offset, ByteBuffer target) throws IOException {
    // The distance from the start of the current part to the first requested byte.
    int skipped = (int) offset;
    skipped = copyArray(prefix.getBytes(), prefix.getSize(), skipped, target);
    for (Span span : spans) {
      int spanLength = span.end() - span.start();
      int count = Math.min(spanLength - skipped, target.remaining());
      if (count > 0) {
        file.readBytes(
            frameOffset + span.start() + skipped, target.slice(target.position(), count));
        target.position(target.position() + count);
      }
      skipped = Math.max(0, skipped - spanLength);
    }
    var _ = copyArray(checksum, checksum.length, skipped, target);
  }

  @Override
  public int getPreferredReadBytes() {
    return file.getPreferredReadBytes();
  }

  /** Returns the bytes that remain to be skipped after the array. */
  private static int copyArray(byte[] bytes, int length, int skipped, ByteBuffer target) {
    if (skipped < length) {
      target.put(bytes, skipped, Math.min(length - skipped, target.remaining()));
    }
    return Math.max(0, skipped - length);
  }

  /** {@code bytes} start with the stored frame, and are not verified yet. */
  private void selectChunks(byte[] bytes, int frameLength, int columnCount, List<Integer> columns) {
    int[] offsets = readChunkOffsets(bytes, frameLength, columnCount + 1);
    spans.add(new Span(offsets[0], offsets[1]));
    columns.forEach(column -> spans.add(new Span(offsets[column + 1], offsets[column + 2])));
    prefix.writeInt(0);
    prefix.writeVarLong(spans.size());
    int chunkBytes = 0;
    for (Span span : spans) {
      prefix.writeVarLong(span.end() - span.start());
      chunkBytes += span.end() - span.start();
    }
    LittleEndian.putInt(prefix.getBytes(), 0, prefix.getSize() + chunkBytes + Frames.TRAILER_BYTES);
    spans.add(new Span(frameLength - Frames.TRAILER_BYTES, frameLength - Integer.BYTES));
  }

  /** Returns the offset of each chunk in the frame, and then the end of the last. */
  private static int[] readChunkOffsets(byte[] bytes, int frameLength, int chunkCount) {
    ByteReader input = new ByteReader(bytes, Frames.HEADER_BYTES);
    int[] offsets = new int[chunkCount + 1];
    int end = frameLength - Frames.TRAILER_BYTES;
    boolean isValid = readLength(input) == chunkCount;
    for (int chunk = 0; isValid && chunk < chunkCount; chunk++) {
      long chunkEnd = offsets[chunk] + readLength(input);
      isValid = chunkEnd <= end;
      offsets[chunk + 1] = (int) chunkEnd;
    }
    int firstOffset = input.getPosition();
    if (!isValid || offsets[chunkCount] != end - firstOffset) {
      throw new CorruptFrameException("Frame of " + frameLength + " bytes has invalid lengths");
    }
    for (int chunk = 0; chunk <= chunkCount; chunk++) {
      offsets[chunk] += firstOffset;
    }
    return offsets;
  }

  /** Unlike {@link ByteReader#readVarInt}, it reads a bounded number of arbitrary bytes. */
  private static long readLength(ByteReader input) {
    long value = 0;
    for (int index = 0; index < MAX_VAR_INT_BYTES; index++) {
      int next = input.readByte();
      value |= (next & 0x7FL) << (7 * index);
      if ((next & 0x80) == 0) {
        break;
      }
    }
    return value;
  }
}
