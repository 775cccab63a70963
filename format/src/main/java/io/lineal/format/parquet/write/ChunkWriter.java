package io.lineal.format.parquet.write;

import io.lineal.core.codec.ByteWriter;
import io.lineal.core.column.Column;
import io.lineal.format.parquet.write.PageCompressor.StoredPage;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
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

  private static final int PAGE_ENTRY_COUNT = 16_384;

  /** After a page that compresses to more than this share, the next pages are only copied. */
  private static final double INCOMPRESSIBLE_RATIO = 0.97;

  private static final int COPIED_PAGE_COUNT = 15;

  private final LeafColumn column;
  private final PageCompressor compressor;
  private final ValueEncoder encoder;
  private final LevelBuffer repetitions;
  private final LevelBuffer definitions;
  private final List<DataPage> pages = new ArrayList<>();
  private final Map<Encoding, Integer> pageCounts = new EnumMap<>(Encoding.class);
  private long rowCount;
  private long pageFirstRow;
  private long entryCount;
  private long valueCount;
  private long compressedBytes;
  private long uncompressedBytes;
  private int remainingCopiedPages;

  ChunkWriter(LeafColumn column, PageCompressor compressor) {
    this.column = column;
    this.compressor = compressor;
    encoder =
        switch (column.type().getLayout()) {
          case BYTES -> new BytesEncoder(column.type());
          case INT128 -> new Int128Encoder(column);
          default -> new LongEncoder(column);
        };
    repetitions = new LevelBuffer(column.repetitionLevel());
    definitions = new LevelBuffer(column.definitionLevel());
  }

  LevelBuffer getRepetitions() {
    return repetitions;
  }

  LevelBuffer getDefinitions() {
    return definitions;
  }

  long getCompressedBytes() {
    return compressedBytes;
  }

  long getRetainedBytes() {
    return compressedBytes
        + encoder.getRetainedBytes()
        + repetitions.getRetainedBytes()
        + definitions.getRetainedBytes();
  }

  /** Adds the non-null values of rows whose levels the caller has just added. */
  void addValues(Column values, int addedRowCount) {
    if (values.rowCount() > 0) {
      encoder.addValues(values);
    }
    valueCount += values.rowCount();
    rowCount += addedRowCount;
    if (definitions.getCount() >= PAGE_ENTRY_COUNT || encoder.isPageFull()) {
      writeDataPage();
    }
  }

  WrittenChunk finishChunk(FileContent file) {
    if (definitions.getCount() > 0) {
      writeDataPage();
    }
    ColumnMetaData metadata =
        new ColumnMetaData()
            .setType(column.element().getType())
            .setPath_in_schema(column.path())
            .setCodec(CompressionCodec.ZSTD)
            .setNum_values(entryCount);
    Set<Encoding> encodings = EnumSet.of(Encoding.RLE);
    if (pageCounts.containsKey(Encoding.RLE_DICTIONARY)) {
      metadata.setDictionary_page_offset(file.appendBytes(writeDictionaryPage().bytes()));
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
      byte[] bytes = dataPage.page().bytes();
      locations.add(new PageLocation(file.appendBytes(bytes), bytes.length, dataPage.firstRow()));
    }
    ValueBounds bounds = encoder.getBounds();
    metadata
        .setTotal_compressed_size(compressedBytes)
        .setTotal_uncompressed_size(uncompressedBytes)
        .setStatistics(bounds.createStatistics(column.element(), entryCount - valueCount));
    return new WrittenChunk(
        new ColumnChunk(0).setMeta_data(metadata), new OffsetIndex(locations), bounds);
  }

  private void writeDataPage() {
    int pageEntryCount = definitions.getCount();
    ByteWriter content = compressor.startPage();
    repetitions.writePage(content);
    definitions.writePage(content);
    Encoding encoding = encoder.writePage(content);

    boolean isNewEncoding = pageCounts.merge(encoding, 1, Integer::sum) == 1;
    boolean isCompressed = isNewEncoding || remainingCopiedPages-- <= 0;
    StoredPage page =
        countBytes(
            compressor.finishPage(PageType.DATA_PAGE, encoding, pageEntryCount, isCompressed));
    if (isCompressed) {
      // A tiny page, such as a run of nulls, says nothing about the following ones.
      boolean isIncompressible =
          page.getCompressionRatio() > INCOMPRESSIBLE_RATIO && page.uncompressedBytes() > 1024;
      remainingCopiedPages = isIncompressible ? COPIED_PAGE_COUNT : 0;
    }
    pages.add(new DataPage(page, pageFirstRow));
    pageFirstRow = rowCount;
    entryCount += pageEntryCount;
  }

  private StoredPage writeDictionaryPage() {
    int size = encoder.writeDictionary(compressor.startPage());
    return countBytes(compressor.finishPage(PageType.DICTIONARY_PAGE, Encoding.PLAIN, size, true));
  }

  private StoredPage countBytes(StoredPage page) {
    compressedBytes += page.bytes().length;
    uncompressedBytes += page.headerBytes() + page.uncompressedBytes();
    return page;
  }
}
