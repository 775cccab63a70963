package io.lineal.planner.analyzer.query;

import io.lineal.planner.logical.Lists;
import io.lineal.planner.parser.SqlErrors;
import java.util.List;
import java.util.Objects;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlWindow;

/** Resolves references to the WINDOW clause. */
final class NamedWindows {
  private NamedWindows() {}

  /** Replaces a reference by the named window; a definition sees only the ones before it. */
  static SqlWindow resolveWindow(SqlNode window, List<SqlNode> definitions) {
    SqlIdentifier name =
        window instanceof SqlWindow specification
            ? specification.getRefName()
            : (SqlIdentifier) window;
    if (name == null) {
      return (SqlWindow) window;
    }
    List<Integer> indexes =
        Lists.findIndexes(
            definitions,
            item ->
                Objects.requireNonNull(((SqlWindow) item).getDeclName())
                    .getSimple()
                    .equalsIgnoreCase(name.getSimple()));
    if (indexes.size() != 1) {
      throw SqlErrors.createInvalid(name, "WINDOW must define '" + name.getSimple() + "' once");
    }
    SqlWindow base =
        resolveWindow(
            definitions.get(indexes.getFirst()), definitions.subList(0, indexes.getFirst()));
    if (!(window instanceof SqlWindow refinement)) {
      return base;
    }
    if (!refinement.getPartitionList().isEmpty()
        || (!refinement.getOrderList().isEmpty() && !base.getOrderList().isEmpty())) {
      throw SqlErrors.createInvalid(
          window,
          "A window cannot override PARTITION BY or ORDER BY of '" + name.getSimple() + "'");
    }
    SqlWindow merged =
        (SqlWindow)
            (refinement.getLowerBound() == null ? base : refinement)
                .clone(window.getParserPosition());
    merged.setPartitionList(base.getPartitionList());
    merged.setOrderList(
        refinement.getOrderList().isEmpty() ? base.getOrderList() : refinement.getOrderList());
    return merged;
  }
}
