package io.lineal.planner.analyzer.query;

import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.Ordering;
import java.util.List;
import java.util.Map;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;

/** An item of ORDER BY. As in Spark, NULL is the smallest value unless the item says otherwise. */
record SortItem(SqlNode key, boolean descending, boolean nullsFirst) {
  static SortItem parse(SqlNode node) {
    return switch (node.getKind()) {
      case DESCENDING -> new SortItem(((SqlCall) node).operand(0), true, false);
      case NULLS_FIRST, NULLS_LAST -> {
        SortItem item = parse(((SqlCall) node).operand(0));
        yield new SortItem(item.key(), item.descending(), node.getKind() == SqlKind.NULLS_FIRST);
      }
      default -> new SortItem(node, false, true);
    };
  }

  static List<Ordering> createOrderings(List<SortItem> items, List<ColumnReference> columns) {
    Map<ColumnReference, SortItem> firstItems = Lists.zipToMap(columns, items);
    return Lists.map(
        firstItems.entrySet(),
        entry ->
            new Ordering(
                entry.getKey(), entry.getValue().descending(), entry.getValue().nullsFirst()));
  }
}
