package io.lineal.format.parquet.write;

import io.lineal.format.parquet.write.PageCompressor.Effort;
import org.apache.parquet.format.Encoding;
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

  /** Compresses the compressor's content, and returns the size of the result. */
  int compressPage(Encoding encoding) {
    if (encoding != lastEncoding) {
      lastEncoding = encoding;
      remainingCopiedPages = 0;
      searchEffort = null;
    }
    if (remainingCopiedPages > 0) {
      remainingCopiedPages--;
      return compressor.compressPage(Effort.COPY);
    }
    int contentBytes = compressor.getContentBytes();
    int size = compressor.compressPage(searchEffort == null ? Effort.DEFAULT : searchEffort);
    if (size > INCOMPRESSIBLE_RATIO * contentBytes) {
      remainingCopiedPages = contentBytes > MIN_SAMPLE_BYTES ? COPIED_PAGE_COUNT : 0;
    } else if (searchEffort == null && contentBytes >= MIN_TABLE_SAMPLE_BYTES) {
      int smallTableSize = compressor.compressPage(Effort.SMALL_TABLE);
      if (smallTableSize <= MAX_SMALL_TABLE_GROWTH * size) {
        searchEffort = Effort.SMALL_TABLE;
        return smallTableSize;
      }
      searchEffort = Effort.DEFAULT;
      return compressor.compressPage(Effort.DEFAULT);
    }
    return size;
  }
}
