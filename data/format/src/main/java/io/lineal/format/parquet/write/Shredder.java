package io.lineal.format.parquet.write;

import io.lineal.core.Heap;
import io.lineal.core.column.ArrayColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.DictionaryColumn;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.StructColumn;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.type.DataType;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;

/** Splits a column into the levels and non-null values of its leaves. */
final class Shredder {
  /**
   * The level entries that a field's ancestors have produced.
   *
   * @param rows each entry's row in the field's column, or -1 if an ancestor is null or empty
   */
  private record Entries(int[] repetitions, int[] definitions, int[] rows) {}

  private final Iterator<ChunkWriter> leaves;
  private final int rowCount;

  private Shredder(List<ChunkWriter> leaves, int rowCount) {
    this.leaves = leaves.iterator();
    this.rowCount = rowCount;
  }

  /** Writes a top-level column and returns its null count. */
  static int writeColumn(DataType type, Column column, List<ChunkWriter> leaves) {
    int rowCount = column.rowCount();
    if (type.children().isEmpty()) {
      return leaves.getFirst().addColumn(column);
    }
    Entries entries =
        new Entries(
            Heap.allocateInts(rowCount),
            Heap.allocateInts(rowCount),
            IntStream.range(0, rowCount).toArray());
    new Shredder(leaves, rowCount).writeField(type, column, entries, 0);
    return (int) IntStream.range(0, rowCount).filter(column::isNull).count();
  }

  private void writeField(DataType type, Column column, Entries parent, int repetitionLevel) {
    int[] definitions = Heap.copyArray(parent.definitions(), parent.definitions().length);
    int[] rows = Heap.copyArray(parent.rows(), parent.rows().length);
    for (int i = 0; i < rows.length; i++) {
      if (rows[i] >= 0 && !column.isNull(rows[i])) {
        definitions[i]++;
      } else {
        rows[i] = -1;
      }
    }
    Entries entries = new Entries(parent.repetitions(), definitions, rows);
    switch (type.kind()) {
      case ARRAY -> {
        ArrayColumn array = (ArrayColumn) resolveRows(column, rows);
        writeField(
            type.getElementType(),
            array.elements(),
            expandElements(array, entries, repetitionLevel + 1),
            repetitionLevel + 1);
      }
      case MAP ->
          writeMap(type, (ArrayColumn) resolveRows(column, rows), entries, repetitionLevel + 1);
      case STRUCT -> {
        StructColumn struct = (StructColumn) resolveRows(column, rows);
        for (int i = 0; i < type.children().size(); i++) {
          writeField(
              type.children().get(i).type(), struct.fields().get(i), entries, repetitionLevel);
        }
      }
      default -> writeLeaf(column, entries);
    }
  }

  private void writeMap(DataType type, ArrayColumn maps, Entries parent, int repetitionLevel) {
    Entries entries = expandElements(maps, parent, repetitionLevel);
    int[] rows = entries.rows();
    List<Column> fields = ((StructColumn) resolveRows(maps.elements(), rows)).fields();
    // A key is required, so it lacks the definition level that writeField adds.
    int[] keyDefinitions = Heap.copyArray(entries.definitions(), entries.definitions().length);
    for (int i = 0; i < rows.length; i++) {
      if (rows[i] >= 0 && fields.getFirst().isNull(rows[i])) {
        throw new LinealException(
            ErrorCode.CORRUPT_INPUT,
            "A value of type " + type + " has a NULL key, which Parquet cannot store");
      }
      keyDefinitions[i] -= rows[i] < 0 ? 0 : 1;
    }
    writeField(
        type.getKeyType(),
        fields.getFirst(),
        new Entries(entries.repetitions(), keyDefinitions, rows),
        repetitionLevel);
    writeField(type.getValueType(), fields.getLast(), entries, repetitionLevel);
  }

  private void writeLeaf(Column column, Entries entries) {
    int[] rows = Heap.allocateInts(entries.rows().length);
    int valueCount = 0;
    for (int row : entries.rows()) {
      if (row >= 0) {
        rows[valueCount++] = row;
      }
    }
    leaves
        .next()
        .addEntries(
            entries.repetitions(),
            entries.definitions(),
            column.gatherRows(rows, 0, valueCount),
            rowCount);
  }

  /** Returns the flat column behind {@code column}, and changes {@code rows} to refer to it. */
  private static FlatColumn resolveRows(Column column, int[] rows) {
    return switch (column) {
      case FlatColumn flat -> flat;
      case DictionaryColumn encoded -> {
        Arrays.setAll(rows, i -> rows[i] < 0 ? -1 : encoded.ids()[rows[i]]);
        yield encoded.dictionary();
      }
      case ConstantColumn constant -> {
        Arrays.setAll(rows, i -> Math.min(rows[i], 0));
        yield constant.value();
      }
    };
  }

  /** Replaces each entry of a non-empty array with one entry per element. */
  private static Entries expandElements(ArrayColumn array, Entries parent, int repetitionLevel) {
    int[] offsets = array.offsets();
    int count = 0;
    for (int row : parent.rows()) {
      count = Math.addExact(count, row < 0 ? 1 : Math.max(offsets[row + 1] - offsets[row], 1));
    }
    Entries result =
        new Entries(Heap.allocateInts(count), Heap.allocateInts(count), Heap.allocateInts(count));
    int index = 0;
    for (int i = 0; i < parent.rows().length; i++) {
      int row = parent.rows()[i];
      int length = row < 0 ? 0 : offsets[row + 1] - offsets[row];
      for (int element = 0; element < Math.max(length, 1); element++, index++) {
        result.repetitions()[index] = element == 0 ? parent.repetitions()[i] : repetitionLevel;
        result.definitions()[index] = parent.definitions()[i] + Math.min(length, 1);
        result.rows()[index] = length == 0 ? -1 : offsets[row] + element;
      }
    }
    return result;
  }
}
