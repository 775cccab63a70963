package io.lineal.functions.aggregate;

import io.lineal.core.column.ArrayColumn;
import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.ColumnBuilder;
import io.lineal.core.column.Page;
import io.lineal.core.text.TextBuffer;
import io.lineal.core.type.DataType;
import io.lineal.core.type.TypeKind;
import io.lineal.functions.catalog.Binding;
import io.lineal.functions.kernel.Slice;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;

/** COLLECT_LIST, and STRING_AGG, which joins the list. The state is the list. */
final class ListAccumulator extends GroupedAccumulator {
  private final GroupLists lists = new GroupLists();
  private final ConstantArgument delimiter;
  private ColumnBuilder values;

  ListAccumulator(Binding binding) {
    super(binding);
    delimiter = new ConstantArgument(binding);
    values = ColumnBuilder.create(binding.argumentTypes().getFirst());
  }

  @Override
  void resizeGroups(int newCapacity) {
    lists.resizeGroups(newCapacity);
  }

  @Override
  void clearGroups(int groupCount) {
    lists.clearGroups(groupCount);
    values = ColumnBuilder.create(getInputType());
  }

  @Override
  void accumulateInput(int[] groupIds, Page arguments) {
    accumulateStates(groupIds, convertToStates(arguments));
  }

  @Override
  void accumulateStates(int[] groupIds, Page states) {
    delimiter.recordValue(states, 1);
    ArrayColumn arrays = (ArrayColumn) states.getColumn(0).flatten();
    int[] offsets = arrays.offsets();
    values.appendRange(arrays.elements(), offsets[0], offsets[states.rowCount()] - offsets[0]);
    for (int i = 0; i < states.rowCount(); i++) {
      for (int j = offsets[i]; j < offsets[i + 1]; j++) {
        lists.addEntry(groupIds[i]);
      }
    }
  }

  @Override
  public List<DataType> getStateTypes() {
    return delimiter.appendStateType(List.of(DataType.createArray(getInputType())));
  }

  @Override
  public Page convertToStates(Page arguments) {
    return delimiter.convertToStates(List.of(wrapInArrays(arguments.getColumn(0))), arguments);
  }

  @Override
  public Page getStates(int firstGroup, int count) {
    return delimiter.createStates(
        List.of(lists.getEntries(firstGroup, count).gatherArrays(values.build())));
  }

  @Override
  public Column getResults(int firstGroup, int count) {
    GroupLists.Entries entries = lists.getEntries(firstGroup, count);
    return binding.resultType().kind() == TypeKind.ARRAY
        ? entries.gatherArrays(values.build())
        : joinStrings(entries, count);
  }

  @Override
  public long getRetainedBytes() {
    return lists.getRetainedBytes() + values.getRetainedBytes();
  }

  private Column joinStrings(GroupLists.Entries entries, int count) {
    byte[] separator =
        delimiter.getValue() instanceof byte[] bytes
            ? bytes
            : Objects.toString(delimiter.getValue(), "").getBytes(StandardCharsets.UTF_8);
    BytesColumn strings = (BytesColumn) values.build();
    TextBuffer output = new TextBuffer(0);
    Slice value = new Slice();
    int[] offsets = new int[count + 1];
    boolean[] nulls = new boolean[count];
    for (int i = 0; i < count; i++) {
      int start = entries.offsets()[i];
      for (int j = start; j < entries.offsets()[i + 1]; j++) {
        output.appendBytes(separator, 0, j > start ? separator.length : 0);
        value.setValue(strings, entries.entries()[j]).appendTo(output);
      }
      offsets[i + 1] = output.getLength();
      nulls[i] = start == entries.offsets()[i + 1];
    }
    return new BytesColumn(count, output.getBytes(), offsets, nulls);
  }
}
