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

  /** A smaller page is too small a sample for the choice of the search. */
  private static final int MIN_SEARCH_SAMPLE_BYTES = 4 << 10;

  private static final int SHORT_SAMPLE_BYTES = 128 << 10;

  /** A shorter sample would not show the distant repetitions that the large table finds. */
  private static final int LONG_SAMPLE_BYTES = 512 << 10;

  private static final double MAX_SPARSE_SEARCH_GROWTH = 1.05;
  private static final double MAX_SMALL_TABLE_GROWTH = 1.02;
  private static final double MAX_MEDIUM_TABLE_GROWTH = 1.07;

  private final PageCompressor compressor;
  private final boolean hasStrings;
  private @Nullable Encoding lastEncoding;
  private int remainingCopiedPages;

  /** Null until a page of {@code lastEncoding} has been a sample. */
  private @Nullable Effort searchEffort;

  CompressionPolicy(PageCompressor compressor, boolean hasStrings) {
    this.hasStrings = hasStrings;
    this.compressor = compressor;
  }

  /** Compresses the compressor's content, and returns the size of the result. */
  int compressPage(Encoding encoding) {
    if (!compressor.isAdaptive()) {
      return compressor.compressPage(Effort.DEFAULT);
    }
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
    Effort fullEffort =
        hasStrings && encoding != Encoding.RLE_DICTIONARY ? Effort.LARGE_TABLE : Effort.DEFAULT;
    int size = compressor.compressPage(searchEffort == null ? fullEffort : searchEffort);
    if (size > INCOMPRESSIBLE_RATIO * contentBytes) {
      remainingCopiedPages = contentBytes > MIN_SAMPLE_BYTES ? COPIED_PAGE_COUNT : 0;
    } else if (searchEffort == null && contentBytes >= MIN_SEARCH_SAMPLE_BYTES) {
      searchEffort = selectEffort(fullEffort, size);
    }
    return size;
  }

  /** Returns the least effort that gives the current page nearly the size of the full effort. */
  private Effort selectEffort(Effort fullEffort, int compressedPageBytes) {
    int fullEffortBytes = measureSample(fullEffort, SHORT_SAMPLE_BYTES, compressedPageBytes);
    if (compressor.measureSample(Effort.SPARSE_SEARCH, SHORT_SAMPLE_BYTES)
        <= MAX_SPARSE_SEARCH_GROWTH * fullEffortBytes) {
      return Effort.SPARSE_SEARCH;
    }
    if (compressor.measureSample(Effort.SMALL_TABLE, SHORT_SAMPLE_BYTES)
        <= MAX_SMALL_TABLE_GROWTH * fullEffortBytes) {
      return Effort.SMALL_TABLE;
    }
    return fullEffort == Effort.LARGE_TABLE
            && compressor.measureSample(Effort.MEDIUM_TABLE, LONG_SAMPLE_BYTES)
                <= MAX_MEDIUM_TABLE_GROWTH
                    * measureSample(fullEffort, LONG_SAMPLE_BYTES, compressedPageBytes)
        ? Effort.MEDIUM_TABLE
        : fullEffort;
  }

  private int measureSample(Effort fullEffort, int sampleBytes, int compressedPageBytes) {
    return sampleBytes >= compressor.getContentBytes()
        ? compressedPageBytes
        : compressor.measureSample(fullEffort, sampleBytes);
  }
}
