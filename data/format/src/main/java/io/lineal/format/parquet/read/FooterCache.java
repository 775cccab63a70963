package io.lineal.format.parquet.read;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.lineal.format.parquet.read.FooterDecoder.Footer;
import io.lineal.format.scan.PinnedFile;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The large footers that this process parsed last. Every batch in a file needs the whole footer,
 * and a file of some gigabytes has hundreds of batches and thousands of column chunks.
 */
final class FooterCache {
  private static final int MIN_FOOTER_BYTES = 32 << 10;

  /** A footer takes its stored size, and ten times the size of its schema. */
  private static final int MAX_TOTAL_BYTES = 4 << 20;

  private static final int COMPARED_BYTES = 4 << 10;

  private record Entry(Footer footer, int storedBytes, ByteBuffer fileEnd) {}

  /**
   * Strictly least recently used, because a scan moves on from file to file. One segment and the
   * capped weight let a single footer exceed the limit.
   */
  private final Cache<PinnedFile.Identity, Entry> footers =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MAX_TOTAL_BYTES)
          .<PinnedFile.Identity, Entry>weigher(
              (_, entry) -> Math.min(entry.storedBytes(), MAX_TOTAL_BYTES))
          .build();

  /**
   * Compares the file's last bytes with the cached ones. A scan without columns reads nothing else,
   * and must also notice a deleted or replaced file.
   */
  @Nullable Footer findFooter(PinnedFile file) {
    Entry entry = footers.getIfPresent(file.getIdentity());
    if (entry == null) {
      return null;
    }
    ByteBuffer fileEnd = ByteBuffer.allocate(COMPARED_BYTES);
    file.readRange(file.getSize() - COMPARED_BYTES, fileEnd);
    return fileEnd.equals(entry.fileEnd()) ? entry.footer() : null;
  }

  /** {@code tail} has at least the file's last {@code storedBytes} bytes. */
  void addFooter(PinnedFile file, Footer footer, int storedBytes, byte[] tail) {
    if (storedBytes >= MIN_FOOTER_BYTES) {
      ByteBuffer fileEnd =
          ByteBuffer.wrap(Arrays.copyOfRange(tail, tail.length - COMPARED_BYTES, tail.length));
      footers.put(file.getIdentity(), new Entry(footer, storedBytes, fileEnd));
    }
  }
}
