package io.lineal.execution.arrow;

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
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.WritableByteChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.apache.arrow.memory.ArrowBuf;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.ipc.ArrowStreamWriter;
import org.apache.arrow.vector.ipc.WriteChannel;
import org.apache.arrow.vector.ipc.message.ArrowFieldNode;
import org.apache.arrow.vector.ipc.message.ArrowRecordBatch;
import org.apache.arrow.vector.ipc.message.IpcOption;
import org.apache.arrow.vector.ipc.message.MessageSerializer;
import org.apache.arrow.vector.types.pojo.Schema;

/** Encodes each page as an Arrow IPC stream. It copies whole arrays wherever the layouts agree. */
public final class ArrowWriter {
  private static final BufferAllocator ALLOCATOR = new RootAllocator();

  private final List<Field> fields;
  private final Schema schema;
  private final List<ArrowFieldNode> nodes = new ArrayList<>();
  private final List<ArrowBuf> buffers = new ArrayList<>();

  public ArrowWriter(List<Field> fields) {
    this(fields, "UTC");
  }

  /** {@code timeZone} only labels the TIMESTAMP columns. */
  public ArrowWriter(List<Field> fields, String timeZone) {
    this.fields = fields;
    this.schema = ArrowTypes.createSchema(fields, timeZone);
  }

  public byte[] encodePage(Page page) {
    try {
      for (int index = 0; index < fields.size(); index++) {
        addColumn(fields.get(index).type(), page.getColumn(index));
      }
      try (ArrowRecordBatch batch = new ArrowRecordBatch(page.rowCount(), nodes, buffers)) {
        // The first pass only counts the bytes, so that the second allocates and copies them once.
        ByteBuffer stream =
            ByteBuffer.allocate(
                Math.toIntExact(writeStream(batch, buffer -> buffer.position(buffer.limit()))));
        writeStream(batch, stream::put);
        return stream.array();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      buffers.forEach(ArrowBuf::close);
      buffers.clear();
      nodes.clear();
    }
  }

  private long writeStream(ArrowRecordBatch batch, Consumer<ByteBuffer> sink) throws IOException {
    WriteChannel channel =
        new WriteChannel(
            new WritableByteChannel() {
              @Override
              public int write(ByteBuffer source) {
                int byteCount = source.remaining();
                sink.accept(source);
                return byteCount;
              }

              @Override
              public boolean isOpen() {
                return true;
              }

              @Override
              public void close() {}
            });
    MessageSerializer.serialize(channel, schema);
    MessageSerializer.serialize(channel, batch);
    ArrowStreamWriter.writeEndOfStream(channel, IpcOption.DEFAULT);
    return channel.getCurrentPosition();
  }

  private void addColumn(DataType type, Column source) {
    FlatColumn column = source.flatten();
    int rowCount = column.rowCount();
    if (type.kind() == TypeKind.NULL) {
      nodes.add(new ArrowFieldNode(rowCount, rowCount));
      return;
    }
    int valueCount =
        column.mayHaveNulls()
            ? addBits(rowCount, row -> !column.isNull(row))
            : addAllBits(rowCount);
    nodes.add(new ArrowFieldNode(rowCount, rowCount - valueCount));
    switch (type.getLayout()) {
      case LONG -> addLongs(type, ((LongColumn) column).values(), rowCount);
      case INT128 -> {
        Int128Column wide = (Int128Column) column;
        ByteBuffer data = addBuffer(16L * rowCount);
        for (int row = 0; row < rowCount; row++) {
          data.putLong(wide.low()[row]).putLong(wide.high()[row]);
        }
      }
      case BYTES -> {
        BytesColumn bytes = (BytesColumn) column;
        addOffsets(bytes.offsets(), rowCount);
        addBuffer(bytes.offsets()[rowCount]).put(bytes.bytes(), 0, bytes.offsets()[rowCount]);
      }
      case ARRAY -> {
        ArrayColumn array = (ArrayColumn) column;
        addOffsets(array.offsets(), rowCount);
        addColumn(type.getElementType(), array.elements());
      }
      case STRUCT -> {
        for (int index = 0; index < type.children().size(); index++) {
          addColumn(type.children().get(index).type(), ((StructColumn) column).fields().get(index));
        }
      }
    }
  }

  private void addLongs(DataType type, long[] values, int rowCount) {
    switch (type.kind()) {
      case BOOLEAN -> addBits(rowCount, row -> values[row] != 0);
      case TINYINT -> {
        ByteBuffer data = addBuffer(rowCount);
        for (int row = 0; row < rowCount; row++) {
          data.put(row, (byte) values[row]);
        }
      }
      case SMALLINT -> {
        ByteBuffer data = addBuffer(2L * rowCount);
        for (int row = 0; row < rowCount; row++) {
          data.putShort(2 * row, (short) values[row]);
        }
      }
      case INT, DATE, INTERVAL_YEAR_MONTH -> {
        ByteBuffer data = addBuffer(4L * rowCount);
        for (int row = 0; row < rowCount; row++) {
          data.putInt(4 * row, (int) values[row]);
        }
      }
      case FLOAT -> {
        ByteBuffer data = addBuffer(4L * rowCount);
        for (int row = 0; row < rowCount; row++) {
          data.putFloat(4 * row, (float) Double.longBitsToDouble(values[row]));
        }
      }
      case DECIMAL -> {
        ByteBuffer data = addBuffer(16L * rowCount);
        for (int row = 0; row < rowCount; row++) {
          data.putLong(values[row]).putLong(values[row] >> 63);
        }
      }
      default -> addBuffer(8L * rowCount).asLongBuffer().put(values, 0, rowCount);
    }
  }

  private void addOffsets(int[] offsets, int rowCount) {
    addBuffer(4L * (rowCount + 1)).asIntBuffer().put(offsets, 0, rowCount + 1);
  }

  /** Returns the number of set bits. */
  private int addBits(int rowCount, IntPredicate isSet) {
    ByteBuffer data = addBuffer(Math.ceilDiv(rowCount, 8));
    int setCount = 0;
    for (int start = 0; start < rowCount; start += 8) {
      int bits = 0;
      for (int row = start; row < Math.min(start + 8, rowCount); row++) {
        bits |= (isSet.test(row) ? 1 : 0) << (row - start);
      }
      data.put((byte) bits);
      setCount += Integer.bitCount(bits);
    }
    return setCount;
  }

  /** Arrow omits the validity bits of a column without nulls. */
  private int addAllBits(int rowCount) {
    addBuffer(0);
    return rowCount;
  }

  private ByteBuffer addBuffer(long byteCount) {
    ArrowBuf buffer = ALLOCATOR.buffer(byteCount);
    buffers.add(buffer);
    buffer.writerIndex(byteCount);
    return buffer.nioBuffer(0, Math.toIntExact(byteCount)).order(ByteOrder.LITTLE_ENDIAN);
  }
}
