package io.lineal.planner.draw;

import com.google.common.collect.Sets;
import io.lineal.core.plan.Expression.Call;
import io.lineal.planner.logical.JoinKind;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.LogicalNode.Scan;
import io.lineal.planner.logical.LogicalNode.SharedRead;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.SharedPlan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Refuses two calls of one sequence between which the script removes rows of a table and inserts
 * rows with other keys that can replace them.
 */
final class ReplacedRows {
  /** A call over {@code rows}, which depend on {@code earlierWrites}. */
  private record Draw(Call call, KeyedPlan rows, Set<SharedPlan> earlierWrites) {}

  /**
   * @param origins of the keys that {@code input} has once it is written
   * @param copiesByTable for each table whose rows reach {@code input}, the writes that they pass
   */
  private record WrittenRows(
      KeyedPlan input,
      KeyOrigins origins,
      Set<SharedPlan> earlierWrites,
      Map<String, Set<SharedPlan>> copiesByTable) {}

  private final List<Draw> draws = new ArrayList<>();
  private final Map<SharedPlan, WrittenRows> rowsByWrite = new HashMap<>();
  private final List<KeyOrigins> joinOrigins = new ArrayList<>();

  /** Must be called for a write before the calls and writes that depend on it are registered. */
  void addWrite(SharedPlan write, KeyedPlan input, KeyOrigins origins) {
    Map<String, Set<SharedPlan>> copiesByTable = new HashMap<>();
    collectCopies(input.plan(), getWrite(write), new HashSet<>(), copiesByTable);
    rowsByWrite.put(write, new WrittenRows(input, origins, findWrites(input), copiesByTable));
  }

  /** Registers a join whose keys derive from those of both inputs. */
  void addJoin(KeyOrigins origins) {
    joinOrigins.add(origins);
  }

  /** Registers a call over {@code rows}, and compares it with the other calls. */
  void addCall(Call call, KeyedPlan rows) {
    Draw draw = new Draw(call, rows, findWrites(rows));
    // Calls are not registered in the order of their statements.
    for (Draw other : draws) {
      checkWritesBetween(other, draw);
      checkWritesBetween(draw, other);
    }
    draws.add(draw);
  }

  private void checkWritesBetween(Draw first, Draw second) {
    if (second.rows().earlierCalls().contains(first.call().volatilePosition())) {
      return;
    }
    boolean repeatsView =
        Objects.equals(first.call().volatilePosition(), second.call().volatilePosition());
    Set<SharedPlan> writes = Sets.difference(second.earlierWrites(), first.earlierWrites());
    for (SharedPlan insertion : Sets.filter(writes, write -> getWrite(write).insertsRows())) {
      List<WrittenRows> copies = findRestoredCopies(insertion, first, second);
      boolean changesJoin = repeatsView && changesJoinKeys(insertion, first, second);
      if (copies.isEmpty() && !changesJoin) {
        continue;
      }
      for (SharedPlan removal : Sets.filter(writes, write -> removesRowsBefore(write, insertion))) {
        if (changesJoin
            || copies.stream().anyMatch(copy -> !copy.earlierWrites().contains(removal))) {
          throw RepeatedSeeds.createChangedKeysError(second.call());
        }
      }
    }
  }

  /** Returns the copies of the rows of {@code first} that {@code second} reads with other keys. */
  private List<WrittenRows> findRestoredCopies(SharedPlan insertion, Draw first, Draw second) {
    Set<SharedPlan> copies =
        getRows(insertion).copiesByTable().getOrDefault(getWrite(insertion).tableName(), Set.of());
    // An overwrite keeps the keys of its input, so only an appended copy can have changed them.
    Set<SharedPlan> appends =
        getWrite(insertion).keepsRows()
            ? Set.of(insertion)
            : Sets.filter(copies, copy -> getWrite(copy).keepsRows());
    if (copies.isEmpty() || appends.stream().noneMatch(write -> addsKeys(write, first, second))) {
      return List.of();
    }
    return copies.stream()
        .map(this::getRows)
        // Rows that are selected by a copy's draws are independent of the earlier call.
        .filter(
            copy ->
                copy.input().earlierCalls().isEmpty()
                    || copy.origins().sharesSourceWith(getRows(insertion).input().origins()))
        .filter(copy -> copy.input().origins().sharesSourceWith(first.rows().origins()))
        .toList();
  }

  /** A row that replaces another changes the keys of its matches, whatever its source is. */
  private boolean changesJoinKeys(SharedPlan insertion, Draw first, Draw second) {
    return joinOrigins.stream().anyMatch(getRows(insertion).origins()::sharesSourceWith)
        && addsKeys(insertion, first, second)
        && first.rows().origins().sharesSourceWith(second.rows().origins());
  }

  private boolean addsKeys(SharedPlan write, Draw first, Draw second) {
    KeyOrigins origins = getRows(write).origins();
    return origins.sharesSourceWith(second.rows().origins())
        && !origins.sharesSourceWith(first.rows().origins());
  }

  private boolean removesRowsBefore(SharedPlan removal, SharedPlan insertion) {
    SharedPlan.Write write = getWrite(removal);
    // A MERGE inserts only rows without a match, so they do not replace those that it deletes.
    return write.removesRows()
        && write.tableName().equals(getWrite(insertion).tableName())
        && (removal.equals(insertion)
            ? write.address() == null
            : !getRows(removal).earlierWrites().contains(insertion));
  }

  /** Adds the tables and writes whose rows {@code plan} passes to {@code write}. */
  private void collectCopies(
      LogicalNode plan,
      SharedPlan.Write write,
      Set<SharedPlan> visited,
      Map<String, Set<SharedPlan>> copiesByTable) {
    switch (plan) {
      case Scan scan ->
          copiesByTable.putIfAbsent(scan.name().toLowerCase(Locale.ROOT), new HashSet<>());
      case SharedRead read when read.source().getWrite() != null ->
          collectWrittenCopies(read.source(), write, copiesByTable);
      case SharedRead read -> {
        if (visited.add(read.source())) {
          collectCopies(read.source().getPlan(), write, visited, copiesByTable);
        }
      }
      case Join join when join.kind() == JoinKind.SEMI || join.kind() == JoinKind.ANTI ->
          collectCopies(join.left(), write, visited, copiesByTable);
      default ->
          plan.getInputs().forEach(input -> collectCopies(input, write, visited, copiesByTable));
    }
  }

  private void collectWrittenCopies(
      SharedPlan source, SharedPlan.Write write, Map<String, Set<SharedPlan>> copiesByTable) {
    String sourceTable = getWrite(source).tableName();
    // The rows that a MERGE reads from its target keep their keys.
    if (write.keepsRows() && sourceTable.equals(write.tableName())) {
      return;
    }
    copiesByTable.putIfAbsent(sourceTable, new HashSet<>());
    getRows(source)
        .copiesByTable()
        .forEach(
            (table, earlierCopies) -> {
              if (getWrite(source).insertsRows() && !table.equals(sourceTable)) {
                copiesByTable
                    .computeIfAbsent(table, _ -> new HashSet<>())
                    .addAll(Sets.union(earlierCopies, Set.of(source)));
              }
            });
  }

  private Set<SharedPlan> findWrites(KeyedPlan rows) {
    return Set.copyOf(
        Lists.filter(Plans.listSharedPlans(List.of(rows.plan())), rowsByWrite::containsKey));
  }

  private WrittenRows getRows(SharedPlan write) {
    return Objects.requireNonNull(rowsByWrite.get(write));
  }

  private static SharedPlan.Write getWrite(SharedPlan write) {
    return Objects.requireNonNull(write.getWrite());
  }
}
