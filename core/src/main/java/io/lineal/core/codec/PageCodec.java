package io.lineal.core.codec;

import io.lineal.core.Heap;
import io.lineal.core.column.Column;
import io.lineal.core.column.Page;

/** Converts a page to one self-describing, checksummed frame and back. */
public final class PageCodec {
  private PageCodec() {}

  public static byte[] encodePage(Page page) {
    ByteWriter output = new ByteWriter();
    writePage(page, output);
    return output.toByteArray();
  }

  /** Appends the frame to {@code output}, which the caller can reuse for many pages. */
  public static void writePage(Page page, ByteWriter output) {
    int frameOffset = Frames.beginFrame(output);
    output.writeVarLong(page.rowCount());
    output.writeVarLong(page.columns().length);
    for (Column column : page.columns()) {
      ColumnCodec.writeColumn(column, output);
    }
    Frames.endFrame(output, frameOffset);
  }

  /**
   * Decodes the frame in {@code bytes[offset .. offset + length)}. The page does not retain the
   * array.
   *
   * @throws CorruptFrameException if the frame is truncated or fails its checksum
   */
  public static Page decodePage(byte[] bytes, int offset, int length) {
    ByteReader input = Frames.verifyFrame(bytes, offset, length);
    int rowCount = input.readVarInt();
    Column[] columns = new Column[input.readVarInt()];
    for (int i = 0; i < columns.length; i++) {
      Heap.checkColumn(i);
      columns[i] = ColumnCodec.readColumn(input);
    }
    return new Page(rowCount, columns);
  }
}
