package io.lineal.format.parquet.write;

import io.lineal.format.parquet.write.PageCompressor.Effort;
import io.lineal.format.parquet.write.PageCompressor.FixedWidthValues;
import io.lineal.format.parquet.zstd.FixedWidthCompressor;
import org.jspecify.annotations.Nullable;

/**
 * Compresses one column's data pages of one encoding with the least effort that earlier pages
 * justify.
 */
final class CompressionPolicy {
  /** After a page that compresses to more than this share, the next pages are only copied. */
  private static final double INCOMPRESSIBLE_RATIO = 0.9;

  private static final int COPIED_PAGE_COUNT = 15;

  /** A smaller page, such as a run of nulls, says nothing about the following ones. */
  private static final int MIN_SAMPLE_BYTES = 1024;

  /** A smaller page is too small a sample for the choice of the search. */
  private static final int MIN_SEARCH_SAMPLE_BYTES = 4 << 10;

  /** A choice of the search applies to this many times the bytes of its sample page. */
  private static final int SEARCH_REUSE_FACTOR = 512;

  private static final int SHORT_SAMPLE_BYTES = 128 << 10;

  /** A shorter sample would not show the distant repetitions that the large table finds. */
  private static final int LONG_SAMPLE_BYTES = 512 << 10;

  private static final double MAX_SPARSE_SEARCH_GROWTH = 1.05;
  private static final double MAX_SMALL_TABLE_GROWTH = 1.02;
  private static final double MAX_MEDIUM_TABLE_GROWTH = 1.13;

  private static final double MAX_THOROUGH_SPARSE_GROWTH = 1.04;

  /** The large table takes 150 ns more for a URL, which 4 bytes of its 55 repay. */
  private static final double MAX_DENSE_SEARCH_GROWTH = 1.08;

  private static final double MAX_FIXED_WIDTH_GROWTH = 1.15;

  private final Effort fullEffort;
  private long remainingCopiedBytes;
  private long remainingSearchBytes;
  private int samplePageBytes;

  /** Null until a page has been a sample. */
  private @Nullable Effort searchEffort;

  /**
   * The largest ratio at which pages keep the {@link FixedWidthCompressor}, or 0 if the last sample
   * has rejected it.
   */
  private double maxFixedWidthRatio;

  CompressionPolicy(boolean hasStrings) {
    fullEffort = hasStrings ? Effort.LARGE_TABLE : Effort.DEFAULT;
  }

  /** Returns whether the next page is compressed without a search, so that its size is free. */
  boolean usesFixedWidth() {
    return maxFixedWidthRatio > 0;
  }

  /**
   * Compresses the compressor's content, and returns the size of the result.
   *
   * @param values null unless the content's values seem to have one width
   */
  int compressPage(PageCompressor compressor, @Nullable FixedWidthValues values) {
    if (!compressor.isAdaptive()) {
      return compressor.compressPage(Effort.DEFAULT);
    }
    int contentBytes = compressor.getContentBytes();
    remainingCopiedBytes -= contentBytes;
    if (remainingCopiedBytes >= 0) {
      return compressor.compressPage(Effort.COPY);
    }
    remainingSearchBytes -= contentBytes;
    if (remainingSearchBytes < 0 || contentBytes > 2L * samplePageBytes) {
      searchEffort = null;
      maxFixedWidthRatio = 0;
    }
    FixedWidthValues supported =
        values != null && FixedWidthCompressor.supportsPage(contentBytes, values.width())
            ? values
            : null;
    if (supported != null && usesFixedWidth()) {
      int size = compressor.compressValues(supported);
      if (size <= maxFixedWidthRatio * contentBytes) {
        return size;
      }
    }
    int size = compressor.compressPage(searchEffort == null ? fullEffort : searchEffort);
    if (size > INCOMPRESSIBLE_RATIO * contentBytes) {
      remainingCopiedBytes =
          contentBytes > MIN_SAMPLE_BYTES ? (long) COPIED_PAGE_COUNT * contentBytes : 0;
    } else if (searchEffort == null && contentBytes >= MIN_SEARCH_SAMPLE_BYTES) {
      sampleEfforts(compressor, supported, size);
    }
    return size;
  }

  private void sampleEfforts(
      PageCompressor compressor, @Nullable FixedWidthValues values, int compressedPageBytes) {
    samplePageBytes = compressor.getContentBytes();
    remainingSearchBytes = (long) SEARCH_REUSE_FACTOR * samplePageBytes;
    double maxBytes = MAX_FIXED_WIDTH_GROWTH * compressedPageBytes;
    if (values != null && compressor.measureValues(values) <= maxBytes) {
      // The margin admits the variation among pages.
      maxFixedWidthRatio = MAX_FIXED_WIDTH_GROWTH * maxBytes / samplePageBytes;
    } else {
      maxFixedWidthRatio = 0;
      searchEffort =
          compressor.favorsCompression() && fullEffort == Effort.LARGE_TABLE
              ? selectThoroughEffort(compressor, compressedPageBytes)
              : selectEffort(compressor, compressedPageBytes);
    }
  }

  /** Returns the least effort that gives the current page nearly the size of the full effort. */
  private Effort selectEffort(PageCompressor compressor, int compressedPageBytes) {
    int fullEffortBytes = measureFullEffort(compressor, SHORT_SAMPLE_BYTES, compressedPageBytes);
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
                    * measureFullEffort(compressor, LONG_SAMPLE_BYTES, compressedPageBytes)
        ? Effort.MEDIUM_TABLE
        : fullEffort;
  }

  /**
   * Like {@link #selectEffort} for strings whose size matters more. A short sample of clustered
   * rows can have a single prefix, for which any search suffices.
   */
  private Effort selectThoroughEffort(PageCompressor compressor, int compressedPageBytes) {
    int fullEffortBytes = measureFullEffort(compressor, LONG_SAMPLE_BYTES, compressedPageBytes);
    if (compressor.measureSample(Effort.SPARSE_SEARCH, LONG_SAMPLE_BYTES)
        <= MAX_THOROUGH_SPARSE_GROWTH * fullEffortBytes) {
      return Effort.SPARSE_SEARCH;
    }
    return compressor.measureSample(Effort.DENSE_SEARCH, LONG_SAMPLE_BYTES)
            <= MAX_DENSE_SEARCH_GROWTH * fullEffortBytes
        ? Effort.DENSE_SEARCH
        : fullEffort;
  }

  private int measureFullEffort(
      PageCompressor compressor, int sampleBytes, int compressedPageBytes) {
    return sampleBytes >= compressor.getContentBytes()
        ? compressedPageBytes
        : compressor.measureSample(fullEffort, sampleBytes);
  }
}
