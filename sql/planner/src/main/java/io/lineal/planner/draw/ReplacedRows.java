package io.lineal.planner.draw;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.lineal.core.expression.Expression.Call;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.SharedPlan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Refuses two calls of one sequence unless it is shown that the writes between them neither change
 * the key of a row nor replace a row by its copy, which has another key.
 */
final class ReplacedRows {
  /** A call over {@code rows}, which depend on {@code earlierWrites}. */
  private record Draw(
      Call call,
      KeyedPlan rows,
      Set<SharedPlan> earlierWrites,
      Map<String, Set<SharedPlan>> writesBySource) {}

  private final List<Draw> draws = new ArrayList<>();
  private final Map<SharedPlan, KeyOrigins> originsByWrite = new HashMap<>();
  private final SourceTables sourceTables = new SourceTables();

  /** Must be called for a write before the calls that depend on it are registered. */
  void addWrite(SharedPlan write, KeyOrigins origins) {
    originsByWrite.put(write, origins);
  }

  /** Registers a call over {@code rows}, and compares it with the other calls. */
  void addCall(Call call, KeyedPlan rows) {
    List<SharedPlan> writes =
        Lists.filter(Plans.listSharedPlans(List.of(rows.plan())), originsByWrite::containsKey);
    Draw draw = new Draw(call, rows, Set.copyOf(writes), sourceTables.findSources(rows.plan()));
    // Calls are not registered in the order of their statements.
    for (Draw other : draws) {
      checkWritesBetween(other, draw);
      checkWritesBetween(draw, other);
    }
    draws.add(draw);
  }

  private void checkWritesBetween(Draw first, Draw second) {
    KeyedPlan rows = second.rows();
    Set<SharedPlan> allWrites = Sets.difference(second.earlierWrites(), first.earlierWrites());
    boolean derivesKeys = derivesKeysAgain(first, second);
    Set<SharedPlan> writes =
        derivesKeys ? allWrites : findWritesSinceCopy(first, second, allWrites);
    if (writes.isEmpty() || rows.earlierCalls().contains(first.call().callId())) {
      return;
    }
    Set<String> readTables =
        Sets.union(
            RepeatedOrderings.findReadTables(first.rows().plan()),
            Set.copyOf(Lists.map(first.earlierWrites(), write -> getWrite(write).tableName())));
    WriteEffects effects = new WriteEffects(writes, readTables);
    if (effects.analyzePlan(rows.plan()).equals(WriteEffects.Effect.BOTH)
        || (derivesKeys && effects.isChanged(rows.keyColumn()))) {
      throw RepeatedSeeds.createChangedKeysError(second.call());
    }
  }

  /** Keys that were stored before both calls are not derived again. */
  private boolean derivesKeysAgain(Draw first, Draw second) {
    KeyOrigins origins = second.rows().origins();
    return origins.sharesSourceWith(first.rows().origins())
        && origins.hasDerivedKeysExcept(
            second.writesBySource().values().stream()
                .flatMap(Set::stream)
                .filter(first.earlierWrites()::contains)
                .map(this::getOrigins)
                .toList());
  }

  /**
   * Returns those of {@code writes} that do not precede the copying of rows of {@code first} that
   * return to one of its tables.
   */
  private Set<SharedPlan> findWritesSinceCopy(Draw first, Draw second, Set<SharedPlan> writes) {
    Set<SharedPlan> laterWrites = new HashSet<>();
    for (SharedPlan write : writes) {
      if (getWrite(write).keepsRows()
          && getOrigins(write).sharesSourceWith(second.rows().origins())) {
        Maps.filterKeys(
                sourceTables.findInsertedSources(write), first.writesBySource()::containsKey)
            .values()
            .forEach(earlierWrites -> laterWrites.addAll(Sets.difference(writes, earlierWrites)));
      }
    }
    return laterWrites.stream()
            .anyMatch(write -> first.writesBySource().containsKey(getWrite(write).tableName()))
        ? laterWrites
        : Set.of();
  }

  private KeyOrigins getOrigins(SharedPlan write) {
    return Objects.requireNonNull(originsByWrite.get(write));
  }

  private static SharedPlan.Write getWrite(SharedPlan write) {
    return Objects.requireNonNull(write.getWrite());
  }
}
