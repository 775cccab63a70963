package io.lineal.format.parquet.zstd;

import static io.lineal.format.parquet.zstd.FixedWidthCompressor.writeField;

import org.jspecify.annotations.Nullable;

/** Writes the bytes of a block that no match covers (RFC 8878, section 3.1.1.3.1). */
final class LiteralsSection {
  private static final int RAW_TYPE = 0b1100;
  private static final int RAW_HEADER_BYTES = 3;
  private static final int CODED_TYPE = 0b1110;
  private static final int CODED_HEADER_BYTES = 5;
  private static final int STREAM_COUNT = 4;

  /** Fewer literals would not repay the description of a code. */
  private static final int MIN_CODED_COUNT = 256;

  /** Counting every literal would take half as long as encoding it, so runs are sampled. */
  private static final int SAMPLE_RUN_BYTES = 64;

  private static final int SAMPLE_RUN_COUNT = 32;

  private LiteralsSection() {}

  /** Writes {@code literals[0 .. count)}, and returns the end position. */
  static int writeLiterals(byte[] literals, int count, byte[] target, int position) {
    // If the sample lacks a symbol, all literals are counted.
    int sampleStride = Math.max(count / SAMPLE_RUN_COUNT, SAMPLE_RUN_BYTES);
    for (int stride : new int[] {sampleStride, SAMPLE_RUN_BYTES}) {
      HuffmanCode code = count < MIN_CODED_COUNT ? null : createCode(literals, count, stride);
      if (code == null) {
        break;
      }
      int end = writeStreams(code, literals, count, target, position);
      if (end != HuffmanCode.MISSING_SYMBOL && end - position < count) {
        return end;
      }
    }
    writeField(RAW_TYPE | count << 4, RAW_HEADER_BYTES, target, position);
    System.arraycopy(literals, 0, target, position + RAW_HEADER_BYTES, count);
    return position + RAW_HEADER_BYTES + count;
  }

  /**
   * Counts a run of literals every {@code stride} bytes. Returns null unless they are ASCII: the
   * varying bytes of numbers are nearly uniform, so that a code would save little.
   */
  private static @Nullable HuffmanCode createCode(byte[] literals, int count, int stride) {
    int[] counts = new int[HuffmanCode.SYMBOL_COUNT];
    for (int start = 0; start < count; start += stride) {
      for (int i = start, end = Math.min(start + SAMPLE_RUN_BYTES, count); i < end; i++) {
        if (literals[i] < 0) {
          return null;
        }
        counts[literals[i]]++;
      }
    }
    return new HuffmanCode(counts);
  }

  private static int writeStreams(
      HuffmanCode code, byte[] literals, int count, byte[] target, int position) {
    int jumpTable = code.writeDescription(target, position + CODED_HEADER_BYTES);
    int end = jumpTable + Short.BYTES * (STREAM_COUNT - 1);
    int streamLength = Math.ceilDiv(count, STREAM_COUNT);
    for (int stream = 0; stream < STREAM_COUNT; stream++) {
      int start = end;
      int first = stream * streamLength;
      end = code.writeStream(literals, first, Math.min(first + streamLength, count), target, start);
      if (end == HuffmanCode.MISSING_SYMBOL) {
        return end;
      }
      if (stream < STREAM_COUNT - 1) {
        writeField(end - start, Short.BYTES, target, jumpTable + Short.BYTES * stream);
      }
    }
    long size = (long) end - position - CODED_HEADER_BYTES;
    writeField(CODED_TYPE | count << 4 | size << 22, CODED_HEADER_BYTES, target, position);
    return end;
  }
}
