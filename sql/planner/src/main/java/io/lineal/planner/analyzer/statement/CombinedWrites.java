package io.lineal.planner.analyzer.statement;

import io.lineal.core.table.TableTarget;
import io.lineal.planner.analyzer.query.QueryContext;
import io.lineal.planner.analyzer.query.SharedRelation;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Combines the writes of one table between two commits. Each dynamic overwrite nests a join above
 * the earlier rows. Consecutive ones act like one that writes their combined rows, which keeps the
 * nesting logarithmic in their number.
 */
final class CombinedWrites {
  /** Combined rows are stored once more, which a short script should not pay for. */
  private static final int GROUP_SIZE = 16;

  /** The rows of {@code GROUP_SIZE} to the power of {@code level} statements. */
  private record Write(SharedRelation rows, TableTarget target, int level) {}

  /** The last consecutive dynamic overwrites, after an entry for all earlier writes. */
  private final List<Write> writes = new ArrayList<>();

  private @Nullable SharedRelation combinedRows;

  /** Returns the rows that remain of {@code earlierRows} and {@code rows} together. */
  SharedRelation addWrite(
      SharedRelation earlierRows, SharedRelation rows, TableTarget target, QueryContext context) {
    if (!earlierRows.equals(combinedRows) || !areAssociative(writes.getLast().target(), target)) {
      writes.clear();
      writes.add(new Write(earlierRows, target, Integer.MAX_VALUE));
    }
    writes.add(new Write(rows, target, 0));
    while (writes.size() > GROUP_SIZE
        && writes.get(writes.size() - GROUP_SIZE).level() == writes.getLast().level()) {
      List<Write> group = writes.subList(writes.size() - GROUP_SIZE, writes.size());
      Write merged = new Write(applyWrites(group, context), target, group.getFirst().level() + 1);
      group.clear();
      writes.add(merged);
    }
    combinedRows = applyWrites(writes, context);
    return combinedRows;
  }

  private static boolean areAssociative(TableTarget first, TableTarget second) {
    return isDynamicOverwrite(first)
        && isDynamicOverwrite(second)
        && first.layout().equals(second.layout());
  }

  private static boolean isDynamicOverwrite(TableTarget target) {
    return target.mode() == TableTarget.WriteMode.OVERWRITE_PARTITIONS
        && target.clearedPartitions().isEmpty();
  }

  private static SharedRelation applyWrites(List<Write> group, QueryContext context) {
    SharedRelation result = group.getFirst().rows();
    for (Write write : group.subList(1, group.size())) {
      result =
          new SharedRelation(
              write.target().name(),
              new WriteContents(context)
                  .applyWrite(
                      result.createRead(context.registry()),
                      write.rows(),
                      write.target(),
                      Set.of()));
    }
    return result;
  }
}
