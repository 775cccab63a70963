package io.lineal.core.pattern;

import io.lineal.core.pattern.PatternPart.Digits;
import io.lineal.core.pattern.PatternPart.Text;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Says which bits of a column's strings vary, as in UUIDs, digests and text around numbers. A
 * string that matches is stored as numbers, called fields. Optional parts come last; with them, the
 * first field is the number of their bytes that the string lacks. Immutable.
 */
public final class StringPattern {
  private static final int MISSING_BYTES_FIELD = 0;

  /**
   * Where a part is in the string, and where its bits are in the fields.
   *
   * @param offset the length of the text parts before it
   */
  private record Placement(PatternPart part, int offset, int field, int shift) {}

  private final List<PatternPart> parts;
  private final Placement[] placements;
  private final int fieldCount;
  private final int textLength;
  private final int optionalLength;
  private final int readableBytes;
  private final int fixedLength;
  private final int hashCode;

  public StringPattern(List<PatternPart> parts) {
    this.parts = List.copyOf(parts);
    hashCode = this.parts.hashCode();
    optionalLength =
        parts.stream()
            .mapToInt(part -> part instanceof Text text && text.isOptional() ? text.length() : 0)
            .sum();
    int[] usedBits = new int[parts.size() + 1];
    usedBits[MISSING_BYTES_FIELD] = optionalLength > 0 ? Long.SIZE : 0;
    int[] fields = assignFields(parts, usedBits);
    fieldCount = Arrays.stream(fields).max().orElse(0) + 1;
    placements = new Placement[parts.size()];
    int offset = 0;
    int digitBytes = 0;
    for (int i = 0; i < placements.length; i++) {
      PatternPart part = parts.get(i);
      usedBits[fields[i]] -= getBitCount(part);
      placements[i] = new Placement(part, offset, fields[i], usedBits[fields[i]]);
      switch (part) {
        case Text text -> offset += text.length();
        case Digits digits -> digitBytes += Long.BYTES * digits.wordCount();
      }
    }
    textLength = offset;
    readableBytes = textLength + digitBytes + Long.BYTES;
    boolean hasWholeWords =
        IntStream.range(0, placements.length)
            .allMatch(i -> placements[i].offset() == Long.BYTES * i);
    fixedLength = hasWholeWords && optionalLength == 0 && digitBytes == 0 ? textLength : -1;
  }

  public List<PatternPart> getParts() {
    return parts;
  }

  /** Returns an upper bound of the length of a string that matches. */
  public int getMaxLength() {
    return readableBytes - Long.BYTES;
  }

  public int getFieldCount() {
    return fieldCount;
  }

  /** Returns the length of all strings if {@link #formatWords} applies, and otherwise -1. */
  public int getFixedLength() {
    return fixedLength;
  }

  /** Returns the number of bytes from a string's start that parsing and formatting may access. */
  public int getReadableBytes() {
    return readableBytes;
  }

  /**
   * Writes field {@code f} of string {@code i} to {@code fields[f][offset + i]}, and lists the
   * strings that do not match, whose fields are arbitrary. A string matches if formatting restores
   * it, so no pattern can change a value.
   *
   * @return the number of {@code mismatches}
   */
  public int parseStrings(StringBlock block, long[][] fields, int offset, int[] mismatches) {
    for (int field = 0; field < fieldCount; field++) {
      Arrays.fill(fields[field], offset, offset + block.count, 0);
    }
    Arrays.fill(block.differences, 0, block.count, 0);
    System.arraycopy(block.starts, 0, block.positions, 0, block.count);
    for (Placement placement : placements) {
      parsePart(placement, block, fields[placement.field()], offset);
    }
    if (optionalLength > 0) {
      for (int i = 0; i < block.count; i++) {
        fields[MISSING_BYTES_FIELD][offset + i] = countMissingBytes(block, i);
      }
    }
    return listMismatches(block, mismatches);
  }

  /** Sets {@code lengths[lengthOffset + i]} to the length of string {@code offset + i}. */
  public void computeLengths(
      long[][] fields, int offset, int count, int[] lengths, int lengthOffset) {
    Arrays.fill(lengths, lengthOffset, lengthOffset + count, textLength);
    for (Placement placement : placements) {
      if (placement.part() instanceof Digits) {
        Digits.addLengths(fields[placement.field()], offset, lengths, lengthOffset, count);
      }
    }
    if (optionalLength > 0) {
      long[] missingByteCounts = fields[MISSING_BYTES_FIELD];
      for (int i = 0; i < count; i++) {
        lengths[lengthOffset + i] -= (int) missingByteCounts[offset + i];
      }
    }
  }

  /**
   * Writes {@code count} strings into the block's own buffer, where each has room for whole words.
   * Fields that are zero but for a small first one give an arbitrary string within that room.
   */
  public void formatIntoBlock(long[][] fields, int offset, int count, StringBlock block) {
    block.allocateRows(count, readableBytes);
    for (Placement placement : placements) {
      long[] field = fields[placement.field()];
      if (placement.part() instanceof Text text) {
        text.unpackWords(field, offset, placement.shift(), block);
        block.storeWords(placement.offset());
      } else {
        for (int word = 0; word < ((Digits) placement.part()).wordCount(); word++) {
          Digits.unpackWords(field, offset, word, block);
          block.storeWords(placement.offset() + Long.BYTES * word);
        }
        Digits.addLengths(field, offset, block.positions, 0, count);
      }
    }
    computeLengths(fields, offset, count, block.ends, 0);
    block.addStartsToEnds();
  }

  /**
   * Returns the text of {@code count} strings of a {@link #getFixedLength fixed length}. Element
   * {@code [w][i]} has the bytes of string {@code offset + i} from {@code 8 * w}, big-endian.
   */
  public long[][] formatWords(long[][] fields, int offset, int count, StringBlock block) {
    long[][] words = block.reserveWordArrays(placements.length);
    for (int i = 0; i < placements.length; i++) {
      Placement placement = placements[i];
      ((Text) placement.part())
          .unpackWords(fields[placement.field()], offset, placement.shift(), words[i], count);
    }
    return words;
  }

  /**
   * Writes the strings whose fields start at {@code offset} to the positions of {@code block}. Its
   * bytes must be zero there, and it needs its ends only if a part is optional.
   */
  public void formatStrings(long[][] fields, int offset, StringBlock block) {
    for (Placement placement : placements) {
      long[] field = fields[placement.field()];
      if (placement.part() instanceof Text text) {
        text.unpackWords(field, offset, placement.shift(), block);
        if (text.isOptional()) {
          block.truncateWords(placement.offset(), 0);
        }
        if (text.length() == Long.BYTES && !text.isOptional()) {
          block.storeWords(placement.offset());
        } else {
          block.mergeWords(placement.offset());
        }
      } else {
        for (int word = 0; word < ((Digits) placement.part()).wordCount(); word++) {
          Digits.unpackWords(field, offset, word, block);
          block.mergeWords(placement.offset() + Long.BYTES * word);
        }
        Digits.addLengths(field, offset, block.positions, 0, block.count);
      }
    }
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // The pages of one input share their pattern.
  public boolean equals(@Nullable Object other) {
    return this == other || (other instanceof StringPattern pattern && parts.equals(pattern.parts));
  }

  @Override
  public int hashCode() {
    return hashCode;
  }

  private static void parsePart(Placement placement, StringBlock block, long[] field, int offset) {
    if (placement.part() instanceof Text text) {
      block.loadWords(placement.offset());
      if (text.isOptional()) {
        block.truncateWords(placement.offset(), text.constantBits());
      }
      text.packWords(block, field, offset, placement.shift());
    } else {
      for (int word = 0; word < ((Digits) placement.part()).wordCount(); word++) {
        block.loadWords(placement.offset());
        Digits.packWords(block, placement.offset(), word, field, offset);
      }
    }
  }

  private int listMismatches(StringBlock block, int[] mismatches) {
    int mismatchCount = 0;
    for (int i = 0; i < block.count; i++) {
      int missingByteCount = countMissingBytes(block, i);
      if (block.differences[i] != 0 || missingByteCount < 0 || missingByteCount > optionalLength) {
        mismatches[mismatchCount++] = i;
      }
    }
    return mismatchCount;
  }

  private int countMissingBytes(StringBlock block, int index) {
    return block.positions[index] + textLength - block.ends[index];
  }

  /** Returns the field of each part, by first fit in the order of falling size. */
  private static int[] assignFields(List<PatternPart> parts, int[] usedBits) {
    int[] fields = new int[parts.size()];
    List<Integer> indexes =
        IntStream.range(0, fields.length)
            .boxed()
            .sorted(Comparator.comparingInt(index -> -getBitCount(parts.get(index))))
            .toList();
    for (int index : indexes) {
      int bitCount = getBitCount(parts.get(index));
      while (usedBits[fields[index]] + bitCount > Long.SIZE) {
        fields[index]++;
      }
      usedBits[fields[index]] += bitCount;
    }
    return fields;
  }

  /** Digits have a field to themselves, which takes only the bits of a page's longest number. */
  private static int getBitCount(PatternPart part) {
    return part instanceof Text text ? text.getBitCount() : Long.SIZE;
  }
}
