package io.lineal.core.codec;

import io.lineal.core.Heap;
import io.lineal.core.column.ArrayColumn;
import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.DictionaryColumn;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.Int128Column;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.PackedStrings;
import io.lineal.core.column.StructColumn;
import io.lineal.core.pattern.StringPattern;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Self-describing encoding of one column of any type. */
public final class ColumnCodec {
  private static final int LONG = 0;
  private static final int INT128 = 1;
  private static final int BYTES = 2;
  private static final int ARRAY = 3;
  private static final int STRUCT = 4;
  private static final int DICTIONARY = 5;
  private static final int CONSTANT = 6;
  private static final int PACKED = 7;

  /** A dictionary is kept only if the column has this many rows per entry. */
  private static final int MIN_ROWS_PER_ENTRY = 2;

  private ColumnCodec() {}

  public static void writeColumn(Column column, ByteWriter output) {
    switch (column) {
      case ConstantColumn constant -> {
        writeHeader(CONSTANT, column, output);
        writeColumn(constant.value().gatherRows(new int[1], 0, 1), output);
      }
      case DictionaryColumn encoded
          when encoded.dictionary().rowCount() <= column.rowCount() / MIN_ROWS_PER_ENTRY -> {
        writeHeader(DICTIONARY, column, output);
        writeInts(encoded.ids(), column.rowCount(), output);
        writeColumn(encoded.dictionary(), output);
      }
      default -> writeFlatColumn(column.flatten(), output);
    }
  }

  public static Column readColumn(ByteReader input) {
    int tag = input.readByte();
    int rowCount = input.readVarInt();
    return switch (tag) {
      case CONSTANT -> new ConstantColumn(rowCount, readColumn(input).flatten());
      case DICTIONARY ->
          new DictionaryColumn(rowCount, readInts(input, rowCount), readColumn(input).flatten());
      default -> readFlatColumn(tag, rowCount, input);
    };
  }

  private static void writeFlatColumn(FlatColumn column, ByteWriter output) {
    int rowCount = column.rowCount();
    switch (column) {
      case LongColumn longs -> {
        writeFlatHeader(LONG, column, output);
        PackedLongWriter.writeLongs(longs.values(), 0, rowCount, output);
      }
      case Int128Column decimals -> {
        writeFlatHeader(INT128, column, output);
        PackedLongWriter.writeLongs(decimals.high(), 0, rowCount, output);
        PackedLongWriter.writeLongs(decimals.low(), 0, rowCount, output);
      }
      case BytesColumn strings when strings.getPacked() != null -> {
        writeFlatHeader(PACKED, column, output);
        writePacked(Objects.requireNonNull(strings.getPacked()), rowCount, output);
        writeHashes(strings, output);
      }
      case BytesColumn strings -> {
        writeFlatHeader(BYTES, column, output);
        int[] offsets = strings.offsets();
        writeLengths(offsets, rowCount, output);
        output.writeBytes(strings.bytes(), offsets[0], offsets[rowCount] - offsets[0]);
      }
      case ArrayColumn arrays -> {
        writeFlatHeader(ARRAY, column, output);
        writeLengths(arrays.offsets(), rowCount, output);
        writeColumn(getReferencedElements(arrays), output);
      }
      case StructColumn structs -> {
        writeFlatHeader(STRUCT, column, output);
        output.writeVarLong(structs.fields().size());
        structs.fields().forEach(field -> writeColumn(field, output));
      }
    }
  }

  private static FlatColumn readFlatColumn(int tag, int rowCount, ByteReader input) {
    boolean[] nulls = readFlags(input, rowCount);
    return switch (tag) {
      case LONG -> new LongColumn(rowCount, PackedLongReader.readAll(input, rowCount), nulls);
      case INT128 ->
          new Int128Column(
              rowCount,
              PackedLongReader.readAll(input, rowCount),
              PackedLongReader.readAll(input, rowCount),
              nulls);
      case BYTES -> {
        int[] offsets = readOffsets(input, rowCount);
        yield new BytesColumn(rowCount, input.readBytes(offsets[rowCount]), offsets, nulls);
      }
      case PACKED -> {
        BytesColumn strings = new BytesColumn(rowCount, readPacked(input, rowCount), nulls);
        if (input.readByte() != 0) {
          strings.cacheHashes(PackedLongReader.readAll(input, rowCount));
        }
        yield strings;
      }
      case ARRAY -> {
        int[] offsets = readOffsets(input, rowCount);
        yield new ArrayColumn(rowCount, readColumn(input), offsets, nulls);
      }
      case STRUCT -> {
        Column[] fields = new Column[input.readVarInt()];
        Arrays.setAll(fields, _ -> readColumn(input));
        yield new StructColumn(rowCount, List.of(fields), nulls);
      }
      default -> throw new CorruptFrameException("Column tag " + tag + " is unknown");
    };
  }

  private static void writePacked(PackedStrings packed, int rowCount, ByteWriter output) {
    PatternCodec.writePattern(packed.pattern(), output);
    for (long[] field : packed.fields()) {
      PackedLongWriter.writeLongs(field, 0, rowCount, output);
    }
    writeFlags(packed.outlierFlags(), rowCount, output);
    writeColumn(packed.outliers(), output);
  }

  private static PackedStrings readPacked(ByteReader input, int rowCount) {
    StringPattern pattern = PatternCodec.readPattern(input);
    long[][] fields = new long[pattern.getFieldCount()][];
    Arrays.setAll(fields, _ -> PackedLongReader.readAll(input, rowCount));
    return new PackedStrings(
        pattern, fields, readFlags(input, rowCount), (BytesColumn) readColumn(input));
  }

  /** Reading a hash takes less time than formatting its string to compute it again. */
  private static void writeHashes(BytesColumn strings, ByteWriter output) {
    long[] hashes = strings.getCachedHashes();
    output.writeByte(hashes == null ? 0 : 1);
    if (hashes != null) {
      PackedLongWriter.writeLongs(hashes, 0, strings.rowCount(), output);
    }
  }

  private static Column getReferencedElements(ArrayColumn arrays) {
    int start = arrays.offsets()[0];
    int count = arrays.offsets()[arrays.rowCount()] - start;
    if (count == arrays.elements().rowCount()) {
      return arrays.elements();
    }
    return arrays.elements().gatherRows(Heap.allocateSequence(start, count), 0, count);
  }

  private static void writeHeader(int tag, Column column, ByteWriter output) {
    output.writeByte(tag);
    output.writeVarLong(column.rowCount());
  }

  private static void writeFlatHeader(int tag, FlatColumn column, ByteWriter output) {
    writeHeader(tag, column, output);
    writeFlags(column.nulls(), column.rowCount(), output);
  }

  private static void writeFlags(boolean @Nullable [] flags, int count, ByteWriter output) {
    output.writeByte(flags == null ? 0 : 1);
    if (flags != null) {
      long[] values = Heap.allocateLongs(count);
      for (int i = 0; i < count; i++) {
        values[i] = flags[i] ? 1 : 0;
      }
      PackedLongWriter.writeLongs(values, 0, count, output);
    }
  }

  private static boolean @Nullable [] readFlags(ByteReader input, int count) {
    if (input.readByte() == 0) {
      return null;
    }
    long[] values = PackedLongReader.readAll(input, count);
    boolean[] flags = Heap.allocateBooleans(count);
    for (int i = 0; i < count; i++) {
      flags[i] = values[i] != 0;
    }
    return flags;
  }

  private static void writeInts(int[] values, int count, ByteWriter output) {
    long[] widened = Heap.allocateLongs(count);
    for (int i = 0; i < count; i++) {
      widened[i] = values[i];
    }
    PackedLongWriter.writeLongs(widened, 0, count, output);
  }

  private static int[] readInts(ByteReader input, int count) {
    long[] widened = PackedLongReader.readAll(input, count);
    int[] values = Heap.allocateInts(count);
    for (int i = 0; i < count; i++) {
      values[i] = (int) widened[i];
    }
    return values;
  }

  private static void writeLengths(int[] offsets, int rowCount, ByteWriter output) {
    long[] lengths = Heap.allocateLongs(rowCount);
    for (int i = 0; i < rowCount; i++) {
      lengths[i] = (long) offsets[i + 1] - offsets[i];
    }
    PackedLongWriter.writeLongs(lengths, 0, rowCount, output);
  }

  private static int[] readOffsets(ByteReader input, int rowCount) {
    long[] lengths = PackedLongReader.readAll(input, rowCount);
    int[] offsets = Heap.allocateInts(rowCount + 1);
    for (int i = 0; i < rowCount; i++) {
      offsets[i + 1] = offsets[i] + (int) lengths[i];
    }
    return offsets;
  }
}
