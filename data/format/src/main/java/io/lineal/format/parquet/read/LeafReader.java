package io.lineal.format.parquet.read;

import io.lineal.core.column.Column;
import io.lineal.core.column.ColumnBuilder;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.Page;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Layout;
import io.lineal.format.parquet.encoding.HybridDecoder;
import io.lineal.format.parquet.encoding.MalformedDataException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/** Reads the chunks of one primitive column, row group by row group. */
final class LeafReader implements FieldReader {
  /** A read of strings continues only into a data page up to this size. */
  private static final int MAX_JOINED_PAGE_BYTES = 2 << 20;

  private final FileField field;
  private final DataType type;
  private final UnaryOperator<FlatColumn> conversion;
  private final boolean isNested;
  private final PageReader pages;
  private final Runnable memoryCheck;
  private final ValueBuffer sharedBuffer;
  private @Nullable ValueBuffer transientBuffer;
  private boolean spansPages;
  private Levels levels = new Levels();

  private @Nullable ChunkDictionary dictionary;
  private @Nullable DataPage page;
  private int pageRemaining;
  private int[] pageRepetitions = new int[0];

  /** Created for the first value of a page, because a page of nulls may have no value section. */
  private @Nullable HybridDecoder idDecoder;

  private @Nullable ValueDecoder valueDecoder;

  /** Creates a reader; {@code isNested} says that a struct or list needs the levels. */
  LeafReader(
      FileField field,
      DataType type,
      UnaryOperator<FlatColumn> conversion,
      boolean isNested,
      Decompressor decompressor,
      ValueBuffer sharedBuffer,
      Runnable memoryCheck) {
    this.sharedBuffer = sharedBuffer;
    this.memoryCheck = memoryCheck;
    this.field = field;
    this.type = type;
    this.conversion = conversion;
    this.isNested = isNested;
    this.pages = new PageReader(decompressor);
  }

  FileField getField() {
    return field;
  }

  @Override
  public DataType getType() {
    return type;
  }

  /**
   * Lets each read of a top-level string column overwrite the result of the previous one. Such a
   * read stays within {@link #getRecordLimit}. Returns false for any other column.
   */
  boolean reuseStringArrays() {
    if (type.getLayout() == Layout.BYTES && field.repetitionLevel() == 0) {
      transientBuffer = new ValueBuffer(true);
    }
    return transientBuffer != null;
  }

  boolean isTransient() {
    return transientBuffer != null;
  }

  /**
   * With {@code value}, the reads of the next chunk's transient strings continue across any number
   * of pages, and each has about {@code expectedBytes}.
   */
  void setSpansPages(boolean value, int expectedBytes) {
    spansPages = value && isTransient() && field.element().getType() == Type.BYTE_ARRAY;
    if (transientBuffer != null) {
      transientBuffer.setExpectedLength(spansPages ? expectedBytes : 0);
    }
  }

  long getRetainedBytes() {
    return pages.getRetainedBytes()
        + (transientBuffer == null ? 0 : transientBuffer.getRetainedBytes())
        + (dictionary == null ? 0 : dictionary.getRetainedBytes())
        + levels.getRetainedBytes()
        + 4L * pageRepetitions.length;
  }

  /** Ends the chunk and drops all buffers. */
  void releaseBuffers() {
    pages.releaseBuffers();
    if (transientBuffer != null) {
      transientBuffer.releaseBytes();
    }
    levels = new Levels();
    pageRepetitions = new int[0];
    dictionary = null;
    page = null;
    idDecoder = null;
    valueDecoder = null;
  }

  /** Verifies the unread rest of the current page, which cannot be read afterwards. */
  void finishPage() throws IOException {
    pages.finishPage();
  }

  void startChunk(CompressionCodec codec, List<ChunkInput> parts) {
    pages.startChunk(codec, parts);
    dictionary = null;
    pageRemaining = 0;
  }

  /**
   * Returns how many of {@code recordCount} records to read at once. Strings stop at the end of
   * their data page or of the next, which bounds their size and keeps dictionary pages apart from
   * plain ones.
   */
  int getRecordLimit(int recordCount, long byteLimit) throws IOException {
    if (type.getLayout() != Layout.BYTES || field.repetitionLevel() > 0) {
      return recordCount;
    }
    requireEntries();
    int limit =
        dictionary == null
            ? recordCount
            : Math.clamp(byteLimit / (dictionary.getAverageValueBytes() + 1), 1, recordCount);
    return limit <= pageRemaining || spansPages
        ? limit
        : pageRemaining + Math.min(limit - pageRemaining, countJoinableEntries());
  }

  /** Returns the entries of the next page if {@link StringParts} can join them to this page's. */
  private int countJoinableEntries() throws IOException {
    DataPage current = Objects.requireNonNull(page);
    if (transientBuffer == null
        || pages.isStreaming()
        || field.element().getType() != Type.BYTE_ARRAY
        || !(current.isDictionaryEncoded() || current.encoding() == Encoding.PLAIN)) {
      return 0;
    }
    PageHeader next = pages.peekHeader();
    return next != null
            && DataPage.getEntryCount(next) > 0
            && !next.isSetDictionary_page_header()
            && DataPage.getEncoding(next) == current.encoding()
            && next.getUncompressed_page_size() <= MAX_JOINED_PAGE_BYTES
        ? DataPage.getEntryCount(next)
        : 0;
  }

  void skipRecords(long recordCount) throws IOException {
    long remaining = recordCount;
    while (remaining > 0) {
      if (pageRemaining == 0 && field.repetitionLevel() == 0) {
        remaining -= skipPages(remaining);
      }
      int count = (int) Math.min(remaining, Page.TARGET_ROW_COUNT);
      if (field.repetitionLevel() == 0) {
        count = Math.min(count, pageRemaining);
      }
      if (count > 0) {
        readColumn(count);
        remaining -= count;
      }
    }
  }

  @Override
  public Column readColumn(int recordCount) throws IOException {
    levels.count = 0;
    if (transientBuffer != null) {
      transientBuffer.startRead();
      return readTransientStrings(recordCount);
    }
    List<Column> parts = new ArrayList<>(2);
    if (field.repetitionLevel() == 0) {
      while (levels.count < recordCount) {
        parts.add(readPart(recordCount));
      }
    } else {
      readRepeatedRecords(recordCount, parts);
    }
    if (parts.size() == 1) {
      return parts.getFirst();
    }
    ColumnBuilder builder = ColumnBuilder.create(type);
    builder.reserveRows(levels.count);
    for (Column part : parts) {
      builder.appendRange(part, 0, part.rowCount());
    }
    return builder.build();
  }

  /** Each part is joined at once, because reading the next can replace the buffer's array. */
  private Column readTransientStrings(int recordCount) throws IOException {
    Column strings = readPart(recordCount);
    while (levels.count < recordCount) {
      Column part = readPart(recordCount);
      Column joined = StringParts.joinParts(strings, part);
      if (joined == null) {
        ColumnBuilder builder = ColumnBuilder.create(type);
        builder.appendRange(strings, 0, strings.rowCount());
        builder.appendRange(part, 0, part.rowCount());
        while (levels.count < recordCount) {
          part = readPart(recordCount);
          builder.appendRange(part, 0, part.rowCount());
        }
        return builder.build();
      }
      strings = joined;
    }
    return strings;
  }

  /** Reads the entries of one page that belong to a read of {@code recordCount} records. */
  private Column readPart(int recordCount) throws IOException {
    requireEntries();
    return readEntries(Math.min(recordCount - levels.count, pageRemaining));
  }

  @Override
  public Levels getLevels() {
    return levels;
  }

  /**
   * A record may continue on the next page, so it ends only where another starts or the chunk ends.
   */
  private void readRepeatedRecords(int recordCount, List<Column> parts) throws IOException {
    int startedCount = 0;
    while (pageRemaining > 0 || loadPage(0) >= 0) {
      int pageEnd = Objects.requireNonNull(page).entryCount();
      int start = pageEnd - pageRemaining;
      int end = start;
      while (end < pageEnd && (pageRepetitions[end] != 0 || startedCount < recordCount)) {
        startedCount += pageRepetitions[end++] == 0 ? 1 : 0;
      }
      if (end > start) {
        levels.reserveEntries(end - start);
        System.arraycopy(pageRepetitions, start, levels.repetitions, levels.count, end - start);
        parts.add(readEntries(end - start));
      }
      if (end < pageEnd) {
        break;
      }
    }
    if (startedCount < recordCount) {
      throw createTruncationError();
    }
  }

  /** Reads entries of the current page. */
  private Column readEntries(int entryCount) throws IOException {
    Column column = decodeEntries(entryCount);
    if (pageRemaining == 0) {
      pages.finishPage();
    }
    return column;
  }

  private Column decodeEntries(int entryCount) {
    HybridDecoder definitions = Objects.requireNonNull(page).definitions();
    int maximumLevel = field.definitionLevel();
    int start = levels.count;
    boolean hasNoNull =
        definitions == null || (!isNested && definitions.trySkipRun(maximumLevel, entryCount));
    if (isNested || !hasNoNull) {
      levels.reserveEntries(entryCount);
    }
    levels.count += entryCount;
    pageRemaining -= entryCount;
    if (definitions == null || hasNoNull) {
      return readValues(entryCount, null, entryCount);
    }
    definitions.readValues(levels.definitions, start, entryCount);
    int rowCount =
        field.slotLevel() == 0 ? entryCount : levels.countEntries(start, field.slotLevel());
    int valueCount = levels.countEntries(start, maximumLevel);
    return readValues(
        valueCount,
        valueCount == rowCount ? null : levels.findLeafNulls(start, field, rowCount),
        rowCount);
  }

  private Column readValues(int valueCount, boolean @Nullable [] nulls, int rowCount) {
    if (valueCount == 0) {
      return ConstantColumn.createNulls(type, rowCount);
    }
    DataPage current = Objects.requireNonNull(page);
    if (current.isDictionaryEncoded()) {
      if (dictionary == null) {
        throw new MalformedDataException("column '" + field.getName() + "' has no dictionary page");
      }
      if (idDecoder == null) {
        idDecoder = new HybridDecoder(current.values(), current.values().readUnsignedByte());
      }
      return dictionary.readColumn(idDecoder, valueCount, nulls, rowCount);
    }
    if (valueDecoder == null) {
      valueDecoder =
          ValueDecoders.createDecoder(
              field.element(),
              current.encoding(),
              current.values(),
              // Only PLAIN values follow a read's earlier parts; others would overwrite them.
              transientBuffer == null || (spansPages && current.encoding() != Encoding.PLAIN)
                  ? sharedBuffer
                  : transientBuffer);
    }
    FlatColumn values = conversion.apply(valueDecoder.readValues(valueCount));
    return nulls == null ? values : NullExpansion.insertNulls(values, nulls, rowCount);
  }

  private void requireEntries() throws IOException {
    if (pageRemaining == 0) {
      skipPages(0);
    }
  }

  private long skipPages(long maxEntryCount) throws IOException {
    long skippedCount = loadPage(maxEntryCount);
    if (skippedCount < 0) {
      throw createTruncationError();
    }
    return skippedCount;
  }

  /**
   * Skips whole pages of up to {@code maxSkipCount} entries in all, without decompressing them, and
   * loads the next. Returns the number skipped, or -1 if the chunk ends first.
   */
  private long loadPage(long maxSkipCount) throws IOException {
    long skippedCount = 0;
    for (PageHeader header = pages.readHeader(); header != null; header = pages.readHeader()) {
      int entryCount = DataPage.getEntryCount(header);
      if (header.isSetDictionary_page_header()) {
        ValueDecoder decoder =
            ValueDecoders.createDecoder(
                field.element(), Encoding.PLAIN, pages.readPage(header), sharedBuffer);
        dictionary =
            new ChunkDictionary(
                conversion.apply(
                    decoder.readValues(header.getDictionary_page_header().getNum_values())));
      } else if (entryCount <= maxSkipCount - skippedCount) {
        pages.skipPage(header);
        skippedCount += entryCount;
      } else {
        startPage(DataPage.parse(header, pages.readPage(header), field));
        memoryCheck.run();
        return skippedCount;
      }
    }
    return -1;
  }

  private void startPage(DataPage next) {
    page = next;
    pageRemaining = next.entryCount();
    idDecoder = null;
    valueDecoder = null;
    if (next.repetitions() != null) {
      if (pageRepetitions.length < pageRemaining) {
        pageRepetitions = new int[pageRemaining];
      }
      next.repetitions().readValues(pageRepetitions, 0, pageRemaining);
    }
  }

  private MalformedDataException createTruncationError() {
    return new MalformedDataException(
        "column '" + field.getName() + "' has fewer rows than its row group");
  }
}
