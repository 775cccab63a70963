package io.lineal.core.codec;

import io.lineal.core.pattern.PatternPart;
import io.lineal.core.pattern.PatternPart.Digits;
import io.lineal.core.pattern.PatternPart.Text;
import io.lineal.core.pattern.StringPattern;
import java.util.ArrayList;
import java.util.List;

/** The stored form of a {@link StringPattern}. */
public final class PatternCodec {
  private static final int OPTIONAL_FLAG = 0x10;
  private static final int DIGITS_FLAG = 0x20;

  private PatternCodec() {}

  public static StringPattern readPattern(ByteReader input) {
    List<PatternPart> parts = new ArrayList<>();
    for (int count = input.readVarInt(); count > 0; count--) {
      int tag = input.readByte();
      parts.add(
          (tag & DIGITS_FLAG) != 0
              ? new Digits(tag & ~DIGITS_FLAG)
              : new Text(
                  tag & ~OPTIONAL_FLAG,
                  (tag & OPTIONAL_FLAG) != 0,
                  input.readVarLong(),
                  input.readVarLong(),
                  input.readVarLong()));
    }
    return new StringPattern(parts);
  }

  public static void writePattern(StringPattern pattern, ByteWriter output) {
    output.writeVarLong(pattern.getParts().size());
    for (PatternPart part : pattern.getParts()) {
      switch (part) {
        case Digits digits -> output.writeByte(DIGITS_FLAG | digits.wordCount());
        case Text text -> {
          output.writeByte(text.length() | (text.isOptional() ? OPTIONAL_FLAG : 0));
          output.writeVarLong(text.constantBits());
          output.writeVarLong(text.variableBits());
          output.writeVarLong(text.letterOffsets());
        }
      }
    }
  }
}
