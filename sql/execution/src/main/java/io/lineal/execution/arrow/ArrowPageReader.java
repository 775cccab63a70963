package io.lineal.execution.arrow;

import io.lineal.core.Heap;
import io.lineal.core.column.ArrayColumn;
import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.Int128Column;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.column.StructColumn;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.core.type.TypeKind;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.apache.arrow.flatbuf.Buffer;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a valid, uncompressed record batch message whose types are those of {@link ArrowTypes}.
 * Arrow permits any content under a null, where a column must have zeros or nothing.
 */
public final class ArrowPageReader {
  private static final int PREFIX_BYTES = 8;

  private final byte[] message;
  private final RecordBatch batch = new RecordBatch();
  private final int bodyOffset;
  private int nodeIndex;
  private int bufferIndex;

  private ArrowPageReader(byte[] message) {
    this.message = message;
    ByteBuffer bytes = ByteBuffer.wrap(message).order(ByteOrder.LITTLE_ENDIAN);
    bodyOffset = PREFIX_BYTES + bytes.getInt(4);
    Message.getRootAsMessage(bytes.position(PREFIX_BYTES).slice()).header(batch);
  }

  public static Page decodePage(byte[] message, List<DataType> types) {
    ArrowPageReader reader = new ArrowPageReader(message);
    Column[] columns = new Column[types.size()];
    for (int i = 0; i < columns.length; i++) {
      Heap.checkColumn(i);
      columns[i] = reader.readColumn(types.get(i), null);
    }
    if (reader.bufferIndex != reader.batch.buffersLength()) {
      throw new IllegalArgumentException("The Arrow batch does not have the types " + types);
    }
    return new Page(Math.toIntExact(reader.batch.length()), columns);
  }

  private FlatColumn readColumn(DataType type, boolean @Nullable [] structNulls) {
    var node = batch.nodes(nodeIndex++);
    int rowCount = Math.toIntExact(node.length());
    if (type.kind() == TypeKind.NULL) {
      boolean[] nulls = Heap.allocateBooleans(rowCount);
      Arrays.fill(nulls, true);
      return new LongColumn(rowCount, Heap.allocateLongs(rowCount), nulls);
    }
    ByteBuffer validity = takeBuffer();
    boolean[] nulls = structNulls;
    if (node.nullCount() > 0) {
      // The extra row is the empty one of clearNullRanges.
      nulls = Heap.allocateBooleans(rowCount + 1);
      for (int row = 0; row < rowCount; row++) {
        nulls[row] = getBit(validity, row) == 0 || (structNulls != null && structNulls[row]);
      }
      nulls[rowCount] = true;
    }
    return switch (type.getLayout()) {
      case LONG -> new LongColumn(rowCount, clearNulls(readLongs(type, rowCount), nulls), nulls);
      case INT128 -> {
        ByteBuffer data = takeBuffer();
        long[] high = readValues(rowCount, row -> data.getLong(16 * row + 8));
        long[] low = readValues(rowCount, row -> data.getLong(16 * row));
        yield new Int128Column(rowCount, clearNulls(high, nulls), clearNulls(low, nulls), nulls);
      }
      case BYTES -> {
        int[] offsets = readOffsets(rowCount);
        byte[] bytes = Heap.allocateBytes(offsets[rowCount]);
        takeBuffer().get(bytes);
        yield clearNullRanges(new BytesColumn(rowCount, bytes, offsets, nulls), offsets);
      }
      case ARRAY -> {
        int[] offsets = readOffsets(rowCount);
        Column elements = readColumn(type.getElementType(), null);
        yield clearNullRanges(new ArrayColumn(rowCount, elements, offsets, nulls), offsets);
      }
      case STRUCT -> {
        List<Column> fields = new ArrayList<>();
        for (Field field : type.children()) {
          fields.add(readColumn(field.type(), nulls));
        }
        yield new StructColumn(rowCount, fields, nulls);
      }
    };
  }

  private long[] readLongs(DataType type, int rowCount) {
    ByteBuffer data = takeBuffer();
    return switch (type.kind()) {
      case BOOLEAN -> readValues(rowCount, row -> getBit(data, row));
      case TINYINT -> readValues(rowCount, data::get);
      case SMALLINT -> readValues(rowCount, row -> data.getShort(2 * row));
      case INT, DATE, INTERVAL_YEAR_MONTH -> readValues(rowCount, row -> data.getInt(4 * row));
      case FLOAT -> readValues(rowCount, row -> Double.doubleToRawLongBits(data.getFloat(4 * row)));
      case DECIMAL -> readValues(rowCount, row -> data.getLong(16 * row));
      default -> {
        long[] values = Heap.allocateLongs(rowCount);
        data.asLongBuffer().get(values);
        yield values;
      }
    };
  }

  private static long[] readValues(int rowCount, IntToLongFunction readValue) {
    long[] values = Heap.allocateLongs(rowCount);
    Arrays.setAll(values, readValue);
    return values;
  }

  /** Appends the offset of an empty row. */
  private int[] readOffsets(int rowCount) {
    int[] offsets = Heap.allocateInts(rowCount + 2);
    takeBuffer().asIntBuffer().get(offsets, 0, rowCount == 0 ? 0 : rowCount + 1);
    offsets[rowCount + 1] = offsets[rowCount];
    return offsets;
  }

  private static long[] clearNulls(long[] values, boolean @Nullable [] nulls) {
    for (int row = 0; nulls != null && row < values.length; row++) {
      values[row] = nulls[row] ? 0 : values[row];
    }
    return values;
  }

  private static FlatColumn clearNullRanges(FlatColumn column, int[] offsets) {
    int rowCount = column.rowCount();
    if (!column.mayHaveNulls()
        || IntStream.range(0, rowCount)
            .noneMatch(row -> column.isNull(row) && offsets[row] != offsets[row + 1])) {
      return column;
    }
    int[] rows = Heap.allocateInts(rowCount);
    Arrays.setAll(rows, row -> column.isNull(row) ? rowCount : row);
    return column.gatherRows(rows, 0, rowCount);
  }

  private static int getBit(ByteBuffer bits, int index) {
    return (bits.get(index >> 3) >> (index & 7)) & 1;
  }

  private ByteBuffer takeBuffer() {
    Buffer buffer = batch.buffers(bufferIndex++);
    return ByteBuffer.wrap(
            message,
            Math.toIntExact(bodyOffset + buffer.offset()),
            Math.toIntExact(buffer.length()))
        .slice()
        .order(ByteOrder.LITTLE_ENDIAN);
  }
}
