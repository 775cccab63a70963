package io.lineal.functions.value;

import io.lineal.core.column.ArrayColumn;
import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.Int128Column;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.StructColumn;
import io.lineal.core.type.DataType;
import io.lineal.core.type.TypeKind;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Maps a value of any type to a hash function's primitives, exactly as Spark does. */
public abstract sealed class ValueHashes permits XxHash64, Murmur3 {
  public static final long DEFAULT_SEED = 42;

  static final VarHandle INT_VIEW =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  abstract long hashInt(int value, long seed);

  abstract long hashLong(long value, long seed);

  abstract long hashBytes(byte[] bytes, int start, int end, long seed);

  /** Replaces each seed with the hash of its row. */
  public final void hashColumn(DataType type, Column column, long[] seeds) {
    if (type.kind() == TypeKind.BIGINT && !column.mayHaveNulls()) {
      long[] values = ColumnOperations.getLongs(column);
      for (int i = 0; i < seeds.length; i++) {
        seeds[i] = hashLong(values[i], seeds[i]);
      }
    } else if (type.kind() == TypeKind.INT && !column.mayHaveNulls()) {
      long[] values = ColumnOperations.getLongs(column);
      for (int i = 0; i < seeds.length; i++) {
        seeds[i] = hashInt((int) values[i], seeds[i]);
      }
    } else if (Column.getBase(column) instanceof BytesColumn strings) {
      int[] offsets = strings.offsets();
      for (int i = 0; i < seeds.length; i++) {
        int row = Column.getBaseRow(column, i);
        if (!strings.isNull(row)) {
          seeds[i] = hashBytes(strings.bytes(), offsets[row], offsets[row + 1], seeds[i]);
        }
      }
    } else {
      for (int i = 0; i < seeds.length; i++) {
        seeds[i] = hashValue(type, column, i, seeds[i]);
      }
    }
  }

  /** Returns the seed for a null. */
  public final long hashValue(DataType type, Column column, int row, long seed) {
    FlatColumn base = Column.getBase(column);
    int index = Column.getBaseRow(column, row);
    if (base.isNull(index)) {
      return seed;
    }
    if (base instanceof LongColumn longs) {
      return hashStoredLong(type.kind(), longs.values()[index], seed);
    }
    if (base instanceof BytesColumn bytes) {
      return hashBytes(bytes.bytes(), bytes.offsets()[index], bytes.offsets()[index + 1], seed);
    }
    return hashComposite(type, base, index, seed);
  }

  private long hashStoredLong(TypeKind kind, long value, long seed) {
    // Adding 0.0 turns -0.0 into 0.0.
    return switch (kind) {
      case BOOLEAN, TINYINT, SMALLINT, INT, DATE, INTERVAL_YEAR_MONTH -> hashInt((int) value, seed);
      case FLOAT ->
          hashInt(Float.floatToIntBits((float) Double.longBitsToDouble(value) + 0.0f), seed);
      case DOUBLE -> hashLong(Double.doubleToLongBits(Double.longBitsToDouble(value) + 0.0), seed);
      default -> hashLong(value, seed);
    };
  }

  private long hashComposite(DataType type, FlatColumn column, int row, long seed) {
    if (column instanceof Int128Column wide) {
      byte[] bytes = JavaValues.toBigInteger(wide.high()[row], wide.low()[row]).toByteArray();
      return hashBytes(bytes, 0, bytes.length, seed);
    }
    long hash = seed;
    if (column instanceof ArrayColumn array) {
      for (int i = array.offsets()[row]; i < array.offsets()[row + 1]; i++) {
        hash = hashValue(type.getElementType(), array.elements(), i, hash);
      }
      return hash;
    }
    for (int i = 0; i < type.children().size(); i++) {
      hash =
          hashValue(
              type.children().get(i).type(), ((StructColumn) column).fields().get(i), row, hash);
    }
    return hash;
  }
}
