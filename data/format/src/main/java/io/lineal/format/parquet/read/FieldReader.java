package io.lineal.format.parquet.read;

import io.lineal.core.column.ArrayColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.StructColumn;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.format.parquet.encoding.MalformedDataException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Assembles a column from the leaves below a field. */
interface FieldReader {
  /** Reads the next records. Inside a list, the column has one row per element instead. */
  Column readColumn(int recordCount) throws IOException;

  /** Returns the levels that one of the leaves saw in the last read. */
  Levels getLevels();

  /** Returns a type with the layout of the columns that are read. */
  DataType getType();

  /** Returns one reader per leaf, in order, each of which omits all other fields of its structs. */
  default List<FieldReader> splitByLeaf() {
    return List.of(this);
  }

  default int countLeaves() {
    return 1;
  }

  /** Joins the columns that the readers of {@link #splitByLeaf} have read from the same records. */
  default Column mergeColumns(List<Column> parts) {
    return parts.getFirst();
  }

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

    @Override
    public DataType getType() {
      return DataType.createArray(element.getType());
    }

    @Override
    public List<FieldReader> splitByLeaf() {
      return element.splitByLeaf().stream()
          .<FieldReader>map(part -> new ListReader(field, part))
          .toList();
    }

    @Override
    public int countLeaves() {
      return element.countLeaves();
    }

    @Override
    public Column mergeColumns(List<Column> parts) {
      ArrayColumn first = (ArrayColumn) parts.getFirst();
      Column elements =
          element.mergeColumns(
              parts.stream().map(part -> ((ArrayColumn) part).elements()).toList());
      return new ArrayColumn(first.rowCount(), elements, first.offsets(), first.nulls());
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
      return createStruct(
          storedColumns, getLevels().findNulls(field, storedColumns.getFirst().rowCount()));
    }

    @Override
    public Levels getLevels() {
      return stored.getFirst().getLevels();
    }

    @Override
    public DataType getType() {
      return type;
    }

    @Override
    public List<FieldReader> splitByLeaf() {
      List<FieldReader> readers = new ArrayList<>();
      for (FieldReader reader : stored) {
        for (FieldReader part : reader.splitByLeaf()) {
          DataType partType = DataType.createStruct(List.of(new Field("part", part.getType())));
          readers.add(new StructReader(field, partType, List.of(part), new int[] {0}));
        }
      }
      return readers;
    }

    @Override
    public int countLeaves() {
      return stored.stream().mapToInt(FieldReader::countLeaves).sum();
    }

    @Override
    public Column mergeColumns(List<Column> parts) {
      List<Column> fields =
          parts.stream().map(part -> ((StructColumn) part).fields().getFirst()).toList();
      List<Column> storedColumns = new ArrayList<>();
      int start = 0;
      for (FieldReader reader : stored) {
        int end = start + reader.countLeaves();
        storedColumns.add(reader.mergeColumns(fields.subList(start, end)));
        start = end;
      }
      return createStruct(storedColumns, ((StructColumn) parts.getFirst()).nulls());
    }

    private Column createStruct(List<Column> storedColumns, boolean @Nullable [] nulls) {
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
      return new StructColumn(rowCount, columns, nulls);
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

    @Override
    public DataType getType() {
      return type;
    }
  }
}
