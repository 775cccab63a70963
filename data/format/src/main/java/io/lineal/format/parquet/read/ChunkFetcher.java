package io.lineal.format.parquet.read;

import io.lineal.core.BufferPool;
import io.lineal.format.parquet.encoding.MalformedDataException;
import io.lineal.format.parquet.encoding.MetadataChecksums;
import io.lineal.format.scan.FileRange;
import io.lineal.format.scan.PinnedFile;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.PageLocation;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;

/** Reads the column chunks of row groups with few requests and bounded memory. */
final class ChunkFetcher implements AutoCloseable {
  private static final int MIN_WINDOW_BYTES = 64 << 10;

  /** Larger reads save no time, and only take more memory. */
  private static final int MAX_WINDOW_BYTES = 1 << 20;

  /** Smaller chunks are read whole, because their offset index costs a request too. */
  private static final int MIN_INDEXED_BYTES = 1 << 20;

  /** The bytes to read of one chunk, whose first data page starts at {@code firstRow}. */
  private record Selection(List<FileRange> ranges, long firstRow) {}

  private record Rows(RowGroup rowGroup, long startRow, long endRow, List<LeafReader> leaves) {
    boolean isPartial() {
      return startRow > 0 || endRow < rowGroup.getNum_rows();
    }
  }

  private record PartialGroup(Rows rows, List<Selection> selections) {}

  private final PinnedFile file;
  private final boolean usesOffsetIndexes;
  private final int maxOpenBytes;

  /** The announced row groups at the two ends of the batch, whose selections took a request. */
  private final List<PartialGroup> partialGroups = new ArrayList<>();

  private byte[] buffer = new byte[0];
  private int windowBytes;

  /**
   * The compressed bytes take at most a quarter of the scan's {@code limitBytes}, or one window.
   */
  ChunkFetcher(PinnedFile file, boolean usesOffsetIndexes, long limitBytes) {
    maxOpenBytes = Math.clamp(limitBytes / 4, MAX_WINDOW_BYTES, PinnedFile.MAX_OPEN_BYTES);
    this.usesOffsetIndexes = usesOffsetIndexes;
    this.file = file;
  }

  /**
   * Positions the leaves at {@code startRow} of the row group; they can then read up to {@code
   * endRow}.
   */
  void startRowGroup(RowGroup rowGroup, long startRow, long endRow, List<LeafReader> leaves)
      throws IOException {
    List<ColumnChunk> chunks = selectChunks(rowGroup, leaves);
    file.discardRange(new FileRange(0, getExtent(chunks).start()));
    Rows rows = new Rows(rowGroup, startRow, endRow, leaves);
    List<Selection> selections = selectRanges(rows);
    announceSelections(rows, selections);
    Function<FileRange, ChunkInput> inputs = fetchRanges(listRanges(selections));
    for (int i = 0; i < leaves.size(); i++) {
      Selection selection = selections.get(i);
      leaves
          .get(i)
          .startChunk(
              chunks.get(i).getMeta_data().getCodec(),
              selection.ranges().stream().map(inputs).toList());
      leaves.get(i).skipRecords(startRow - selection.firstRow());
    }
  }

  /** Starts the read-ahead for a later {@link #startRowGroup} with the same arguments. */
  void announceRows(RowGroup rowGroup, long startRow, long endRow, List<LeafReader> leaves)
      throws IOException {
    Rows rows = new Rows(rowGroup, startRow, endRow, leaves);
    List<Selection> selections = selectRanges(rows);
    if (rows.isPartial()) {
      partialGroups.add(new PartialGroup(rows, selections));
    }
    announceSelections(rows, selections);
  }

  /** Ends the read-ahead of a row group. */
  void discardRowGroup(RowGroup rowGroup, List<LeafReader> leaves) {
    file.discardRange(getExtent(selectChunks(rowGroup, leaves)));
  }

  long getRetainedBytes() {
    return (long) buffer.length + windowBytes;
  }

  /** Invalidates the inputs of the current row group. */
  @Override
  public void close() {
    BufferPool.releaseBytes(buffer);
    buffer = new byte[0];
  }

  private void announceSelections(Rows rows, List<Selection> selections) {
    List<FileRange> ranges = listRanges(selections);
    // A chunk without an index is selected whole, but a window stops at the last row.
    boolean stopsEarly =
        needsWindows(ranges)
            && selectChunks(rows.rowGroup(), rows.leaves()).stream().noneMatch(this::isIndexed);
    file.announceRanges(
        ranges, stopsEarly ? (double) rows.endRow() / rows.rowGroup().getNum_rows() : 1);
  }

  private List<Selection> selectRanges(Rows rows) throws IOException {
    for (PartialGroup group : partialGroups) {
      if (rows.isPartial() && group.rows().equals(rows)) {
        return group.selections();
      }
    }
    List<ColumnChunk> chunks = selectChunks(rows.rowGroup(), rows.leaves());
    List<FileRange> indexRanges =
        chunks.stream()
            .filter(chunk -> rows.isPartial() && isIndexed(chunk))
            .map(ChunkFetcher::getIndexRange)
            .toList();
    file.announceRanges(indexRanges, 1);
    Function<FileRange, ChunkInput> indexes = fetchRanges(indexRanges);
    List<Selection> selections = new ArrayList<>();
    for (ColumnChunk chunk : chunks) {
      FileRange range = getChunkRange(chunk.getMeta_data());
      selections.add(
          rows.isPartial() && isIndexed(chunk)
              ? selectPages(
                  range,
                  readPageLocations(indexes.apply(getIndexRange(chunk))),
                  rows.rowGroup().getNum_rows(),
                  rows.startRow(),
                  rows.endRow())
              : new Selection(List.of(range), 0));
    }
    return selections;
  }

  private static List<PageLocation> readPageLocations(ChunkInput input) throws IOException {
    byte[] bytes = input.readNBytes(Math.toIntExact(input.getRemaining()));
    MetadataChecksums.verifyStructure("an offset index", ByteBuffer.wrap(bytes));
    int offset = MetadataChecksums.PREFIX_BYTES;
    return Util.readOffsetIndex(new ByteArrayInputStream(bytes, offset, bytes.length - offset))
        .getPage_locations();
  }

  private static List<FileRange> listRanges(List<Selection> selections) {
    return selections.stream().flatMap(selection -> selection.ranges().stream()).toList();
  }

  /** Returns the range from the first byte of the chunks to their last. */
  private static FileRange getExtent(List<ColumnChunk> chunks) {
    List<FileRange> ranges =
        FileRange.mergeRanges(
            chunks.stream().map(chunk -> getChunkRange(chunk.getMeta_data())).toList());
    return ranges.isEmpty()
        ? new FileRange(0, 0)
        : new FileRange(ranges.getFirst().start(), ranges.getLast().end());
  }

  private static List<ColumnChunk> selectChunks(RowGroup rowGroup, List<LeafReader> leaves) {
    return leaves.stream()
        .map(leaf -> rowGroup.getColumns().get(leaf.getField().leafIndex()))
        .toList();
  }

  static ChunkInput openChunk(PinnedFile file, ColumnMetaData chunk, int windowBytes) {
    FileRange range = getChunkRange(chunk);
    checkRange(file, range);
    return new ChunkInput(file, range.start(), range.end(), windowBytes);
  }

  private static void checkRange(PinnedFile file, FileRange range) {
    if (range.start() < 0 || range.end() < range.start() || range.end() > file.getSize()) {
      throw new MalformedDataException(
          "the bytes from %d to %d are outside the file of %d bytes"
              .formatted(range.start(), range.end(), file.getSize()));
    }
  }

  private boolean isIndexed(ColumnChunk chunk) {
    return usesOffsetIndexes
        && chunk.getOffset_index_length() > 0
        && chunk.getMeta_data().getTotal_compressed_size() >= MIN_INDEXED_BYTES;
  }

  /** Includes the bytes that may hold the checksum of the index. */
  private static FileRange getIndexRange(ColumnChunk chunk) {
    return new FileRange(
        chunk.getOffset_index_offset() - MetadataChecksums.PREFIX_BYTES,
        chunk.getOffset_index_offset() + chunk.getOffset_index_length());
  }

  private static FileRange getChunkRange(ColumnMetaData chunk) {
    // Some writers store a dictionary offset of zero for a chunk without a dictionary.
    long dictionaryOffset = chunk.getDictionary_page_offset();
    long start =
        dictionaryOffset > 0
            ? Math.min(dictionaryOffset, chunk.getData_page_offset())
            : chunk.getData_page_offset();
    return new FileRange(start, start + chunk.getTotal_compressed_size());
  }

  /** Selects the dictionary page and the data pages that overlap the rows. */
  private static Selection selectPages(
      FileRange chunk, List<PageLocation> pages, long rowCount, long startRow, long endRow) {
    if (!isConsistent(chunk, pages, rowCount)) {
      return new Selection(List.of(chunk), 0);
    }
    int first = 0;
    while (first + 1 < pages.size() && pages.get(first + 1).getFirst_row_index() <= startRow) {
      first++;
    }
    int end = first + 1;
    while (end < pages.size() && pages.get(end).getFirst_row_index() < endRow) {
      end++;
    }
    FileRange dictionary = new FileRange(chunk.start(), pages.getFirst().getOffset());
    FileRange data =
        new FileRange(
            pages.get(first).getOffset(),
            end < pages.size() ? pages.get(end).getOffset() : chunk.end());
    return new Selection(
        dictionary.getLength() == 0 ? List.of(data) : List.of(dictionary, data),
        pages.get(first).getFirst_row_index());
  }

  /** Returns whether an offset index starts at row 0 and ascends within its chunk. */
  private static boolean isConsistent(FileRange chunk, List<PageLocation> pages, long rowCount) {
    long previousOffset = chunk.start() - 1;
    long previousRow = -1;
    for (PageLocation page : pages) {
      if (page.getOffset() <= previousOffset || page.getFirst_row_index() <= previousRow) {
        return false;
      }
      previousOffset = page.getOffset();
      previousRow = page.getFirst_row_index();
    }
    return !pages.isEmpty()
        && pages.getFirst().getFirst_row_index() == 0
        && previousOffset < chunk.end()
        && previousRow < rowCount;
  }

  /** Returns whether the ranges are read through one window each, instead of at once. */
  private boolean needsWindows(List<FileRange> ranges) {
    return FileRange.sumLengths(ranges) > maxOpenBytes;
  }

  /** Returns a factory of inputs for {@code ranges}, which are valid until the next call. */
  private Function<FileRange, ChunkInput> fetchRanges(List<FileRange> ranges) {
    ranges.forEach(range -> checkRange(file, range));
    long totalBytes = FileRange.sumLengths(ranges);
    windowBytes = 0;
    if (needsWindows(ranges)) {
      windowBytes = (int) Math.min(maxOpenBytes, (long) ranges.size() * MAX_WINDOW_BYTES);
      double share = (double) maxOpenBytes / totalBytes;
      int minWindowBytes = Math.clamp(maxOpenBytes / ranges.size(), 1, MIN_WINDOW_BYTES);
      return range ->
          new ChunkInput(
              file,
              range.start(),
              range.end(),
              Math.clamp((long) (range.getLength() * share), minWindowBytes, MAX_WINDOW_BYTES));
    }
    if (buffer.length < totalBytes) {
      buffer = BufferPool.growBytes(buffer, 0, (int) (totalBytes + totalBytes / 8));
    }
    NavigableMap<Long, ByteBuffer> contents = new TreeMap<>();
    int offset = 0;
    for (FileRange merged : FileRange.mergeRanges(ranges)) {
      ByteBuffer content = ByteBuffer.wrap(buffer).slice(offset, (int) merged.getLength());
      file.readRange(merged.start(), content);
      contents.put(merged.start(), content);
      offset += content.capacity();
    }
    return range -> {
      Map.Entry<Long, ByteBuffer> entry = contents.floorEntry(range.start());
      return new ChunkInput(
          file,
          entry.getValue().slice((int) (range.start() - entry.getKey()), (int) range.getLength()));
    };
  }
}
