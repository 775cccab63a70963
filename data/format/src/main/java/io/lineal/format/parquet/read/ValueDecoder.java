package io.lineal.format.parquet.read;

import io.lineal.core.column.FlatColumn;

/** Decodes the non-null physical values of one page. */
interface ValueDecoder {
  /** Returns a new {@link LongColumn} or {@link BytesColumn} with the next values. */
  FlatColumn readValues(int count);
}
