package io.lineal.shuffle.encoding;

import io.lineal.core.codec.ByteReader;
import io.lineal.core.codec.ByteWriter;
import io.lineal.core.codec.LittleEndian;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Constant text with runs of digits, which is how programs format identifiers, paths, addresses and
 * dates. A string that matches is stored as one {@link DigitFields number} per field. Immutable.
 */
final class StringPattern {
  /** Constant text, which may be empty, and whether a field follows it. */
  record Part(Symbol text, boolean hasField) {}

  private final List<Part> parts;
  private final int fieldCount;
  private final int maxLength;

  /** Three words per part: the two of its text, then its length, inverted if it has no field. */
  private final long[] partWords;

  StringPattern(List<Part> parts) {
    this.parts = parts;
    partWords = new long[3 * parts.size()];
    int textLength = 0;
    int count = 0;
    for (int i = 0; i < parts.size(); i++) {
      Symbol text = parts.get(i).text();
      partWords[3 * i] = text.low();
      partWords[3 * i + 1] = text.high();
      partWords[3 * i + 2] = parts.get(i).hasField() ? text.length() : ~text.length();
      textLength += text.length();
      count += parts.get(i).hasField() ? 1 : 0;
    }
    fieldCount = count;
    maxLength = textLength + fieldCount * DigitFields.MAX_LENGTH;
  }

  static StringPattern readPattern(ByteReader input) {
    List<Part> parts = new ArrayList<>();
    for (int count = input.readByte(); count > 0; count--) {
      parts.add(new Part(Symbol.readStored(input), input.readByte() != 0));
    }
    return new StringPattern(parts);
  }

  void writePattern(ByteWriter output) {
    output.writeByte(parts.size());
    for (Part part : parts) {
      part.text().writeStored(output);
      output.writeByte(part.hasField() ? 1 : 0);
    }
  }

  int getFieldCount() {
    return fieldCount;
  }

  int getMaxLength() {
    return maxLength;
  }

  /**
   * Writes field {@code f} of string {@code i} to {@code fields[f][offset + i]}, and lists the
   * strings that do not match, whose fields are arbitrary. Each part takes one simple loop.
   *
   * @return the number of {@code mismatches}
   */
  int parseStrings(StringBlock block, long[][] fields, int offset, int[] mismatches) {
    int[] positions = block.positions;
    System.arraycopy(block.starts, 0, positions, 0, block.count);
    Arrays.fill(mismatches, 0, block.count, 0);
    int field = 0;
    for (Part part : parts) {
      matchText(block, part.text(), mismatches);
      if (part.hasField()) {
        parseField(block, fields[field++], offset);
      }
    }
    int mismatchCount = 0;
    for (int i = 0; i < block.count; i++) {
      if ((mismatches[i] | (positions[i] - block.ends[i])) != 0) {
        mismatches[mismatchCount++] = i;
      }
    }
    return mismatchCount;
  }

  /**
   * Writes the string of {@code row} and up to 16 more bytes, and returns the string's end.
   *
   * @param fields as {@link DigitFields#formatFields} leaves them
   */
  int formatString(long[][] fields, int row, byte[] target, int offset) {
    long[] words = partWords;
    int position = offset;
    int field = 0;
    int index = 0;
    while (index != words.length) {
      LittleEndian.putLong(target, position, words[index++]);
      LittleEndian.putLong(target, position + Long.BYTES, words[index++]);
      int length = (int) words[index++];
      if (length < 0) {
        position += ~length;
      } else {
        long digits = fields[field++][row];
        LittleEndian.putLong(target, position + length, digits);
        position += length + DigitFields.getLength(digits);
      }
    }
    return position;
  }

  /** No position passes the end of its string, so the block's padding covers all reads. */
  private static void matchText(StringBlock block, Symbol text, int[] isMismatch) {
    byte[] bytes = block.bytes;
    int[] positions = block.positions;
    int[] ends = block.ends;
    long low = text.low();
    long high = text.high();
    long lowMask = text.getMask(0);
    long highMask = text.getMask(Long.BYTES);
    int length = text.length();
    for (int i = 0; i < block.count; i++) {
      int position = positions[i];
      if ((LittleEndian.getLong(bytes, position) & lowMask) == low
          && (LittleEndian.getLong(bytes, position + Long.BYTES) & highMask) == high
          && position + length <= ends[i]) {
        positions[i] = position + length;
      } else {
        isMismatch[i] = 1;
      }
    }
  }

  private static void parseField(StringBlock block, long[] target, int offset) {
    byte[] bytes = block.bytes;
    int[] positions = block.positions;
    int[] ends = block.ends;
    for (int i = 0; i < block.count; i++) {
      int position = positions[i];
      long text = LittleEndian.getLong(bytes, position);
      int length = Math.min(DigitFields.countDigits(text), ends[i] - position);
      target[offset + i] = DigitFields.parseField(text, length);
      positions[i] = position + length;
    }
  }
}
