package io.lineal.functions.aggregate;

import io.lineal.core.column.ArrayColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.Page;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.type.DataType;
import io.lineal.functions.catalog.Binding;
import io.lineal.functions.expression.Columns;
import io.lineal.functions.expression.Ordering;
import io.lineal.functions.expression.Selections;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate that keeps the non-null values of its first argument. Its state is an array of them,
 * optionally an array of their frequencies, and the constant second argument if there is one.
 */
abstract class CollectingAccumulator extends GroupedAccumulator {
  final GroupLists lists = new GroupLists();
  private final boolean hasFrequencies;
  private final @Nullable DataType parameterType;
  private @Nullable FlatColumn parameter;

  CollectingAccumulator(Binding binding, boolean hasFrequencies) {
    super(binding);
    this.hasFrequencies = hasFrequencies;
    parameterType = binding.argumentTypes().size() > 1 ? binding.argumentTypes().get(1) : null;
  }

  abstract void addValue(int group, Column column, int row, long frequency);

  /** Returns the state arrays of the given entries. */
  abstract List<Column> gatherStates(GroupLists.Entries entries);

  /** Returns the boxed second argument, or null if it is absent, NULL or not seen yet. */
  final @Nullable Object getParameter() {
    return parameterType == null || parameter == null
        ? null
        : JavaValues.getValue(parameterType, parameter, 0);
  }

  @Override
  final void resizeGroups(int newCapacity) {
    lists.resizeGroups(newCapacity);
  }

  @Override
  final void accumulateInput(int[] groupIds, Page arguments) {
    recordParameter(arguments, 1);
    Column values = arguments.getColumn(0);
    for (int i = 0; i < arguments.rowCount(); i++) {
      if (!values.isNull(i)) {
        addValue(groupIds[i], values, i, 1);
      }
    }
  }

  @Override
  final void accumulateStates(int[] groupIds, Page states) {
    recordParameter(states, hasFrequencies ? 2 : 1);
    ArrayColumn values = (ArrayColumn) states.getColumn(0).flatten();
    ArrayColumn frequencies = hasFrequencies ? (ArrayColumn) states.getColumn(1).flatten() : null;
    long[] counts = frequencies == null ? new long[0] : Columns.getLongs(frequencies.elements());
    for (int i = 0; i < states.rowCount(); i++) {
      int start = values.offsets()[i];
      for (int j = start; j < values.offsets()[i + 1]; j++) {
        addValue(
            groupIds[i],
            values.elements(),
            j,
            frequencies == null ? 1 : counts[frequencies.offsets()[i] + j - start]);
      }
    }
  }

  @Override
  public final List<DataType> getStateTypes() {
    List<DataType> types = new ArrayList<>(List.of(DataType.createArray(getInputType())));
    if (hasFrequencies) {
      types.add(DataType.createArray(DataType.BIGINT));
    }
    if (parameterType != null) {
      types.add(parameterType);
    }
    return types;
  }

  @Override
  public final Page convertToStates(Page arguments) {
    int rowCount = arguments.rowCount();
    int[] offsets = new int[rowCount + 1];
    for (int i = 0; i < rowCount; i++) {
      offsets[i + 1] = offsets[i] + (arguments.getColumn(0).isNull(i) ? 0 : 1);
    }
    int[] rows = Selections.selectAll(rowCount);
    int valueCount =
        Selections.removeFlagged(rows, rowCount, Columns.getNulls(arguments.getColumn(0)));
    List<Column> columns = new ArrayList<>();
    columns.add(
        new ArrayColumn(
            rowCount, arguments.getColumn(0).gatherRows(rows, 0, valueCount), offsets, null));
    if (hasFrequencies) {
      columns.add(new ArrayColumn(rowCount, Columns.createConstant(1, valueCount), offsets, null));
    }
    if (parameterType != null) {
      columns.add(arguments.getColumn(1));
    }
    return new Page(rowCount, columns.toArray(Column[]::new));
  }

  @Override
  public final Page getStates(int firstGroup, int count) {
    List<Column> columns = new ArrayList<>(gatherStates(lists.getEntries(firstGroup, count)));
    if (parameterType != null) {
      columns.add(
          parameter == null
              ? Columns.createNulls(parameterType, count)
              : new ConstantColumn(count, parameter));
    }
    return new Page(count, columns.toArray(Column[]::new));
  }

  private void recordParameter(Page page, int columnIndex) {
    if (parameterType == null) {
      return;
    }
    Column column = page.getColumn(columnIndex);
    for (int i = 0; i < (column instanceof ConstantColumn ? 1 : page.rowCount()); i++) {
      if (column.isNull(i)) {
        continue;
      }
      if (parameter == null) {
        parameter = column.gatherRows(new int[] {i}, 0, 1).flatten();
      } else if (Ordering.compareValues(parameterType, parameter, 0, column, i) != 0) {
        throw new LinealException(
            ErrorCode.INVALID_FUNCTION_ARGUMENT,
            "The second argument of an aggregate must be a constant, but it is both %s and %s"
                .formatted(getParameter(), JavaValues.getValue(parameterType, column, i)));
      }
    }
  }
}
