package io.lineal.planner.statistics;

import io.lineal.core.column.Column;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.Page;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.table.Catalog;
import io.lineal.core.table.TableScan;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;

/** The sampled rows of some files, of which it reads each column once. */
final class PilotSample {
  private static final int RANGE_COUNT = 64;
  private static final int ROWS_PER_RANGE = 1024;

  private final Catalog catalog;
  private final TableScan scan;

  /** By field, a page of that one column for each range. */
  private final Map<Integer, List<Page>> rangesByField = new HashMap<>();

  PilotSample(Catalog catalog, TableScan scan) {
    this.catalog = catalog;
    this.scan = scan;
  }

  /** Returns the non-empty ranges, with the table's schema. Only {@code columns} have values. */
  List<Page> readRanges(Set<ColumnReference> columns) {
    List<Integer> fields = Lists.map(columns, ColumnReference::index);
    loadFields(Lists.filter(fields, field -> !rangesByField.containsKey(field)));
    // Without a column, the rows are those of the columns that were read before.
    List<List<Page>> sources =
        Lists.map(
            fields.isEmpty() ? rangesByField.keySet() : fields,
            field -> Objects.requireNonNull(rangesByField.get(field)));
    int rangeCount = sources.stream().mapToInt(List::size).min().orElse(0);
    return IntStream.range(0, rangeCount)
        .mapToObj(range -> combineColumns(fields, Lists.map(sources, pages -> pages.get(range))))
        .filter(page -> page.rowCount() > 0)
        .toList();
  }

  private void loadFields(List<Integer> fields) {
    if (fields.isEmpty()) {
      return;
    }
    List<Page> ranges = catalog.sampleRanges(scan.withColumns(fields), RANGE_COUNT, ROWS_PER_RANGE);
    for (int i = 0; i < fields.size(); i++) {
      List<Integer> index = List.of(i);
      rangesByField.put(
          fields.get(i),
          Lists.map(ranges, range -> range.rowCount() == 0 ? range : range.selectColumns(index)));
    }
  }

  /** Columns with very long values have fewer rows than others. */
  private Page combineColumns(List<Integer> fields, List<Page> pages) {
    int rowCount = pages.stream().mapToInt(Page::rowCount).min().orElseThrow();
    Column[] columns = new Column[rowCount == 0 ? 0 : scan.schema().size()];
    Arrays.fill(columns, new ConstantColumn(rowCount, JavaValues.createColumn(Expressions.FALSE)));
    for (int i = 0; i < fields.size() && rowCount > 0; i++) {
      columns[fields.get(i)] = pages.get(i).copyRange(0, rowCount).getColumn(0);
    }
    return new Page(rowCount, columns);
  }
}
