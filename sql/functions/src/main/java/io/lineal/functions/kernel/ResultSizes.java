package io.lineal.functions.kernel;

import io.lineal.core.column.ArrayColumn;
import io.lineal.core.column.ArrayColumnBuilder;
import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.BytesColumnBuilder;
import io.lineal.core.column.Column;
import io.lineal.core.column.ColumnBuilder;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.StructColumn;
import io.lineal.core.column.StructColumnBuilder;
import io.lineal.core.type.DataType;
import org.jspecify.annotations.Nullable;

/** Sizes a result by the previous page's, so that its arrays rarely grow or keep unused space. */
final class ResultSizes {
  private static final double HEADROOM = 1.1;
  private static final int MAX_ESTIMATE = 1 << 22;

  private @Nullable FlatColumn previous;

  FlatColumn recordResult(FlatColumn result) {
    previous = result;
    return result;
  }

  int estimateByteCount(int rowCount) {
    return previous instanceof BytesColumn bytes ? estimateByteCount(bytes, rowCount) : 0;
  }

  ColumnBuilder createBuilder(DataType type, int rowCount) {
    ColumnBuilder builder = ColumnBuilder.create(type);
    reserveSpace(builder, previous, rowCount);
    return builder;
  }

  private static void reserveSpace(ColumnBuilder builder, @Nullable Column model, int rowCount) {
    builder.reserveRows(rowCount);
    if (model instanceof BytesColumn bytes) {
      ((BytesColumnBuilder) builder).reserveBytes(estimateByteCount(bytes, rowCount));
    } else if (model instanceof ArrayColumn array) {
      reserveSpace(
          ((ArrayColumnBuilder) builder).getElementBuilder(),
          array.elements(),
          scaleSize(array.elements().rowCount(), array.rowCount(), rowCount));
    } else if (model instanceof StructColumn struct) {
      for (int i = 0; i < struct.fields().size(); i++) {
        reserveSpace(
            ((StructColumnBuilder) builder).getFieldBuilder(i), struct.fields().get(i), rowCount);
      }
    }
  }

  private static int estimateByteCount(BytesColumn model, int rowCount) {
    return scaleSize(model.offsets()[model.rowCount()], model.rowCount(), rowCount);
  }

  private static int scaleSize(int previousSize, int previousRowCount, int rowCount) {
    return (int)
        Math.min(HEADROOM * previousSize * rowCount / Math.max(previousRowCount, 1), MAX_ESTIMATE);
  }
}
