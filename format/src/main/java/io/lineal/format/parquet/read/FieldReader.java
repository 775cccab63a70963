package io.lineal.format.parquet.read;

import io.lineal.core.column.ArrayColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.StructColumn;
import io.lineal.core.type.DataType;
import io.lineal.format.parquet.encoding.MalformedDataException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Assembles a column from the leaves below a field. */
interface FieldReader {
  /** Reads the next records. Inside a list, the column has one row per element instead. */
  Column readColumn(int recordCount) throws IOException;

  /** Returns the levels that one of the leaves saw in the last read. */
  Levels getLevels();

  /** Reads a list. */
  record ListReader(FileField field, FieldReader element) implements FieldReader {
    @Override
    public Column readColumn(int recordCount) throws IOException {
      Column elements = element.readColumn(recordCount);
      int[] offsets = getLevels().findOffsets(field);
      int rowCount = offsets.length - 1;
      return new ArrayColumn(rowCount, elements, offsets, getLevels().findNulls(field, rowCount));
    }

    @Override
    public Levels getLevels() {
      return element.getLevels();
    }
  }

  /**
   * Reads a struct.
   *
   * @param stored the readers of the fields that the file has; at least one, for the levels
   * @param storedIndexes the index in {@code stored} of each field of {@code type}, or -1
   */
  record StructReader(FileField field, DataType type, List<FieldReader> stored, int[] storedIndexes)
      implements FieldReader {
    @Override
    public Column readColumn(int recordCount) throws IOException {
      List<Column> storedColumns = new ArrayList<>();
      for (FieldReader reader : stored) {
        storedColumns.add(reader.readColumn(recordCount));
      }
      int rowCount = storedColumns.getFirst().rowCount();
      if (storedColumns.stream().anyMatch(column -> column.rowCount() != rowCount)) {
        throw new MalformedDataException(
            "the fields of struct '" + field.getName() + "' have different value counts");
      }
      List<Column> columns = new ArrayList<>();
      for (int i = 0; i < storedIndexes.length; i++) {
        columns.add(
            storedIndexes[i] < 0
                ? ConstantColumn.createNulls(type.children().get(i).type(), rowCount)
                : storedColumns.get(storedIndexes[i]));
      }
      return new StructColumn(rowCount, columns, getLevels().findNulls(field, rowCount));
    }

    @Override
    public Levels getLevels() {
      return stored.getFirst().getLevels();
    }
  }

  /**
   * Reads a field of the type NULL, or of a type that does not matter, as nulls of {@code type}.
   */
  record NullReader(FieldReader source, DataType type) implements FieldReader {
    @Override
    public Column readColumn(int recordCount) throws IOException {
      return ConstantColumn.createNulls(type, source.readColumn(recordCount).rowCount());
    }

    @Override
    public Levels getLevels() {
      return source.getLevels();
    }
  }
}
