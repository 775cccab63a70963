package io.lineal.format.parquet.write;

import io.lineal.format.parquet.write.PageCompressor.Effort;
import io.lineal.format.parquet.write.PageCompressor.StoredPage;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageType;
import org.jspecify.annotations.Nullable;

/** Compresses the data pages of one chunk with the least effort that earlier pages justify. */
final class CompressionPolicy {
  /** After a page that compresses to more than this share, the next pages are only copied. */
  private static final double INCOMPRESSIBLE_RATIO = 0.9;

  private static final int COPIED_PAGE_COUNT = 15;

  /** A smaller page, such as a run of nulls, says nothing about the following ones. */
  private static final int MIN_SAMPLE_BYTES = 1024;

  /** A smaller page is too small a sample for the choice of the hash table. */
  private static final int MIN_TABLE_SAMPLE_BYTES = 4 << 10;

  private static final double MAX_SMALL_TABLE_GROWTH = 1.02;

  private final PageCompressor compressor;
  private @Nullable Encoding lastEncoding;
  private int remainingCopiedPages;

  /** Null until a page of {@code lastEncoding} has been compressed with both table sizes. */
  private @Nullable Effort searchEffort;

  CompressionPolicy(PageCompressor compressor) {
    this.compressor = compressor;
  }

  /** Returns the compressor's current content as a data page. */
  StoredPage finishPage(Encoding encoding, int entryCount) {
    if (encoding != lastEncoding) {
      lastEncoding = encoding;
      remainingCopiedPages = 0;
      searchEffort = null;
    }
    if (remainingCopiedPages > 0) {
      remainingCopiedPages--;
      return compressPage(encoding, entryCount, Effort.COPY);
    }
    StoredPage page =
        compressPage(encoding, entryCount, searchEffort == null ? Effort.DEFAULT : searchEffort);
    if (page.getCompressionRatio() > INCOMPRESSIBLE_RATIO) {
      remainingCopiedPages = page.uncompressedBytes() > MIN_SAMPLE_BYTES ? COPIED_PAGE_COUNT : 0;
    } else if (searchEffort == null && page.uncompressedBytes() >= MIN_TABLE_SAMPLE_BYTES) {
      int size = compressPage(encoding, entryCount, Effort.SMALL_TABLE).bytes().length;
      searchEffort =
          size <= MAX_SMALL_TABLE_GROWTH * page.bytes().length
              ? Effort.SMALL_TABLE
              : Effort.DEFAULT;
    }
    return page;
  }

  private StoredPage compressPage(Encoding encoding, int entryCount, Effort effort) {
    return compressor.finishPage(PageType.DATA_PAGE, encoding, entryCount, effort);
  }
}
