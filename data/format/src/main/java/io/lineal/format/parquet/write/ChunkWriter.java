package io.lineal.format.parquet.write;

import io.lineal.core.codec.ByteWriter;
import io.lineal.core.column.Column;
import io.lineal.core.column.DictionaryColumn;
import io.lineal.core.column.FlatColumn;
import io.lineal.format.parquet.write.PageCompressor.FixedWidthValues;
import io.lineal.format.parquet.write.PageCompressor.StoredPage;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.OffsetIndex;
import org.apache.parquet.format.PageEncodingStats;
import org.apache.parquet.format.PageLocation;
import org.apache.parquet.format.PageType;

/** Writes one column chunk as version 1 pages, each of which holds whole rows. */
final class ChunkWriter {
  /** A chunk that is in the file. */
  record WrittenChunk(ColumnChunk metadata, OffsetIndex offsetIndex, ValueBounds bounds) {}

  private record DataPage(StoredPage page, long firstRow) {}

  /** Estimates of the objects that describe a chunk and a page, which can exceed their bytes. */
  private static final int CHUNK_METADATA_BYTES = 1024;

  private static final int PAGE_METADATA_BYTES = 200;

  /** Rows in their original order repeat at any distance, so a longer page compresses better. */
  private static final int MAX_ORDERED_PART_PAGES = 8;

  private final LeafColumn column;
  private final PageCompressor compressor;
  private final PageArena arena;
  private final ColumnHistory history;
  private final int maxPageEntryCount;
  private final int maxPageBytes;
  private final ValueEncoder encoder;
  private final ValidityBuffer validity = new ValidityBuffer();
  private final LevelBuffer repetitions;
  private final LevelBuffer definitions;
  private final List<DataPage> pages = new ArrayList<>();
  private final Map<Encoding, Integer> pageCounts = new EnumMap<>(Encoding.class);
  private long rowCount;
  private long pageFirstRow;
  private int pageEntryCount;
  private int pageValueCount;
  private long entryCount;
  private long valueCount;
  private long compressedBytes;
  private long uncompressedBytes;

  ChunkWriter(
      LeafColumn column,
      PageCompressor compressor,
      PageArena arena,
      ChunkLimits limits,
      boolean usesDeltaEncodings,
      int boundLength) {
    this.arena = arena;
    maxPageEntryCount = limits.pageEntryCount();
    maxPageBytes = limits.pageBytes();
    this.column = column;
    this.compressor = compressor;
    history = compressor.getHistory(column);
    encoder =
        switch (column.type().getLayout()) {
          case BYTES ->
              new BytesEncoder(
                  new BytesBounds(column.type(), boundLength), limits, history, usesDeltaEncodings);
          case INT128 -> new Int128Encoder(column);
          default -> new LongEncoder(column, limits, history, usesDeltaEncodings);
        };
    repetitions = new LevelBuffer(column.repetitionLevel());
    definitions = new LevelBuffer(column.definitionLevel());
  }

  long getCompressedBytes() {
    return compressedBytes;
  }

  long getMetadataBytes() {
    return CHUNK_METADATA_BYTES + (long) PAGE_METADATA_BYTES * pages.size();
  }

  long getRetainedBytes() {
    return compressedBytes
        + getMetadataBytes()
        + encoder.getRetainedBytes()
        + validity.getRetainedBytes()
        + repetitions.getRetainedBytes()
        + definitions.getRetainedBytes();
  }

  /** Adds the rows of a top-level primitive column, and returns their null count. */
  int addColumn(Column rows) {
    int rowCount = rows.rowCount();
    int partRowCount = Math.ceilDiv(rowCount, countParts(rows));
    int[] valueRows = compressor.getRowBuffer(partRowCount);
    int nullCount = 0;
    for (int start = 0; start < rowCount; start += partRowCount) {
      int count = Math.min(partRowCount, rowCount - start);
      Column values = validity.addRows(rows, start, count, valueRows);
      addValues(values, count, count);
      nullCount += count - values.rowCount();
    }
    return nullCount;
  }

  /** A data page ends only between parts. A flat column is not divided, which would copy it. */
  private int countParts(Column rows) {
    if (rows instanceof FlatColumn || rows.rowCount() == 0) {
      return 1;
    }
    // Clustered rows have their repetitions nearby, so their pages can be small enough for the
    // cache.
    boolean isPermuted = rows instanceof DictionaryColumn view && !BytesPage.hasAscendingIds(view);
    double partBytes = (isPermuted ? 1.0 : MAX_ORDERED_PART_PAGES) * maxPageBytes;
    return Math.max(
        Math.ceilDiv(rows.rowCount(), maxPageEntryCount),
        (int) Math.ceil(rows.rowCount() * ColumnSizes.estimateRowBytes(rows) / partBytes));
  }

  /** Adds the levels and non-null values of {@code addedRowCount} rows of a nested column. */
  void addEntries(
      int[] repetitionLevels, int[] definitionLevels, Column values, int addedRowCount) {
    repetitions.addLevels(repetitionLevels);
    definitions.addLevels(definitionLevels);
    addValues(values, definitionLevels.length, addedRowCount);
  }

  WrittenChunk finishChunk(FileContent file) {
    if (pageEntryCount > 0) {
      writeDataPage();
    }
    encoder.releaseBuffers();
    ColumnMetaData metadata =
        new ColumnMetaData()
            .setType(column.element().getType())
            .setPath_in_schema(column.path())
            .setCodec(compressor.getCodec())
            .setNum_values(entryCount);
    Set<Encoding> encodings = EnumSet.of(Encoding.RLE);
    if (pageCounts.containsKey(Encoding.RLE_DICTIONARY)) {
      metadata.setDictionary_page_offset(file.appendParts(writeDictionaryPage().parts()));
      metadata.addToEncoding_stats(
          new PageEncodingStats(PageType.DICTIONARY_PAGE, Encoding.PLAIN, 1));
      encodings.add(Encoding.PLAIN);
    }
    encodings.addAll(pageCounts.keySet());
    pageCounts.forEach(
        (encoding, count) ->
            metadata.addToEncoding_stats(
                new PageEncodingStats(PageType.DATA_PAGE, encoding, count)));
    metadata.setEncodings(List.copyOf(encodings)).setData_page_offset(file.getSize());
    List<PageLocation> locations = new ArrayList<>();
    for (DataPage dataPage : pages) {
      StoredPage page = dataPage.page();
      locations.add(
          new PageLocation(
              file.appendParts(page.parts()), page.storedBytes(), dataPage.firstRow()));
    }
    ValueBounds bounds = encoder.getBounds();
    metadata
        .setTotal_compressed_size(compressedBytes)
        .setTotal_uncompressed_size(uncompressedBytes)
        .setStatistics(bounds.createStatistics(column.element(), entryCount - valueCount));
    return new WrittenChunk(
        new ColumnChunk(0).setMeta_data(metadata), new OffsetIndex(locations), bounds);
  }

  private void addValues(Column values, int addedEntryCount, int addedRowCount) {
    if (values.rowCount() > 0) {
      encoder.addValues(values);
    }
    valueCount += values.rowCount();
    pageValueCount += values.rowCount();
    pageEntryCount += addedEntryCount;
    rowCount += addedRowCount;
    if (pageEntryCount >= maxPageEntryCount || encoder.isPageFull()) {
      writeDataPage();
    }
  }

  private void writeDataPage() {
    ByteWriter content = compressor.startPage();
    if (column.path().size() == 1) {
      validity.writePage(content);
    } else {
      repetitions.writePage(content);
      definitions.writePage(content);
    }
    int valuesStart = content.getSize();
    Encoding encoding = encoder.writePage(content);
    int valuesBytes = content.getSize() - valuesStart;

    pageCounts.merge(encoding, 1, Integer::sum);
    history
        .getPolicy(encoding)
        .compressPage(
            compressor,
            encoding == Encoding.PLAIN && pageValueCount > 0 && valuesBytes % pageValueCount == 0
                ? new FixedWidthValues(valuesStart, valuesBytes / pageValueCount)
                : null);
    StoredPage page = storePage(PageType.DATA_PAGE, encoding, pageEntryCount);
    pages.add(new DataPage(page, pageFirstRow));
    pageFirstRow = rowCount;
    entryCount += pageEntryCount;
    pageEntryCount = 0;
    pageValueCount = 0;
  }

  private StoredPage writeDictionaryPage() {
    int size = encoder.writeDictionary(compressor.startPage());
    compressor.compressPage(PageCompressor.Effort.DEFAULT);
    return storePage(PageType.DICTIONARY_PAGE, Encoding.PLAIN, size);
  }

  private StoredPage storePage(PageType type, Encoding encoding, int count) {
    StoredPage page = compressor.storePage(type, encoding, count, arena);
    compressedBytes += page.storedBytes();
    uncompressedBytes += page.uncompressedBytes();
    return page;
  }
}
