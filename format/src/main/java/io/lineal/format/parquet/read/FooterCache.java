package io.lineal.format.parquet.read;

import io.lineal.format.scan.PinnedFile;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.apache.parquet.format.FileMetaData;
import org.jspecify.annotations.Nullable;

/**
 * The large footers that this process parsed last. Every batch in a file needs the whole footer,
 * and a file of some gigabytes has hundreds of batches and thousands of column chunks.
 */
final class FooterCache {
  private static final int MIN_FOOTER_BYTES = 32 << 10;

  /** A parsed footer takes about ten times its stored size. */
  private static final int MAX_TOTAL_BYTES = 4 << 20;

  private record Footer(FileMetaData metadata, int storedBytes) {}

  private final SequencedMap<PinnedFile.Identity, Footer> footers =
      new LinkedHashMap<>(16, 0.75f, true);
  private long totalBytes;

  synchronized @Nullable FileMetaData findFooter(PinnedFile file) {
    Footer footer = footers.get(file.getIdentity());
    return footer == null ? null : footer.metadata();
  }

  synchronized void addFooter(PinnedFile file, FileMetaData metadata, int storedBytes) {
    if (storedBytes >= MIN_FOOTER_BYTES
        && footers.putIfAbsent(file.getIdentity(), new Footer(metadata, storedBytes)) == null) {
      totalBytes += storedBytes;
      while (totalBytes > MAX_TOTAL_BYTES && footers.size() > 1) {
        totalBytes -= footers.pollFirstEntry().getValue().storedBytes();
      }
    }
  }
}
