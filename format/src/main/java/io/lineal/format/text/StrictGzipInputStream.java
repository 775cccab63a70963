package io.lineal.format.text;

import java.io.IOException;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;

/** Fails where the JDK's class ends silently: at a damaged header of a member after the first. */
final class StrictGzipInputStream extends GZIPInputStream {
  private static final int BUFFER_BYTES = 16 << 10;
  private static final int TRAILER_BYTES = 8;

  private int availableAfterFill;

  StrictGzipInputStream(StoreInputStream source) throws IOException {
    super(source, BUFFER_BYTES);
  }

  @Override
  protected void fill() throws IOException {
    super.fill();
    availableAfterFill = in.available();
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    int count = super.read(target, offset, length);
    if (count < 0 && (long) inf.getRemaining() + availableAfterFill > TRAILER_BYTES) {
      throw new ZipException("bytes that are not a gzip member follow the compressed data");
    }
    return count;
  }
}
