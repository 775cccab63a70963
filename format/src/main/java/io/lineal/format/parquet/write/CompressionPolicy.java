package io.lineal.format.parquet.write;

import io.lineal.format.parquet.write.PageCompressor.Effort;
import org.jspecify.annotations.Nullable;

/**
 * Compresses one column's data pages of one encoding with the least effort that earlier pages
 * justify. It spans the files of a writer, because sampling would dominate a small file.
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
  private static final int SEARCH_REUSE_FACTOR = 128;

  private static final int SHORT_SAMPLE_BYTES = 128 << 10;

  /** A shorter sample would not show the distant repetitions that the large table finds. */
  private static final int LONG_SAMPLE_BYTES = 512 << 10;

  private static final double MAX_SPARSE_SEARCH_GROWTH = 1.05;
  private static final double MAX_SMALL_TABLE_GROWTH = 1.02;
  private static final double MAX_MEDIUM_TABLE_GROWTH = 1.07;

  private final PageCompressor compressor;
  private final Effort fullEffort;
  private long remainingCopiedBytes;
  private long remainingSearchBytes;
  private int samplePageBytes;

  /** Null until a page has been a sample. */
  private @Nullable Effort searchEffort;

  CompressionPolicy(PageCompressor compressor, boolean hasStrings) {
    fullEffort = hasStrings ? Effort.LARGE_TABLE : Effort.DEFAULT;
    this.compressor = compressor;
  }

  /** Compresses the compressor's content, and returns the size of the result. */
  int compressPage() {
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
    }
    int size = compressor.compressPage(searchEffort == null ? fullEffort : searchEffort);
    if (size > INCOMPRESSIBLE_RATIO * contentBytes) {
      remainingCopiedBytes =
          contentBytes > MIN_SAMPLE_BYTES ? (long) COPIED_PAGE_COUNT * contentBytes : 0;
    } else if (searchEffort == null && contentBytes >= MIN_SEARCH_SAMPLE_BYTES) {
      searchEffort = selectEffort(fullEffort, size);
      remainingSearchBytes = (long) SEARCH_REUSE_FACTOR * contentBytes;
      samplePageBytes = contentBytes;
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
