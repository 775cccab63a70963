package io.lineal.connect.arrow;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.time.Dates;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.execution.arrow.ArrowTypes;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.OutOfMemoryException;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.DurationVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.IntervalYearVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.complex.ListVector;
import org.apache.arrow.vector.ipc.ArrowStreamReader;
import org.jspecify.annotations.Nullable;

/** Decodes the local data that a client sends. */
public final class ArrowReader {
  private static final long MAX_BUFFER_BYTES = 256 << 20;

  /** A NULL column, or no column, takes no bytes for any number of rows. */
  private static final long MAX_VALUE_COUNT = 4_000_000;

  private long valueCount;

  private ArrowReader() {}

  /** Boxed rows take up to 25 times the stream's size, so this is for short streams. */
  public static ArrowRows readRows(byte[] ipcStream) {
    List<List<@Nullable Object>> rows = new ArrayList<>();
    return new ArrowRows(streamRows(ipcStream, rows::add), rows);
  }

  /** Passes one row at a time, until {@code consumer} returns false. Returns the columns. */
  public static List<Field> streamRows(
      byte[] ipcStream, Predicate<List<@Nullable Object>> consumer) {
    try (BufferAllocator allocator = new RootAllocator(MAX_BUFFER_BYTES);
        ArrowStreamReader reader =
            new ArrowStreamReader(new ByteArrayInputStream(ipcStream), allocator)) {
      VectorSchemaRoot batch = reader.getVectorSchemaRoot();
      List<Field> fields = ArrowTypes.convertFields(batch.getSchema().getFields());
      ArrowReader values = new ArrowReader();
      while (reader.loadNextBatch()) {
        for (int row = 0; row < batch.getRowCount(); row++) {
          values.countValue();
          if (!consumer.test(values.readRow(fields, batch.getFieldVectors(), row))) {
            return fields;
          }
        }
      }
      return fields;
    } catch (IOException
        | IllegalArgumentException
        | IndexOutOfBoundsException
        | OutOfMemoryException e) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "The local data is no valid Arrow stream: " + e.getMessage(),
          e);
    }
  }

  private List<@Nullable Object> readRow(List<Field> fields, List<FieldVector> vectors, int row) {
    List<@Nullable Object> values = new ArrayList<>(fields.size());
    for (int index = 0; index < fields.size(); index++) {
      values.add(readValue(fields.get(index).type(), vectors.get(index), row));
    }
    return values;
  }

  private @Nullable Object readValue(DataType type, FieldVector vector, int row) {
    countValue();
    if (vector.isNull(row)) {
      return null;
    }
    return switch (type.kind()) {
      case TINYINT, SMALLINT, INT -> ((Number) vector.getObject(row)).longValue();
      case FLOAT -> ((Number) vector.getObject(row)).doubleValue();
      case DATE -> LocalDate.ofEpochDay((Integer) vector.getObject(row));
      case TIMESTAMP -> Dates.toInstant((Long) vector.getObject(row));
      case INTERVAL_DAY_TIME -> DurationVector.get(vector.getDataBuffer(), row);
      case INTERVAL_YEAR_MONTH -> (long) ((IntervalYearVector) vector).get(row);
      case STRING -> vector.getObject(row).toString();
      case STRUCT -> readRow(type.children(), vector.getChildrenFromFields(), row);
      case ARRAY, MAP -> {
        ListVector list = (ListVector) vector;
        List<@Nullable Object> elements = new ArrayList<>();
        for (int index = list.getElementStartIndex(row);
            index < list.getElementEndIndex(row);
            index++) {
          elements.add(readValue(type.getElementType(), list.getDataVector(), index));
        }
        yield elements;
      }
      default -> vector.getObject(row);
    };
  }

  private void countValue() {
    if (++valueCount > MAX_VALUE_COUNT) {
      throw new LinealException(
          ErrorCode.SQL_UNSUPPORTED,
          "The local data has over %d values; write it to a Parquet file, and read that"
              .formatted(MAX_VALUE_COUNT));
    }
  }
}
