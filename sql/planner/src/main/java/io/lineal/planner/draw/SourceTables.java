package io.lineal.planner.draw;

import com.google.common.collect.Sets;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.planner.logical.JoinKind;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Aggregate;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.LogicalNode.Scan;
import io.lineal.planner.logical.LogicalNode.SharedRead;
import io.lineal.planner.logical.SharedPlan;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the tables from which the rows of a plan come, also through writes of other tables. */
final class SourceTables {
  private final Map<SharedPlan, Map<String, Set<SharedPlan>>> sourcesByWrite = new HashMap<>();

  /** Returns, for each such table, those of its writes that precede every read of the rows. */
  Map<String, Set<SharedPlan>> findSources(LogicalNode plan) {
    return findSources(plan, null);
  }

  /** Omits the target of a MERGE, which defines {@code address}. */
  private Map<String, Set<SharedPlan>> findSources(
      LogicalNode plan, @Nullable ColumnReference address) {
    Map<String, Set<SharedPlan>> sources = new HashMap<>();
    collectReads(plan, address, new HashSet<>(), sources);
    for (SharedPlan write : Lists.flatMap(sources.values(), writes -> writes)) {
      String writtenTable = Objects.requireNonNull(write.getWrite()).tableName();
      findInsertedSources(write)
          .forEach(
              (table, writes) -> {
                if (!table.equals(writtenTable)) {
                  sources.merge(
                      table, writes, (left, right) -> Set.copyOf(Sets.intersection(left, right)));
                }
              });
    }
    return sources;
  }

  /** Like {@link #findSources(LogicalNode)}, for the rows that {@code shared} inserts. */
  Map<String, Set<SharedPlan>> findInsertedSources(SharedPlan shared) {
    SharedPlan.Write write = Objects.requireNonNull(shared.getWrite());
    if (write.insertsRows() && !sourcesByWrite.containsKey(shared)) {
      sourcesByWrite.put(shared, findSources(shared.getPlan(), write.address()));
    }
    return sourcesByWrite.getOrDefault(shared, Map.of());
  }

  private static void collectReads(
      LogicalNode plan,
      @Nullable ColumnReference address,
      Set<SharedPlan> visited,
      Map<String, Set<SharedPlan>> sources) {
    if (address != null && plan.getDefinedColumns().contains(address)) {
      return;
    }
    switch (plan) {
      case Scan scan -> sources.putIfAbsent(scan.name(), new HashSet<>());
      case SharedRead read -> {
        SharedPlan.Write write = read.source().getWrite();
        if (write != null) {
          sources.computeIfAbsent(write.tableName(), _ -> new HashSet<>()).add(read.source());
        } else if (visited.add(read.source())) {
          collectReads(read.source().getPlan(), address, visited, sources);
        }
      }
      case Join join when !join.kind().emitsRightColumns() || join.kind() == JoinKind.SINGLE ->
          collectReads(join.left(), address, visited, sources);
      case Aggregate aggregate when aggregate.keys().isEmpty() -> {}
      default -> plan.getInputs().forEach(input -> collectReads(input, address, visited, sources));
    }
  }
}
