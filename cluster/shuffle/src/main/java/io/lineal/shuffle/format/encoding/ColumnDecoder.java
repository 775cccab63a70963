package io.lineal.shuffle.format.encoding;

import io.lineal.core.codec.ByteReader;
import io.lineal.core.codec.Prefetcher;
import io.lineal.core.column.Column;
import io.lineal.core.type.DataType;
import io.lineal.shuffle.format.memory.ByteRange;
import java.util.List;

/**
 * Decodes one column of many runs. It keeps a cursor in the current page of each run, and decodes
 * rows straight into the output column, so the reader needs no sort and no second copy.
 */
public sealed interface ColumnDecoder permits NumberDecoder, StringDecoder, NestedDecoder {
  /** Creates a decoder from the column's header chunk of each run. */
  static ColumnDecoder createDecoder(DataType type, List<ByteRange> headers) {
    return switch (type.getLayout()) {
      case LONG -> new NumberDecoder(1, headers.size());
      case INT128 -> new NumberDecoder(2, headers.size());
      case BYTES -> new StringDecoder(headers);
      case ARRAY, STRUCT -> new NestedDecoder(type, headers.size());
    };
  }

  /** Returns the number of bytes by which opening the page has expanded it. */
  long openPage(int run, ByteReader chunk, int rowCount);

  /** Drops all references to the run's current page. */
  void closePage(int run);

  void skipRows(int run, int rowCount);

  /** Loads the bytes that {@link #readRows} will decode. */
  void prefetchRows(RowSelection selection, Prefetcher prefetcher);

  Column readRows(RowSelection selection);
}
