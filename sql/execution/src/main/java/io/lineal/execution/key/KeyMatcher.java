package io.lineal.execution.key;

import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.DictionaryColumn;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.PackedStrings;
import io.lineal.core.column.Page;
import io.lineal.core.column.ValueOrder;
import io.lineal.core.type.DataType;
import io.lineal.functions.expression.Selections;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Compares rows with the stored keys of their candidate groups, a column at a time. */
final class KeyMatcher {
  private final List<DataType> keyTypes;
  private int[] mismatches = new int[16];
  private int mismatchCount;
  private int[] storageIndexes = new int[0];
  private long[] differences = new long[0];
  private int[] longPositions = new int[0];

  KeyMatcher(List<DataType> keyTypes) {
    this.keyTypes = keyTypes;
  }

  /**
   * Compares each of {@code rows[0 .. count)} with the stored key {@code groupIds[row]}.
   *
   * @return the number of {@link #getMismatch mismatches}; a row counts once per differing column
   */
  int findMismatches(Page keys, Page storedKeys, int[] rows, int count, int[] groupIds) {
    mismatchCount = 0;
    for (int i = 0; i < keyTypes.size() && count > 0; i++) {
      Column column = keys.getColumn(i);
      FlatColumn stored = (FlatColumn) storedKeys.getColumn(i);
      if (column instanceof ConstantColumn(_, LongColumn value)
          && stored instanceof LongColumn storedLongs) {
        matchConstant(value, storedLongs, rows, count, groupIds);
      } else if (stored instanceof LongColumn storedLongs) {
        matchLongs((LongColumn) column.flatten(), storedLongs, rows, count, groupIds);
      } else if (stored instanceof BytesColumn storedStrings) {
        matchStrings(column, storedStrings, rows, count, groupIds);
      } else {
        matchValues(keyTypes.get(i), column, stored, rows, count, groupIds);
      }
    }
    return mismatchCount;
  }

  int getMismatch(int index) {
    return mismatches[index];
  }

  boolean isEqual(Page keys, int row, Page storedKeys, int groupId) {
    for (int i = 0; i < keyTypes.size(); i++) {
      if (!isEqual(keyTypes.get(i), keys.getColumn(i), row, storedKeys.getColumn(i), groupId)) {
        return false;
      }
    }
    return true;
  }

  static boolean isEqual(DataType type, Column left, int leftRow, Column right, int rightRow) {
    if (left.isNull(leftRow) || right.isNull(rightRow)) {
      return left.isNull(leftRow) == right.isNull(rightRow);
    }
    if (Column.getBase(left) instanceof BytesColumn first
        && Column.getBase(right) instanceof BytesColumn second
        && haveOnePattern(first, second)) {
      return arePackedRowsEqual(
          first, Column.getBaseRow(left, leftRow), second, Column.getBaseRow(right, rightRow));
    }
    return ValueOrder.compareValues(type, left, leftRow, right, rightRow) == 0;
  }

  private static boolean haveOnePattern(BytesColumn left, BytesColumn right) {
    PackedStrings first = left.getPacked();
    PackedStrings second = right.getPacked();
    return first != null && second != null && first.pattern().equals(second.pattern());
  }

  private static boolean arePackedRowsEqual(
      BytesColumn left, int leftRow, BytesColumn right, int rightRow) {
    return left.isNull(leftRow) == right.isNull(rightRow)
        && getPacked(left).isEqual(leftRow, getPacked(right), rightRow);
  }

  private static PackedStrings getPacked(BytesColumn column) {
    return Objects.requireNonNull(column.getPacked());
  }

  private void matchLongs(
      LongColumn column, LongColumn stored, int[] rows, int count, int[] groupIds) {
    long[] values = column.values();
    long[] storedValues = stored.values();
    // NULL is stored as 0, so equal values need their flags compared only if they are 0.
    boolean hasNulls = column.mayHaveNulls() || stored.mayHaveNulls();
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      int groupId = groupIds[row];
      long value = values[row];
      if (value != storedValues[groupId]
          || (hasNulls && value == 0 && column.isNull(row) != stored.isNull(groupId))) {
        addMismatch(row);
      }
    }
  }

  private void matchConstant(
      LongColumn constant, LongColumn stored, int[] rows, int count, int[] groupIds) {
    long value = constant.values()[0];
    boolean isNull = constant.isNull(0);
    long[] storedValues = stored.values();
    for (int i = 0; i < count; i++) {
      int groupId = groupIds[rows[i]];
      if (value != storedValues[groupId] || isNull != stored.isNull(groupId)) {
        addMismatch(rows[i]);
      }
    }
  }

  private void matchStrings(
      Column column, BytesColumn stored, int[] rows, int count, int[] groupIds) {
    BytesColumn strings = (BytesColumn) Column.getBase(column);
    int[] indexes = getStorageIndexes(column, rows, count);
    if (haveOnePattern(strings, stored)) {
      matchPacked(strings, indexes, stored, rows, count, groupIds);
    } else if (strings.rowCount() == 1 && strings.isNull(0)) {
      for (int i = 0; i < count; i++) {
        if (!stored.isNull(groupIds[rows[i]])) {
          addMismatch(rows[i]);
        }
      }
    } else if (!strings.hasText() && count < strings.rowCount() / 2) {
      BytesColumn selected = strings.gatherRows(indexes, 0, count);
      matchText(selected, Selections.selectAll(count), stored, rows, count, groupIds);
    } else {
      matchText(strings, indexes, stored, rows, count, groupIds);
    }
  }

  /** NULL has fields of zeros, and an outlier's are no value, so such rows are compared singly. */
  private void matchPacked(
      BytesColumn strings,
      int[] indexes,
      BytesColumn stored,
      int[] rows,
      int count,
      int[] groupIds) {
    PackedStrings values = getPacked(strings);
    PackedStrings storedValues = getPacked(stored);
    if (differences.length < count) {
      differences = new long[rows.length];
    }
    Arrays.fill(differences, 0, count, 0);
    for (int field = 0; field < values.fields().length; field++) {
      addDifferences(
          values.fields()[field], indexes, storedValues.fields()[field], rows, count, groupIds);
    }
    addFlags(strings.nulls(), indexes, count);
    addFlags(values.outlierFlags(), indexes, count);
    addStoredFlags(stored.nulls(), rows, count, groupIds);
    addStoredFlags(storedValues.outlierFlags(), rows, count, groupIds);
    for (int i = 0; i < count; i++) {
      if (differences[i] != 0
          && !arePackedRowsEqual(strings, indexes[i], stored, groupIds[rows[i]])) {
        addMismatch(rows[i]);
      }
    }
  }

  private void addDifferences(
      long[] values, int[] indexes, long[] storedValues, int[] rows, int count, int[] groupIds) {
    long[] target = differences;
    for (int i = 0; i < count; i++) {
      target[i] |= values[indexes[i]] ^ storedValues[groupIds[rows[i]]];
    }
  }

  private void addFlags(boolean @Nullable [] flags, int[] indexes, int count) {
    long[] target = differences;
    for (int i = 0; flags != null && i < count; i++) {
      target[i] |= flags[indexes[i]] ? 1 : 0;
    }
  }

  private void addStoredFlags(boolean @Nullable [] flags, int[] rows, int count, int[] groupIds) {
    long[] target = differences;
    for (int i = 0; flags != null && i < count; i++) {
      target[i] |= flags[groupIds[rows[i]]] ? 1 : 0;
    }
  }

  private void matchText(
      BytesColumn strings,
      int[] indexes,
      BytesColumn stored,
      int[] rows,
      int count,
      int[] groupIds) {
    int longCount = matchStringHeads(strings, indexes, stored, rows, count, groupIds);
    int[] offsets = strings.offsets();
    int[] storedOffsets = stored.offsets();
    for (int i = 0; i < longCount; i++) {
      int index = indexes[longPositions[i]];
      int row = rows[longPositions[i]];
      int groupId = groupIds[row];
      if (!Arrays.equals(
          strings.bytes(),
          offsets[index],
          offsets[index + 1],
          stored.bytes(),
          storedOffsets[groupId],
          storedOffsets[groupId + 1])) {
        addMismatch(row);
      }
    }
  }

  /**
   * Compares the lengths and the first 7 bytes, and writes the positions of longer strings to
   * longPositions. Its branches are predictable, so the cache misses of many rows overlap.
   */
  private int matchStringHeads(
      BytesColumn strings,
      int[] indexes,
      BytesColumn stored,
      int[] rows,
      int count,
      int[] groupIds) {
    boolean hasNulls = strings.mayHaveNulls() || stored.mayHaveNulls();
    int longCount = 0;
    for (int i = 0; i < count; i++) {
      int index = indexes[i];
      int groupId = groupIds[rows[i]];
      int length = strings.getLength(index);
      int headLength = Math.min(length, Long.BYTES - 1);
      if (length != stored.getLength(groupId)
          || Hashes.readShortValue(strings.bytes(), strings.offsets()[index], headLength)
              != Hashes.readShortValue(stored.bytes(), stored.offsets()[groupId], headLength)
          || (hasNulls && strings.isNull(index) != stored.isNull(groupId))) {
        addMismatch(rows[i]);
      }
      longPositions[longCount] = i;
      longCount += (headLength - length) >>> 31;
    }
    return longCount;
  }

  /** Returns the index of each of {@code rows} in the flat column that stores its value. */
  private int[] getStorageIndexes(Column column, int[] rows, int count) {
    if (storageIndexes.length < count) {
      storageIndexes = new int[rows.length];
      longPositions = new int[rows.length];
    }
    if (column instanceof DictionaryColumn encoded) {
      for (int i = 0; i < count; i++) {
        storageIndexes[i] = encoded.ids()[rows[i]];
      }
    } else if (column instanceof ConstantColumn) {
      Arrays.fill(storageIndexes, 0, count, 0);
    } else {
      return rows;
    }
    return storageIndexes;
  }

  private void matchValues(
      DataType type, Column column, FlatColumn stored, int[] rows, int count, int[] groupIds) {
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      if (ValueOrder.compareValues(type, column, row, stored, groupIds[row]) != 0) {
        addMismatch(row);
      }
    }
  }

  private void addMismatch(int row) {
    if (mismatchCount == mismatches.length) {
      mismatches = Arrays.copyOf(mismatches, 2 * mismatchCount);
    }
    mismatches[mismatchCount++] = row;
  }
}
