package io.lineal.shuffle.encoding;

import io.lineal.core.codec.ByteReader;
import io.lineal.core.codec.ByteWriter;
import io.lineal.core.codec.ColumnCodec;
import io.lineal.core.codec.PackedLongReader;
import io.lineal.core.codec.Prefetcher;
import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.DictionaryColumn;
import io.lineal.shuffle.memory.ByteRange;
import java.nio.ByteBuffer;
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
  /** A run's header: the merged id of each dictionary entry, or a symbol table, or neither. */
  private record Header(
      int @Nullable [] mergedIds, @Nullable SymbolTable symbols, boolean usesZstd) {}

  private final StringDictionary dictionary = new StringDictionary();
  private final Header[] headers;
  private final boolean hasOnlyDictionaries;

  /** The cursors of each run: in the ids or lengths, and in the bytes after them. */
  private final PackedLongReader[] numberReaders;

  private final ByteReader[] byteReaders;
  private final ByteWriter[] decompressedPages;

  private final ByteWriter output = new ByteWriter();
  private long[] numbers = new long[0];
  private int[] decodedOffsets = new int[0];

  StringDecoder(List<ByteRange> headerChunks) {
    Map<ByteBuffer, Header> distinctHeaders = new HashMap<>();
    headers = new Header[headerChunks.size()];
    for (int run = 0; run < headers.length; run++) {
      ByteRange chunk = headerChunks.get(run);
      headers[run] =
          distinctHeaders.computeIfAbsent(
              ByteBuffer.wrap(chunk.bytes(), chunk.offset(), chunk.length()),
              _ -> readHeader(chunk));
    }
    hasOnlyDictionaries =
        distinctHeaders.values().stream().allMatch(header -> header.mergedIds() != null);
    numberReaders = new PackedLongReader[headers.length];
    Arrays.setAll(numberReaders, _ -> new PackedLongReader());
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
    numberReaders[run].openValues(input, rowCount);
    byteReaders[run] = input;
    return decompressedPages[run].getSize();
  }

  @Override
  public void skipRows(int run, int rowCount) {
    if (headers[run].mergedIds() != null) {
      numberReaders[run].skipValues(rowCount);
    } else {
      reserveNumbers(rowCount);
      numberReaders[run].readLongs(numbers, 0, rowCount);
      byteReaders[run].skipBytes(sumLengths(0, rowCount));
    }
  }

  @Override
  public void prefetchRows(RowSelection selection, Prefetcher prefetcher) {
    selection.prefetchValues(numberReaders, prefetcher);
  }

  @Override
  public Column readRows(RowSelection selection) {
    reserveNumbers(selection.getTotalRowCount());
    return hasOnlyDictionaries ? readIds(selection) : readStrings(selection);
  }

  private Header readHeader(ByteRange chunk) {
    ByteReader input = new ByteReader(chunk.bytes(), chunk.offset());
    return switch (input.readByte()) {
      case StringEncoding.DICTIONARY -> {
        BytesColumn entries = (BytesColumn) ColumnCodec.readColumn(input);
        int[] mergedIds = new int[entries.rowCount()];
        Arrays.setAll(mergedIds, id -> dictionary.findOrAddId(entries, id));
        yield new Header(mergedIds, null, false);
      }
      case StringEncoding.SYMBOLS -> new Header(null, SymbolTable.readTable(input), false);
      case StringEncoding.ZSTD -> new Header(null, null, true);
      default -> new Header(null, null, false);
    };
  }

  private DictionaryColumn readIds(RowSelection selection) {
    int[] ids = new int[selection.getTotalRowCount()];
    int start = 0;
    for (int i = 0; i < selection.getSize(); i++) {
      int run = selection.getRun(i);
      int[] mergedIds = Objects.requireNonNull(headers[run].mergedIds());
      PackedLongReader reader = numberReaders[run];
      int end = start + selection.getRowCount(i);
      for (int row = start; row < end; row++) {
        ids[row] = mergedIds[(int) reader.readLong()];
      }
      start = end;
    }
    return new DictionaryColumn(ids.length, ids, dictionary.getEntries());
  }

  private BytesColumn readStrings(RowSelection selection) {
    int rowCount = selection.getTotalRowCount();
    int[] offsets = new int[rowCount + 1];
    output.setSize(0);
    int start = 0;
    for (int i = 0; i < selection.getSize(); i++) {
      int run = selection.getRun(i);
      int end = start + selection.getRowCount(i);
      numberReaders[run].readLongs(numbers, start, end - start);
      Header header = headers[run];
      if (header.symbols() != null) {
        appendCompressed(header.symbols(), byteReaders[run], start, end, offsets);
      } else if (header.mergedIds() != null) {
        appendEntries(header.mergedIds(), start, end, offsets);
      } else {
        appendPlain(byteReaders[run], start, end, offsets);
      }
      start = end;
    }
    return new BytesColumn(rowCount, output.toByteArray(), offsets, findNulls(rowCount));
  }

  private void appendCompressed(
      SymbolTable symbols, ByteReader input, int start, int end, int[] offsets) {
    int length = sumLengths(start, end);
    if (decodedOffsets.length <= length) {
      decodedOffsets = new int[length + length / 2 + 1];
    }
    symbols.decodeStrings(
        input.getBytes(), input.skipBytes(length), length, output, decodedOffsets);
    int codeOffset = 0;
    for (int row = start; row < end; row++) {
      codeOffset += getLength(row);
      offsets[row + 1] = decodedOffsets[codeOffset];
    }
  }

  private void appendEntries(int[] mergedIds, int start, int end, int[] offsets) {
    BytesColumn entries = dictionary.getEntries();
    for (int row = start; row < end; row++) {
      int id = mergedIds[(int) numbers[row]];
      output.writeBytes(entries.bytes(), entries.offsets()[id], entries.getLength(id));
      offsets[row + 1] = output.getSize();
    }
  }

  private void appendPlain(ByteReader input, int start, int end, int[] offsets) {
    for (int row = start; row < end; row++) {
      offsets[row + 1] = offsets[row] + getLength(row);
    }
    int length = offsets[end] - offsets[start];
    output.writeBytes(input.getBytes(), input.skipBytes(length), length);
  }

  /** NULL is stored as 0, both as a dictionary id and as a length. */
  private boolean @Nullable [] findNulls(int rowCount) {
    boolean[] nulls = null;
    for (int row = 0; row < rowCount; row++) {
      if (numbers[row] == 0) {
        if (nulls == null) {
          nulls = new boolean[rowCount];
        }
        nulls[row] = true;
      }
    }
    return nulls;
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
    }
  }
}
