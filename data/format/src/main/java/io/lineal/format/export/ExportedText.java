package io.lineal.format.export;

import io.lineal.core.column.Page;
import io.lineal.core.file.ExportFormat;
import io.lineal.core.type.Field;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;

/** One CSV or JSON Lines file in memory. */
final class ExportedText {
  private static final long DEFLATER_BYTES = 384 << 10;
  private static final long BLOCK_OVERHEAD_BYTES = 80;

  private final LineEncoder encoder;
  private final List<Integer> columnIndexes;
  private final long overheadBytes;

  /** Blocks, because one array would be copied as it grows. */
  private final List<ByteBuffer> blocks = new ArrayList<>();

  private final OutputStream output;
  private long byteCount;
  private long rowCount;

  ExportedText(List<Field> schema, ExportFormat format) {
    encoder = new LineEncoder(format.csv());
    columnIndexes = IntStream.range(0, schema.size()).boxed().toList();
    overheadBytes = format.isGzipText() ? DEFLATER_BYTES : 1 << 10;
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
    ByteArrayOutputStream header = new ByteArrayOutputStream();
    encoder.writeHeader(schema, header);
    flushLines(header);
  }

  /** {@code page} may have further columns. */
  void addPage(Page page) {
    ByteArrayOutputStream lines = new ByteArrayOutputStream();
    encoder.writeRows(page.selectColumns(columnIndexes), lines);
    rowCount += page.rowCount();
    flushLines(lines);
  }

  long getRetainedBytes() {
    return byteCount + BLOCK_OVERHEAD_BYTES * blocks.size() + overheadBytes;
  }

  long getByteCount() {
    return byteCount;
  }

  long getRowCount() {
    return rowCount;
  }

  List<ByteBuffer> finishFile() {
    try {
      output.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return blocks;
  }

  private void flushLines(ByteArrayOutputStream lines) {
    try {
      lines.writeTo(output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
