package io.lineal.format.parquet.read;

import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.expression.Expression;
import io.lineal.core.type.DataType;
import io.lineal.core.type.TypeKind;
import io.lineal.format.parquet.encoding.ByteInput;
import io.lineal.format.pruning.ColumnBounds;
import io.lineal.format.pruning.LiteralOrder;
import java.util.Arrays;
import java.util.function.UnaryOperator;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/** Converts the statistics of a top-level column in a row group to bounds. */
final class ChunkStatistics {
  private final FileMetaData footer;
  private final WriterTrust trust;
  private final CalendarRebase rebase;

  ChunkStatistics(FileMetaData footer, WriterTrust trust, CalendarRebase rebase) {
    this.footer = footer;
    this.trust = trust;
    this.rebase = rebase;
  }

  /** Returns bounds by which a scan may skip the row group, as values of {@code type}. */
  ColumnBounds readTrustedBounds(RowGroup rowGroup, FileField field, DataType type) {
    if (trust == WriterTrust.NONE || !field.isLeaf()) {
      return ColumnBounds.UNKNOWN;
    }
    ColumnBounds stated = readStatedBounds(rowGroup, field, type);
    boolean isTrusted = trust == WriterTrust.FULL;
    boolean hasBounds =
        (isTrusted || isSignedInteger(field.element()))
            && hasTypeOrder(field)
            && !rebase.mayChangeValues(field, stated.minimum());
    return new ColumnBounds(
        hasBounds ? stated.minimum() : null,
        hasBounds ? stated.maximum() : null,
        !isTrusted || stated.mayHaveNulls(),
        !isTrusted || stated.mayHaveValues());
  }

  /** Returns the bounds of any writer, which only suit estimates. */
  static ColumnBounds readStatedBounds(RowGroup rowGroup, FileField field, DataType type) {
    if (!field.isLeaf()) {
      return ColumnBounds.UNKNOWN;
    }
    ColumnMetaData chunk = rowGroup.getColumns().get(field.leafIndex()).getMeta_data();
    Statistics statistics = chunk.getStatistics();
    if (statistics == null
        || chunk.getNum_values() != rowGroup.getNum_rows()
        || (field.definitionLevel() == 0 && statistics.getNull_count() > 0)) {
      return ColumnBounds.UNKNOWN;
    }
    // The deprecated fields use the signed order of the physical type, which only suits signed
    // integers.
    boolean usesDeprecated =
        !statistics.isSetMin_value()
            && !statistics.isSetMax_value()
            && isSignedInteger(field.element());
    return ColumnBounds.createIfConsistent(
        decodeBound(usesDeprecated ? statistics.getMin() : statistics.getMin_value(), field, type),
        decodeBound(usesDeprecated ? statistics.getMax() : statistics.getMax_value(), field, type),
        statistics.isSetNull_count() ? Long.valueOf(statistics.getNull_count()) : null,
        rowGroup.getNum_rows());
  }

  /** Files from before column orders were defined have the signed order of the physical type. */
  private boolean hasTypeOrder(FileField leaf) {
    return footer.isSetColumn_orders()
        ? leaf.leafIndex() < footer.getColumn_ordersSize()
            && footer.getColumn_orders().get(leaf.leafIndex()).isSetTYPE_ORDER()
        : isSignedInteger(leaf.element());
  }

  private static boolean isSignedInteger(SchemaElement element) {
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
    UnaryOperator<FlatColumn> conversion =
        ValueConversions.findConversion(element, type, CalendarRebase.NONE);
    // INT96 has no order in the format, and writers disagree on that of variable-length decimals.
    boolean hasOrder =
        element.getType() != Type.INT96
            && field.type().kind() != TypeKind.NULL
            && !(field.type().kind() == TypeKind.DECIMAL && element.getType() == Type.BYTE_ARRAY)
            && !StoredType.hasUnappliedAnnotation(element);
    if (bytes == null || conversion == null || !hasOrder) {
      return null;
    }
    FlatColumn value;
    if (element.getType() == Type.BYTE_ARRAY) {
      value = new BytesColumn(1, bytes, new int[] {0, bytes.length}, null);
    } else if (bytes.length == ValueDecoders.getPlainWidth(element)) {
      ByteInput input =
          new ByteInput(Arrays.copyOf(bytes, bytes.length + ByteInput.PADDING), 0, bytes.length);
      value =
          ValueDecoders.createDecoder(element, Encoding.PLAIN, input, new ValueBuffer(false))
              .readValues(1);
    } else {
      return null;
    }
    try {
      return LiteralOrder.convertValue(type, conversion.apply(value), 0);
    } catch (ArithmeticException e) {
      // The scan reports a value that is out of range only if it reads it.
      return null;
    }
  }
}
