package io.lineal.format.parquet.write;

import io.lineal.core.codec.ByteWriter;
import io.lineal.core.codec.LittleEndian;
import io.lineal.core.column.Column;
import io.lineal.core.column.Int128Column;
import org.apache.parquet.format.Encoding;

/** Encodes wide decimals as plain big-endian values; compression removes their sign extension. */
final class Int128Encoder implements ValueEncoder {

  private final int valueBytes;
  private final ByteWriter plainValues = new ByteWriter();
  private final NumberBounds bounds;

  Int128Encoder(LeafColumn column) {
    bounds = new NumberBounds(column.type());
    valueBytes = column.element().getType_length();
  }

  @Override
  public void addValues(Column column) {
    Int128Column values = (Int128Column) column.flatten();
    bounds.addInt128s(values);
    int offset = plainValues.allocateBytes(values.rowCount() * valueBytes);
    byte[] bytes = plainValues.getBytes();
    int highBytes = valueBytes - Long.BYTES;
    for (int i = 0; i < values.rowCount(); i++, offset += valueBytes) {
      LittleEndian.putLong(
          bytes, offset, Long.reverseBytes(values.high()[i] << (Long.SIZE - 8 * highBytes)));
      LittleEndian.putLong(bytes, offset + highBytes, Long.reverseBytes(values.low()[i]));
    }
  }

  @Override
  public boolean isPageFull() {
    return false;
  }

  @Override
  public Encoding writePage(ByteWriter output) {
    output.writeBytes(plainValues.getBytes(), 0, plainValues.getSize());
    plainValues.setSize(0);
    return Encoding.PLAIN;
  }

  @Override
  public int writeDictionary(ByteWriter output) {
    return 0;
  }

  @Override
  public ValueBounds getBounds() {
    return bounds.getBounds();
  }

  @Override
  public long getRetainedBytes() {
    return plainValues.getBytes().length;
  }
}
