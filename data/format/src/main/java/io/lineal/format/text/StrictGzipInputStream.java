package io.lineal.format.text;

import java.io.IOException;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;

/** Fails where the JDK's class ends silently: at a damaged header of a member after the first. */
final class StrictGzipInputStream extends GZIPInputStream {
  private static final int BUFFER_BYTES = 16 << 10;
  private static final int TRAILER_BYTES = 8;

  private int availableAfterFill;
  private boolean isReading;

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
    // The superclass calls this method again after each member, so empty members would fill the
    // stack.
    if (isReading) {
      return 0;
    }
    int count;
    isReading = true;
    try {
      do {
        count = super.read(target, offset, length);
      } while (count == 0 && length > 0);
    } finally {
      isReading = false;
    }
    if (count < 0 && (long) inf.getRemaining() + availableAfterFill > TRAILER_BYTES) {
      throw new ZipException("bytes that are not a gzip member follow the compressed data");
    }
    return count;
  }
}
