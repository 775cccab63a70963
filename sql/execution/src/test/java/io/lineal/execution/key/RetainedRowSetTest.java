package io.lineal.execution.key;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.column.Column;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.Page;
import io.lineal.core.type.DataType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RetainedRowSetTest {
  private static final List<DataType> TYPES = List.of(DataType.BIGINT, DataType.STRING);

  @Test
  void separatesDuplicatesFromRowsThatDifferOnlyInAStringColumn() {
    Random random = new Random(1);
    RetainedRowSet set = new RetainedRowSet(TYPES);
    Set<List<Object>> expected = new LinkedHashSet<>();
    List<List<Object>> actual = new ArrayList<>();
    long nextKey = 0;
    for (int pageIndex = 0; pageIndex < 60; pageIndex++) {
      List<List<Object>> rows = new ArrayList<>();
      for (int count = 1 + random.nextInt(5000); count > 0; count--) {
        long key =
            switch (random.nextInt(100)) {
              case 0 -> 0;
              case 1, 2 -> nextKey - random.nextInt(3);
              case 3 -> random.nextLong(nextKey + 1);
              default -> ++nextKey;
            };
        rows.add(List.of(key, "s" + random.nextInt(2)));
      }
      expected.addAll(rows);
      int[] newRows = new int[rows.size()];
      int newCount = set.addRows(createPage(rows), newRows);
      Arrays.stream(newRows, 0, newCount).forEach(row -> actual.add(rows.get(row)));
    }
    assertThat(actual.equals(List.copyOf(expected))).isTrue();
  }

  @Test
  void refusesAPageWhoseFixedWidthColumnsAreAllEqual() {
    RetainedRowSet set = new RetainedRowSet(TYPES);
    Page page =
        createPage(IntStream.range(0, 1000).mapToObj(i -> List.<Object>of(7L, "s" + i)).toList());

    assertThat(set.addRows(page, new int[1000])).isEqualTo(-1);
    assertThat(set.getPages()).isEmpty();
  }

  private static Page createPage(List<List<Object>> rows) {
    Column[] columns = new Column[TYPES.size()];
    Arrays.setAll(
        columns,
        i -> JavaValues.createColumn(TYPES.get(i), rows.stream().map(row -> row.get(i)).toList()));
    return new Page(rows.size(), columns);
  }
}
