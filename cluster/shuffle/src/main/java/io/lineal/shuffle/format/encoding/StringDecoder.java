package io.lineal.shuffle.format.encoding;

import io.lineal.core.Heap;
import io.lineal.core.codec.ByteReader;
import io.lineal.core.codec.Prefetcher;
import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.DictionaryColumn;
import io.lineal.core.pattern.StringPattern;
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
 * run has one, all output pages are dictionary columns that share one dictionary. If most runs have
 * one pattern, the pages are packed.
 */
final class StringDecoder implements ColumnDecoder {
  /** Adjacent output rows whose runs have equal headers. */
  private record Span(StringHeader header, PatternFormatter.Range rows) {}

  private final StringDictionary dictionary = new StringDictionary();
  private final StringCursor[] cursors;
  private final boolean hasOnlyDictionaries;
  private final @Nullable PackedStringReader packedReader;
  private long[] numbers = new long[0];
  private final long[][] fields;
  private final int paddingBytes;
  private @Nullable PatternFormatter formatter;

  StringDecoder(List<ByteRange> headerChunks) {
    Map<ByteBuffer, StringHeader> distinctHeaders = new HashMap<>();
    cursors = new StringCursor[headerChunks.size()];
    ByteBuffer previousBytes = null;
    for (int run = 0; run < cursors.length; run++) {
      ByteRange chunk = headerChunks.get(run);
      ByteBuffer bytes = ByteBuffer.wrap(chunk.bytes(), chunk.offset(), chunk.length());
      // Most runs have their predecessor's header, and comparing is much faster than hashing.
      cursors[run] =
          new StringCursor(
              bytes.equals(previousBytes)
                  ? cursors[run - 1].header
                  : distinctHeaders.computeIfAbsent(
                      bytes, _ -> StringHeader.readHeader(chunk, dictionary)));
      previousBytes = bytes;
    }
    hasOnlyDictionaries =
        distinctHeaders.values().stream().allMatch(header -> header.mergedIds() != null);
    int maxFieldCount =
        distinctHeaders.values().stream().mapToInt(StringHeader::getFieldCount).max().orElse(0);
    fields = new long[maxFieldCount][0];
    paddingBytes =
        distinctHeaders.values().stream().mapToInt(StringHeader::getPaddingBytes).max().orElse(0);
    packedReader = PackedStringReader.createReader(cursors);
  }

  @Override
  public long openPage(int run, ByteReader chunk, int rowCount) {
    return cursors[run].openPage(chunk, rowCount);
  }

  @Override
  public void closePage(int run) {
    cursors[run].closePage();
  }

  @Override
  public void skipRows(int run, int rowCount) {
    reserveNumbers(rowCount);
    cursors[run].skipRows(rowCount, numbers);
  }

  @Override
  public void prefetchRows(RowSelection selection, Prefetcher prefetcher) {
    for (int i = 0; i < selection.getSize(); i++) {
      cursors[selection.getRun(i)].prefetchRows(selection.getRowCount(i), prefetcher);
    }
  }

  @Override
  public Column readRows(RowSelection selection) {
    reserveNumbers(selection.getTotalRowCount());
    if (hasOnlyDictionaries) {
      return readIds(selection);
    }
    BytesColumn packed =
        packedReader == null ? null : packedReader.readRows(selection, numbers, this::readStrings);
    return packed != null ? packed : readStrings(selection);
  }

  private DictionaryColumn readIds(RowSelection selection) {
    int[] ids = Heap.allocateInts(selection.getTotalRowCount());
    int start = 0;
    for (int i = 0; i < selection.getSize(); i++) {
      int run = selection.getRun(i);
      int[] mergedIds = Objects.requireNonNull(cursors[run].header.mergedIds());
      int end = start + selection.getRowCount(i);
      cursors[run].readRows(end - start, numbers, 0, fields, 0);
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
      if (!cursors[selection.getRun(i)].hasOnlyMatches()) {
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
    int[] mergedIds = cursors[run].header.mergedIds();
    if (mergedIds != null) {
      copyEntries(mergedIds, start, end, target, offsets);
    } else if (cursors[run].header.pattern() == null) {
      copyPlain(cursors[run].getByteReader(), start, end, target, offsets);
    } else {
      for (int row = start; row < end; row++) {
        if (numbers[row] > StringEncoding.EMPTY_CODE) {
          copyPlain(cursors[run].getByteReader(), row, row + 1, target, offsets);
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
    if (fields.length > 0 && fields[0].length < numbers.length) {
      Arrays.setAll(fields, _ -> new long[numbers.length]);
    }
    List<Span> spans = new ArrayList<>();
    PatternFormatter.Range previous = new PatternFormatter.Range(0, 0, 0, 0);
    int row = 0;
    int match = 0;
    for (int i = 0; i < selection.getSize(); i++) {
      int run = selection.getRun(i);
      match += cursors[run].readRows(selection.getRowCount(i), numbers, row, fields, match);
      row += selection.getRowCount(i);
      if (i + 1 == selection.getSize()
          || cursors[selection.getRun(i + 1)].header != cursors[run].header) {
        previous = new PatternFormatter.Range(previous.end(), row, previous.endMatch(), match);
        spans.add(new Span(cursors[run].header, previous));
      }
    }
    return spans;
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

  private void reserveNumbers(int count) {
    if (numbers.length < count) {
      numbers = new long[Math.max(count, 2 * numbers.length)];
    }
  }
}
