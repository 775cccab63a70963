package io.lineal.planner.draw;

import io.lineal.core.table.Catalog;
import io.lineal.planner.logical.ExtendedTable;
import io.lineal.planner.logical.ForwardingTable;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Scan;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.session.CacheState.RowKey;
import io.lineal.planner.session.CacheState.RowKeyLayout;
import io.lineal.planner.session.CacheState.SequenceKey;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The table of a cache, whose last columns have the keys that {@link StoredKeys} has computed. */
public record CachedTable(Catalog.Table table, String location, RowKeyLayout layout)
    implements ForwardingTable {
  static @Nullable CachedTable findTable(Catalog.Table table) {
    return switch (table) {
      case CachedTable cached -> cached;
      case ExtendedTable extended -> findTable(extended.table());
      default -> null;
    };
  }

  /** Returns the draws that the rows of the caches below {@code plan} have passed. */
  static List<SequenceKey> listSequences(LogicalNode plan) {
    return Lists.flatMap(
        Plans.listAllNodes(List.of(plan)).stream()
            .map(node -> node instanceof Scan scan ? findTable(scan.table()) : null)
            .filter(Objects::nonNull)
            .toList(),
        cached -> cached.layout.sequences());
  }

  /** Returns null if the draws of {@code sequence} must use the rows' positions in this table. */
  @Nullable RowKey findKey(DrawSequence sequence) {
    for (SequenceKey stored : layout.sequences()) {
      if (stored.function().equals(sequence.function()) && stored.seed() == sequence.seed()) {
        return stored.key();
      }
    }
    return layout.commonKey();
  }
}
