package io.lineal.format.export;

import io.lineal.core.column.Page;
import io.lineal.core.table.ExportFormat;
import io.lineal.core.type.Field;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.GZIPOutputStream;

/** One CSV or JSON Lines file in memory. */
final class ExportedText {
  private final LineEncoder encoder;
  private final ByteArrayOutputStream lines = new ByteArrayOutputStream();

  /** Blocks, because one array would be copied as it grows. */
  private final List<ByteBuffer> blocks = new ArrayList<>();

  private final OutputStream output;
  private long byteCount;
  private long rowCount;

  ExportedText(List<Field> schema, ExportFormat format) {
    encoder = new LineEncoder(format.csv());
    OutputStream blockOutput =
        new OutputStream() {
          @Override
          public void write(int value) {
            write(new byte[] {(byte) value}, 0, 1);
          }

          @Override
          public void write(byte[] bytes, int offset, int length) {
            blocks.add(ByteBuffer.wrap(Arrays.copyOfRange(bytes, offset, offset + length)));
            byteCount += length;
          }
        };
    try {
      output = format.isGzipText() ? new GZIPOutputStream(blockOutput, 1 << 16) : blockOutput;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    encoder.writeHeader(schema, lines);
  }

  void addPage(Page page) {
    encoder.writeRows(page, lines);
    rowCount += page.rowCount();
    flushLines();
  }

  long getByteCount() {
    return byteCount;
  }

  long getRowCount() {
    return rowCount;
  }

  List<ByteBuffer> finishFile() {
    flushLines();
    try {
      output.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return blocks;
  }

  private void flushLines() {
    try {
      lines.writeTo(output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    lines.reset();
  }
}
