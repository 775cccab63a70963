package io.lineal.format.parquet.read;

import io.lineal.format.scan.PinnedFile;
import java.io.IOException;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;

/** Finds where large pages start. DuckDB fills a page with up to 100 MB, others with 1 MB. */
final class PageBoundaries {
  /** Smaller pages are cheap to skip, and too many for one request per header. */
  private static final int MIN_LARGE_PAGE_BYTES = 16 << 20;

  private static final int HEADER_WINDOW_BYTES = 1 << 10;

  private PageBoundaries() {}

  /**
   * Returns the first row of each page of the row group's largest column, and the row count. The
   * result is empty if that column has many small pages.
   */
  static NavigableSet<Long> findRows(PinnedFile file, RowGroup rowGroup) throws IOException {
    NavigableSet<Long> rows = new TreeSet<>();
    // A header counts values, so it gives rows only for a column with one value per row.
    ColumnChunk largest =
        rowGroup.getColumns().stream()
            .filter(chunk -> chunk.getMeta_data().getNum_values() == rowGroup.getNum_rows())
            .max(
                Comparator.comparingLong(
                    chunk -> chunk.getMeta_data().getTotal_uncompressed_size()))
            .orElse(null);
    if (largest == null || hasSmallPages(largest)) {
      return rows;
    }
    rows.add(0L);
    rows.add(rowGroup.getNum_rows());
    ColumnMetaData chunk = largest.getMeta_data();
    if (chunk.getTotal_uncompressed_size() <= MIN_LARGE_PAGE_BYTES) {
      return rows;
    }
    ChunkInput input = ChunkFetcher.openChunk(file, chunk, HEADER_WINDOW_BYTES);
    for (long row = 0; ; ) {
      PageHeader header = Util.readPageHeader(input);
      row += DataPage.getEntryCount(header);
      if (row >= rowGroup.getNum_rows()) {
        return rows;
      }
      if (!header.isSetDictionary_page_header()
          && header.getUncompressed_page_size() < MIN_LARGE_PAGE_BYTES) {
        return new TreeSet<>();
      }
      rows.add(row);
      input.skipBytes(header.getCompressed_page_size());
    }
  }

  /** Returns whether the footer alone shows small pages, which saves a request. */
  private static boolean hasSmallPages(ColumnChunk chunk) {
    ColumnMetaData metadata = chunk.getMeta_data();
    long pageCount =
        !metadata.isSetEncoding_stats()
            ? 0
            : metadata.getEncoding_stats().stream()
                .filter(statistics -> statistics.getPage_type() != PageType.DICTIONARY_PAGE)
                .mapToLong(statistics -> statistics.getCount())
                .sum();
    return chunk.isSetOffset_index_offset()
        || (pageCount > 1
            && metadata.getTotal_uncompressed_size() / pageCount < MIN_LARGE_PAGE_BYTES);
  }
}
