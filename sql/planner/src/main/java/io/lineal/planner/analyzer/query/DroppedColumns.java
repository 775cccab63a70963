package io.lineal.planner.analyzer.query;

import io.lineal.core.Digests;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.planner.logical.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Stores the columns that a draw input has dropped, because a later action may filter or sort by
 * one, as in {@code t.select(f("a")).sample(0.5).where("b = 0")}, and must get the same rows.
 */
final class DroppedColumns {
  private static final String NAME_PREFIX = "(dropped) ";

  private DroppedColumns() {}

  /** Returns the relation of {@code rows}, followed by its dropped columns. */
  static Relation appendColumns(FrameRows rows) {
    Set<ColumnReference> available = Set.copyOf(rows.getPlan().getColumns());
    List<String> names = new ArrayList<>();
    List<ColumnReference> columns = new ArrayList<>();
    for (int level = 0; level < rows.dropped().size(); level++) {
      for (NamedColumn named : rows.dropped().get(level)) {
        if (available.contains(named.column())) {
          names.add(formatName(level, named));
          columns.add(named.column());
        }
      }
    }
    return new Relation(
        rows.getPlan(),
        Lists.concat(
            rows.relation().namedColumns(),
            Relation.create(rows.getPlan(), names, columns).namedColumns()));
  }

  /**
   * Reverses {@link #appendColumns}. {@code original} and {@code stored} have different dropped
   * columns if a step below was cached for only one of them; the result has the common ones.
   */
  static FrameRows restoreColumns(Relation stored, FrameRows original) {
    List<NamedColumn> remaining = new ArrayList<>(stored.namedColumns());
    List<List<NamedColumn>> dropped = new ArrayList<>();
    for (List<NamedColumn> originals : original.dropped()) {
      List<NamedColumn> restored = new ArrayList<>();
      for (NamedColumn named : originals) {
        int index =
            Lists.map(remaining, NamedColumn::name).indexOf(formatName(dropped.size(), named));
        if (index >= 0) {
          restored.add(named.withColumn(remaining.remove(index).column()));
        }
      }
      dropped.add(restored);
    }
    remaining.removeIf(named -> named.name().startsWith(NAME_PREFIX));
    return new FrameRows(new Relation(stored.plan(), remaining), dropped);
  }

  /** A name can have a literal, which a redaction would miss after a prefix. */
  private static String formatName(int level, NamedColumn named) {
    return NAME_PREFIX
        + Digests.computeDigest(level + " " + named.column().type() + " " + named.name());
  }
}
