package io.lineal.format.parquet.zstd;

import static io.lineal.format.parquet.zstd.FixedWidthCompressor.writeField;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Writes the bytes of blocks that no match covers (RFC 8878, section 3.1.1.3.1). The blocks of a
 * frame share one code for as long as it fits them. Not thread-safe.
 */
final class LiteralsSection {
  private static final int RAW_TYPE = 0b1100;
  private static final int RAW_HEADER_BYTES = 3;
  private static final int NEW_CODE_TYPE = 0b1110;
  private static final int PREVIOUS_CODE_TYPE = 0b1111;
  private static final int CODED_HEADER_BYTES = 5;
  private static final int STREAM_COUNT = 4;
  private static final int FAILED = -1;

  /** Fewer literals would not repay the description of a code. */
  private static final int MIN_CODED_COUNT = 256;

  /** Counting every literal would take longer than encoding it, so runs are sampled. */
  private static final int SAMPLE_RUN_BYTES = 64;

  private static final int SAMPLE_RUN_COUNT = 32;

  /** A code that gives this much more than on its own block is replaced at the next one. */
  private static final double MAX_CODE_DRIFT = 1.03;

  private final int[] counts = new int[HuffmanCode.SYMBOL_COUNT];
  private @Nullable HuffmanEncoder encoder;

  /** Whether the decoder has the encoder's code. */
  private boolean isCodeReusable;

  private double codeRatio;

  void startFrame() {
    isCodeReusable = false;
    Arrays.fill(counts, 0);
  }

  /** Must follow a section that does not become part of the frame. */
  void discardBlock() {
    isCodeReusable = false;
  }

  /** Writes {@code literals[0 .. count)}, and returns the end position. */
  int writeLiterals(byte[] literals, int count, byte[] target, int position) {
    int end = count < MIN_CODED_COUNT ? FAILED : writeCoded(literals, count, target, position);
    if (end != FAILED) {
      return end;
    }
    writeField(RAW_TYPE | count << 4, RAW_HEADER_BYTES, target, position);
    System.arraycopy(literals, 0, target, position + RAW_HEADER_BYTES, count);
    return position + RAW_HEADER_BYTES + count;
  }

  private int writeCoded(byte[] literals, int count, byte[] target, int position) {
    int end = FAILED;
    if (isCodeReusable) {
      end =
          writeStreams(
              PREVIOUS_CODE_TYPE, literals, count, target, position, position + CODED_HEADER_BYTES);
    }
    if (end != FAILED) {
      isCodeReusable = end - position <= MAX_CODE_DRIFT * codeRatio * count;
      return end;
    }
    // If the sample lacks a symbol, all literals are counted.
    int sampleStride = Math.max(count / SAMPLE_RUN_COUNT, SAMPLE_RUN_BYTES);
    for (int stride : new int[] {sampleStride, SAMPLE_RUN_BYTES}) {
      if (end != FAILED || !countSymbols(literals, count, stride)) {
        break;
      }
      end = writeWithNewCode(literals, count, target, position);
    }
    isCodeReusable = end != FAILED;
    codeRatio = (double) (end - position) / count;
    return end;
  }

  /**
   * Counts a run of literals every {@code stride} bytes. Returns false unless they are ASCII: the
   * varying bytes of numbers are nearly uniform, so that a code would save little.
   */
  private boolean countSymbols(byte[] literals, int count, int stride) {
    // The symbols of the frame's earlier blocks keep a code, because later ones may have them too.
    for (int symbol = 0; symbol < counts.length; symbol++) {
      counts[symbol] = Math.min(counts[symbol], 1);
    }
    for (int start = 0; start < count; start += stride) {
      for (int i = start, end = Math.min(start + SAMPLE_RUN_BYTES, count); i < end; i++) {
        if (literals[i] < 0) {
          return false;
        }
        counts[literals[i]]++;
      }
    }
    return true;
  }

  private int writeWithNewCode(byte[] literals, int count, byte[] target, int position) {
    HuffmanCode code = new HuffmanCode(counts);
    int jumpTable = code.writeDescription(target, position + CODED_HEADER_BYTES);
    getEncoder().setCode(code);
    return writeStreams(NEW_CODE_TYPE, literals, count, target, position, jumpTable);
  }

  /** Fails if a symbol has no code, or if the section would not be smaller than its literals. */
  private int writeStreams(
      int type, byte[] literals, int count, byte[] target, int position, int jumpTable) {
    int end = jumpTable + Short.BYTES * (STREAM_COUNT - 1);
    int streamLength = Math.ceilDiv(count, STREAM_COUNT);
    for (int stream = 0; stream < STREAM_COUNT; stream++) {
      int start = end;
      int first = stream * streamLength;
      int last = Math.min(first + streamLength, count);
      end = getEncoder().writeStream(literals, first, last, target, start);
      if (end == HuffmanEncoder.MISSING_SYMBOL || end - position >= count) {
        return FAILED;
      }
      if (stream < STREAM_COUNT - 1) {
        writeField(end - start, Short.BYTES, target, jumpTable + Short.BYTES * stream);
      }
    }
    long size = (long) end - position - CODED_HEADER_BYTES;
    writeField(type | count << 4 | size << 22, CODED_HEADER_BYTES, target, position);
    return end;
  }

  /** Its table is large, and numbers never need it. */
  private HuffmanEncoder getEncoder() {
    if (encoder == null) {
      encoder = new HuffmanEncoder();
    }
    return encoder;
  }
}
