package io.lineal.shuffle.encoding;

import io.lineal.core.codec.ByteReader;
import io.lineal.core.codec.ByteWriter;
import io.lineal.core.codec.LittleEndian;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Constant text with runs of digits, which is how programs format identifiers, paths, addresses and
 * dates. A string that matches is stored as one {@link DigitFields number} per field. Immutable.
 */
final class StringPattern {
  /** Constant text, which may be empty, and whether a field follows it. */
  record Part(Symbol text, boolean hasField) {}

  /** A part in a linked list, which is cheaper to traverse for each row than a short array. */
  private record Link(long low, long high, int length, int field, @Nullable Link next) {}

  private static final int NO_FIELD = -1;

  private final List<Part> parts;
  private final int fieldCount;
  private final int maxLength;
  private final @Nullable Link firstLink;

  StringPattern(List<Part> parts) {
    this.parts = parts;
    fieldCount = (int) parts.stream().filter(Part::hasField).count();
    int length = fieldCount * DigitFields.MAX_LENGTH;
    int field = fieldCount;
    Link link = null;
    for (Part part : parts.reversed()) {
      Symbol text = part.text();
      link =
          new Link(
              text.low(), text.high(), text.length(), part.hasField() ? --field : NO_FIELD, link);
      length += text.length();
    }
    maxLength = length;
    firstLink = link;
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
   * Writes the strings of the rows {@code start .. end)} and up to 16 more bytes. Row {@code i}
   * starts at {@code offsets[i]}, which must be set for the first row.
   *
   * @param fields as {@link DigitFields#formatFields} leaves them
   */
  void formatStrings(long[][] fields, int start, int end, byte[] target, int[] offsets) {
    int position = offsets[start];
    for (int row = start; row < end; row++) {
      for (Link link = firstLink; link != null; link = link.next) {
        LittleEndian.putLong(target, position, link.low);
        LittleEndian.putLong(target, position + Long.BYTES, link.high);
        position += link.length;
        if (link.field != NO_FIELD) {
          long digits = fields[link.field][row];
          LittleEndian.putLong(target, position, digits);
          position += DigitFields.getLength(digits);
        }
      }
      offsets[row + 1] = position;
    }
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
      target[offset + i] = DigitFields.alignDigits(text, length);
      positions[i] = position + length;
    }
    DigitFields.parseFields(target, offset, offset + block.count);
  }
}
