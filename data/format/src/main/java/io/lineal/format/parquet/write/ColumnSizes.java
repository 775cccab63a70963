package io.lineal.format.parquet.write;

import io.lineal.core.column.ArrayColumn;
import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.DictionaryColumn;
import io.lineal.core.column.Int128Column;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.StructColumn;

/** The sizes of values before encoding. */
public final class ColumnSizes {
  private ColumnSizes() {}

  /** A view is assumed to select values of its source's mean size. */
  public static double estimateRowBytes(Column column) {
    double rowCount = Math.max(column.rowCount(), 1);
    return switch (column) {
      case DictionaryColumn encoded -> estimateRowBytes(encoded.dictionary());
      case ConstantColumn constant -> estimateRowBytes(constant.value());
      case BytesColumn bytes -> (bytes.offsets()[bytes.rowCount()] - bytes.offsets()[0]) / rowCount;
      case ArrayColumn array ->
          (array.offsets()[array.rowCount()] - array.offsets()[0])
              / rowCount
              * (1 + estimateRowBytes(array.elements()));
      case StructColumn struct ->
          struct.fields().stream().mapToDouble(ColumnSizes::estimateRowBytes).sum();
      case LongColumn _ -> Long.BYTES;
      case Int128Column _ -> 2 * Long.BYTES;
    };
  }
}
