package io.lineal.shuffle.format.encoding;

import io.lineal.core.Heap;
import io.lineal.core.codec.ByteReader;
import io.lineal.core.codec.ByteWriter;
import io.lineal.core.codec.PackedLongReader;
import io.lineal.core.codec.Prefetcher;
import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.DictionaryColumn;
import io.lineal.shuffle.format.memory.ByteRange;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the output of {@link StringEncoder}. The dictionaries of all runs are merged, so if every
 * run has one, all output pages are dictionary columns that share one dictionary.
 */
final class StringDecoder implements ColumnDecoder {
  /** Adjacent output rows whose runs have equal headers. */
  private record Span(StringHeader header, PatternFormatter.Range rows) {}

  private final StringDictionary dictionary = new StringDictionary();
  private final StringHeader[] headers;
  private final boolean hasOnlyDictionaries;

  /** The cursors of each run: in the ids or lengths, and in the bytes after them. */
  private final PackedLongReader[] numberReaders;

  private final ByteReader[] byteReaders;

  /** Indexed by run, then by the field of its pattern. */
  private final PackedLongReader[][] fieldReaders;

  /** Whether every row of each run's page matches its pattern. */
  private final boolean[] hasOnlyMatches;

  private final ByteWriter[] decompressedPages;

  private long[] numbers = new long[0];
  private final long[][] fields;
  private final int paddingBytes;
  private @Nullable PatternFormatter formatter;

  StringDecoder(List<ByteRange> headerChunks) {
    Map<ByteBuffer, StringHeader> distinctHeaders = new HashMap<>();
    headers = new StringHeader[headerChunks.size()];
    for (int run = 0; run < headers.length; run++) {
      ByteRange chunk = headerChunks.get(run);
      headers[run] =
          distinctHeaders.computeIfAbsent(
              ByteBuffer.wrap(chunk.bytes(), chunk.offset(), chunk.length()),
              _ -> StringHeader.readHeader(chunk, dictionary));
    }
    hasOnlyDictionaries =
        distinctHeaders.values().stream().allMatch(header -> header.mergedIds() != null);
    numberReaders = new PackedLongReader[headers.length];
    Arrays.setAll(numberReaders, _ -> new PackedLongReader());
    fieldReaders = new PackedLongReader[headers.length][];
    int maxFieldCount = 0;
    for (int run = 0; run < headers.length; run++) {
      fieldReaders[run] = new PackedLongReader[headers[run].getFieldCount()];
      Arrays.setAll(fieldReaders[run], _ -> new PackedLongReader());
      maxFieldCount = Math.max(maxFieldCount, fieldReaders[run].length);
    }
    fields = new long[maxFieldCount][0];
    paddingBytes =
        distinctHeaders.values().stream().mapToInt(StringHeader::getPaddingBytes).max().orElse(0);
    hasOnlyMatches = new boolean[headers.length];
    byteReaders = new ByteReader[headers.length];
    decompressedPages = new ByteWriter[headers.length];
    Arrays.setAll(decompressedPages, _ -> new ByteWriter());
  }

  @Override
  public long openPage(int run, ByteReader chunk, int rowCount) {
    ByteReader input = chunk;
    if (headers[run].usesZstd()) {
      input = ChunkCompressor.decompressChunk(chunk, decompressedPages[run]);
    }
    int matchCount = headers[run].pattern() == null ? 0 : input.readVarInt();
    hasOnlyMatches[run] = matchCount == rowCount;
    for (PackedLongReader reader : fieldReaders[run]) {
      reader.openValues(input, matchCount);
    }
    numberReaders[run].openValues(input, rowCount);
    byteReaders[run] = input;
    return decompressedPages[run].getSize();
  }

  @Override
  public void closePage(int run) {
    numberReaders[run] = new PackedLongReader();
    Arrays.setAll(fieldReaders[run], _ -> new PackedLongReader());
    byteReaders[run] = new ByteReader(new byte[0], 0);
    decompressedPages[run] = new ByteWriter();
  }

  @Override
  public void skipRows(int run, int rowCount) {
    if (headers[run].mergedIds() != null) {
      numberReaders[run].skipValues(rowCount);
    } else {
      reserveNumbers(rowCount);
      numberReaders[run].readLongs(numbers, 0, rowCount);
      byteReaders[run].skipBytes(sumLengths(0, rowCount));
      int matchCount = countMatches(run, 0, rowCount);
      for (PackedLongReader reader : fieldReaders[run]) {
        reader.skipValues(matchCount);
      }
    }
  }

  @Override
  public void prefetchRows(RowSelection selection, Prefetcher prefetcher) {
    selection.prefetchValues(numberReaders, prefetcher);
    for (int i = 0; i < selection.getSize(); i++) {
      for (PackedLongReader reader : fieldReaders[selection.getRun(i)]) {
        reader.prefetchValues(selection.getRowCount(i), prefetcher);
      }
    }
  }

  @Override
  public Column readRows(RowSelection selection) {
    reserveNumbers(selection.getTotalRowCount());
    return hasOnlyDictionaries ? readIds(selection) : readStrings(selection);
  }

  private DictionaryColumn readIds(RowSelection selection) {
    int[] ids = Heap.allocateInts(selection.getTotalRowCount());
    int start = 0;
    for (int i = 0; i < selection.getSize(); i++) {
      int run = selection.getRun(i);
      int[] mergedIds = Objects.requireNonNull(headers[run].mergedIds());
      int end = start + selection.getRowCount(i);
      numberReaders[run].readLongs(numbers, 0, end - start);
      translateIds(mergedIds, ids, start, end);
      start = end;
    }
    return new DictionaryColumn(ids.length, ids, dictionary.getEntries());
  }

  private void translateIds(int[] mergedIds, int[] ids, int start, int end) {
    for (int row = start; row < end; row++) {
      ids[row] = mergedIds[(int) numbers[row - start]];
    }
  }

  private BytesColumn readStrings(RowSelection selection) {
    int rowCount = selection.getTotalRowCount();
    List<Span> spans = readNumbers(selection);
    int[] offsets = Heap.allocateInts(rowCount + 1);
    for (Span span : spans) {
      computeOffsets(span.header(), span.rows(), offsets);
    }
    byte[] bytes = Heap.allocateBytes(Math.addExact(offsets[rowCount], paddingBytes));
    for (Span span : spans) {
      StringPattern pattern = span.header().pattern();
      if (pattern != null) {
        getFormatter().writeStrings(pattern, fields, span.rows(), bytes);
      }
    }
    boolean[] nulls = null;
    for (int i = 0, start = 0; i < selection.getSize(); start += selection.getRowCount(i++)) {
      if (!hasOnlyMatches[selection.getRun(i)]) {
        int end = start + selection.getRowCount(i);
        copyStrings(selection.getRun(i), start, end, bytes, offsets);
        nulls = markNulls(start, end, nulls, rowCount);
      }
    }
    return new BytesColumn(rowCount, bytes, offsets, nulls);
  }

  private PatternFormatter getFormatter() {
    if (formatter == null) {
      formatter = new PatternFormatter();
    }
    return formatter;
  }

  private void computeOffsets(StringHeader header, PatternFormatter.Range rows, int[] offsets) {
    if (header.pattern() != null) {
      getFormatter().computeOffsets(header.pattern(), fields, numbers, rows, offsets);
      return;
    }
    int[] mergedIds = header.mergedIds();
    BytesColumn entries = dictionary.getEntries();
    for (int row = rows.start(); row < rows.end(); row++) {
      int length =
          mergedIds != null ? entries.getLength(mergedIds[(int) numbers[row]]) : getLength(row);
      offsets[row + 1] = Math.addExact(offsets[row], length);
    }
  }

  /** Writes the strings that the run stores in its dictionary or plain. */
  private void copyStrings(int run, int start, int end, byte[] target, int[] offsets) {
    int[] mergedIds = headers[run].mergedIds();
    if (mergedIds != null) {
      copyEntries(mergedIds, start, end, target, offsets);
    } else if (headers[run].pattern() == null) {
      copyPlain(byteReaders[run], start, end, target, offsets);
    } else {
      for (int row = start; row < end; row++) {
        if (numbers[row] > StringEncoding.EMPTY_CODE) {
          copyPlain(byteReaders[run], row, row + 1, target, offsets);
        }
      }
    }
  }

  private void copyEntries(int[] mergedIds, int start, int end, byte[] target, int[] offsets) {
    BytesColumn entries = dictionary.getEntries();
    for (int row = start; row < end; row++) {
      int id = mergedIds[(int) numbers[row]];
      System.arraycopy(
          entries.bytes(), entries.offsets()[id], target, offsets[row], entries.getLength(id));
    }
  }

  private static void copyPlain(
      ByteReader input, int start, int end, byte[] target, int[] offsets) {
    int length = offsets[end] - offsets[start];
    System.arraycopy(input.getBytes(), input.skipBytes(length), target, offsets[start], length);
  }

  /**
   * Reads the ids or length codes, and the fields of the rows that match a pattern. It joins runs
   * into spans, because each may have too few rows for a vectorized loop.
   */
  @SuppressWarnings("ReferenceEquality") // Equal headers are one object.
  private List<Span> readNumbers(RowSelection selection) {
    List<Span> spans = new ArrayList<>();
    PatternFormatter.Range previous = new PatternFormatter.Range(0, 0, 0, 0);
    int row = 0;
    int match = 0;
    for (int i = 0; i < selection.getSize(); i++) {
      int run = selection.getRun(i);
      numberReaders[run].readLongs(numbers, row, selection.getRowCount(i));
      int matchCount = countMatches(run, row, selection.getRowCount(i));
      for (int field = 0; field < fieldReaders[run].length; field++) {
        fieldReaders[run][field].readLongs(fields[field], match, matchCount);
      }
      row += selection.getRowCount(i);
      match += matchCount;
      if (i + 1 == selection.getSize() || headers[selection.getRun(i + 1)] != headers[run]) {
        previous = new PatternFormatter.Range(previous.end(), row, previous.endMatch(), match);
        spans.add(new Span(headers[run], previous));
      }
    }
    return spans;
  }

  private int countMatches(int run, int start, int count) {
    if (hasOnlyMatches[run]) {
      return count;
    }
    if (headers[run].pattern() == null) {
      return 0;
    }
    int matchCount = 0;
    for (int row = start; row < start + count; row++) {
      matchCount += numbers[row] == StringEncoding.MATCH_CODE ? 1 : 0;
    }
    return matchCount;
  }

  /**
   * NULL is stored as 0, both as a dictionary id and as a length. Returns {@code nulls}, which it
   * allocates for the first null row.
   */
  private boolean @Nullable [] markNulls(
      int start, int end, boolean @Nullable [] nulls, int rowCount) {
    boolean[] result = nulls;
    for (int row = start; row < end; row++) {
      if (numbers[row] == StringEncoding.NULL_CODE) {
        if (result == null) {
          result = Heap.allocateBooleans(rowCount);
        }
        result[row] = true;
      }
    }
    return result;
  }

  private int getLength(int row) {
    return StringEncoding.getLength(numbers[row]);
  }

  private int sumLengths(int start, int end) {
    int length = 0;
    for (int row = start; row < end; row++) {
      length += getLength(row);
    }
    return length;
  }

  private void reserveNumbers(int count) {
    if (numbers.length < count) {
      numbers = new long[Math.max(count, 2 * numbers.length)];
      Arrays.setAll(fields, _ -> new long[numbers.length]);
    }
  }
}
