package io.lineal.functions.aggregate;

import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.ColumnBuilder;
import io.lineal.core.text.TextBuffer;
import io.lineal.core.type.TypeKind;
import io.lineal.functions.catalog.Binding;
import io.lineal.functions.kernel.Slice;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;

/** COLLECT_LIST, and STRING_AGG, which joins the list. */
final class ListAccumulator extends CollectingAccumulator {
  private ColumnBuilder values;

  ListAccumulator(Binding binding) {
    super(binding, false);
    values = ColumnBuilder.create(binding.argumentTypes().getFirst());
  }

  @Override
  void clearGroups(int groupCount) {
    lists.clearGroups(groupCount);
    values = ColumnBuilder.create(getInputType());
  }

  @Override
  void addValue(int group, Column column, int row, long frequency) {
    values.appendRow(column, row);
    lists.addEntry(group);
  }

  @Override
  List<Column> gatherStates(GroupLists.Entries entries) {
    return List.of(entries.gatherArrays(values.build()));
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
    byte[] delimiter = Objects.toString(getParameter(), "").getBytes(StandardCharsets.UTF_8);
    BytesColumn strings = (BytesColumn) values.build();
    TextBuffer output = new TextBuffer(0);
    Slice value = new Slice();
    int[] offsets = new int[count + 1];
    boolean[] nulls = new boolean[count];
    for (int i = 0; i < count; i++) {
      int start = entries.offsets()[i];
      for (int j = start; j < entries.offsets()[i + 1]; j++) {
        output.appendBytes(delimiter, 0, j > start ? delimiter.length : 0);
        value.setValue(strings, entries.entries()[j]).appendTo(output);
      }
      offsets[i + 1] = output.getLength();
      nulls[i] = start == entries.offsets()[i + 1];
    }
    return new BytesColumn(count, output.getBytes(), offsets, nulls);
  }
}
