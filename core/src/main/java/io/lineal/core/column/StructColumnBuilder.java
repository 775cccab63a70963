package io.lineal.core.column;

import java.util.List;

/** Builds a {@link StructColumn}: append one value to each field, then call {@link #finishRow}. */
public final class StructColumnBuilder extends ColumnBuilder {
  private final List<ColumnBuilder> fieldBuilders;

  StructColumnBuilder(List<ColumnBuilder> fieldBuilders) {
    this.fieldBuilders = fieldBuilders;
  }

  public ColumnBuilder getFieldBuilder(int index) {
    return fieldBuilders.get(index);
  }

  public void finishRow() {
    reserveRows(1);
    rowCount++;
  }

  @Override
  public StructColumn build() {
    return new StructColumn(
        rowCount, fieldBuilders.stream().<Column>map(ColumnBuilder::build).toList(), nulls);
  }

  @Override
  public void clear() {
    super.clear();
    fieldBuilders.forEach(ColumnBuilder::clear);
  }

  @Override
  void resizeValues(int newCapacity) {}

  @Override
  void writeEmptyValue() {
    fieldBuilders.forEach(ColumnBuilder::appendNull);
  }

  @Override
  void writeRange(FlatColumn source, int start, int count) {
    for (int i = 0; i < fieldBuilders.size(); i++) {
      fieldBuilders.get(i).appendRange(((StructColumn) source).fields().get(i), start, count);
    }
  }
}
