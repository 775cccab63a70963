package io.lineal.format.parquet.read;

import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.plan.Expression;
import io.lineal.core.type.DataType;
import io.lineal.core.type.TypeKind;
import io.lineal.format.parquet.encoding.ByteInput;
import io.lineal.format.pruning.ColumnBounds;
import io.lineal.format.pruning.Literals;
import java.util.Arrays;
import java.util.function.UnaryOperator;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/** Converts the statistics in a footer to bounds. */
final class ChunkStatistics {
  private ChunkStatistics() {}

  /** Returns the bounds of a top-level column in a row group, as values of {@code type}. */
  static ColumnBounds readBounds(RowGroup rowGroup, FileField field, DataType type) {
    if (!field.isLeaf()) {
      return ColumnBounds.UNKNOWN;
    }
    ColumnMetaData chunk = rowGroup.getColumns().get(field.leafIndex()).getMeta_data();
    Statistics statistics = chunk.getStatistics();
    if (statistics == null) {
      return ColumnBounds.UNKNOWN;
    }
    boolean hasNullCount = statistics.isSetNull_count() && statistics.getNull_count() >= 0;
    // The deprecated fields use the signed order of the physical type, which only suits signed
    // integers.
    boolean usesDeprecated =
        !statistics.isSetMin_value()
            && !statistics.isSetMax_value()
            && isSignedInteger(field.element());
    return new ColumnBounds(
        decodeBound(usesDeprecated ? statistics.getMin() : statistics.getMin_value(), field, type),
        decodeBound(usesDeprecated ? statistics.getMax() : statistics.getMax_value(), field, type),
        !hasNullCount || statistics.getNull_count() > 0,
        !hasNullCount || statistics.getNull_count() < rowGroup.getNum_rows());
  }

  static boolean isSignedInteger(SchemaElement element) {
    boolean isUnsigned =
        (element.isSetConverted_type() && element.getConverted_type().name().startsWith("UINT"))
            || (element.isSetLogicalType()
                && element.getLogicalType().isSetINTEGER()
                && !element.getLogicalType().getINTEGER().isIsSigned());
    return (element.getType() == Type.INT32 || element.getType() == Type.INT64) && !isUnsigned;
  }

  private static Expression.@Nullable Literal decodeBound(
      byte @Nullable [] bytes, FileField field, DataType type) {
    SchemaElement element = field.element();
    UnaryOperator<FlatColumn> conversion = ValueConversions.findConversion(element, type);
    // The format defines no order for INT96 and for the intervals that are read as BINARY.
    boolean hasOrder =
        element.getType() != Type.INT96
            && field.type().kind() != TypeKind.NULL
            && !(field.type().kind() == TypeKind.BINARY && element.isSetConverted_type());
    if (bytes == null || conversion == null || !hasOrder) {
      return null;
    }
    FlatColumn value;
    if (element.getType() == Type.BYTE_ARRAY) {
      value = new BytesColumn(1, bytes, new int[] {0, bytes.length}, null);
    } else if (bytes.length == ValueDecoders.getPlainWidth(element)) {
      ByteInput input =
          new ByteInput(Arrays.copyOf(bytes, bytes.length + ByteInput.PADDING), 0, bytes.length);
      value = ValueDecoders.createDecoder(element, Encoding.PLAIN, input).readValues(1);
    } else {
      return null;
    }
    try {
      return Literals.convertValue(type, conversion.apply(value), 0);
    } catch (ArithmeticException e) {
      // The scan reports a value that is out of range only if it reads it.
      return null;
    }
  }
}
