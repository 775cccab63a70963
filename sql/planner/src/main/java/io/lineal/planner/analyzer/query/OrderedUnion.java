package io.lineal.planner.analyzer.query;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.expression.Expression.Literal;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.Ordering;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.RowOrder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * A UNION ALL that keeps the order of sorted inputs, as {@code report.orderBy("day").union(total)}
 * does in Spark. It sorts by the index of a row's input, and then by that input's keys, which for
 * an unsorted input are those of its {@link SourceOrder}. The optimizer removes an ORDER BY that
 * nothing observes.
 */
final class OrderedUnion {
  private final ColumnRegistry registry;

  /** The type and direction of each sort key. The index comes first, so inputs can share them. */
  private final List<Ordering> slots = new ArrayList<>();

  private int nextInputIndex;

  private OrderedUnion(ColumnRegistry registry) {
    this.registry = registry;
  }

  static Relation createUnion(List<Relation> inputs, QueryContext context) {
    List<RowOrder> orders = Lists.map(inputs, input -> RowOrder.findOrder(input.plan()));
    if (orders.stream().allMatch(order -> order.keys().isEmpty())) {
      return SetOperations.createUnion(inputs, context);
    }
    OrderedUnion builder = new OrderedUnion(context.registry());
    List<Assignment> indexes = new ArrayList<>();
    List<Map<Integer, Expression>> keysBySlot = new ArrayList<>();
    List<Relation> orderedInputs = new ArrayList<>(inputs);
    for (int i = 0; i < inputs.size(); i++) {
      List<Ordering> keys = new ArrayList<>(orders.get(i).keys());
      if (keys.isEmpty()) {
        SourceOrder.KeyedRows source = SourceOrder.addKeys(inputs.get(i).plan(), context);
        orderedInputs.set(i, inputs.get(i).withPlan(source.plan()));
        keys.addAll(source.getOrderings());
      }
      indexes.add(builder.takeIndex(keys));
      keysBySlot.add(builder.assignSlots(keys));
    }
    List<Relation> keyedInputs = new ArrayList<>();
    for (int i = 0; i < inputs.size(); i++) {
      keyedInputs.add(builder.appendKeys(orderedInputs.get(i), indexes.get(i), keysBySlot.get(i)));
    }
    Relation union = SetOperations.createUnion(keyedInputs, context);
    List<String> names = inputs.getFirst().getNames();
    List<ColumnReference> columns = union.getColumns();
    List<Ordering> orderings = new ArrayList<>();
    orderings.add(Ordering.createAscending(columns.get(names.size())));
    for (Ordering slot : builder.slots) {
      orderings.add(slot.mapColumn(_ -> columns.get(names.size() + orderings.size())));
    }
    boolean isGlobal =
        orders.stream()
            .anyMatch(order -> order.isGlobal() || order.scope() == RowOrder.Scope.ORDERED_TASKS);
    return Relation.create(
        new LogicalNode.Sort(union.plan(), orderings, isGlobal),
        names,
        columns.subList(0, names.size()));
  }

  /**
   * In {@code a.union(b).union(c)} the first input has indexes already, which leave {@code keys}. A
   * loop of hundreds of unions would otherwise add a key and a projection for each.
   */
  private Assignment takeIndex(List<Ordering> keys) {
    if (nextInputIndex == 0
        && !keys.isEmpty()
        && registry.getName(keys.getFirst().column()).equals(RowOrder.UNION_INDEX_NAME)) {
      ColumnReference column = keys.removeFirst().column();
      nextInputIndex = findLastIndex(column) + 1;
      return new Assignment(column, column);
    }
    Expression index = Expressions.createInt(nextInputIndex++);
    return new Assignment(registry.createColumn(RowOrder.UNION_INDEX_NAME, index), index);
  }

  private int findLastIndex(Expression index) {
    return index instanceof ColumnReference column
        ? findLastIndex(registry.getSources(column).getLast())
        : Integer.parseInt(Objects.requireNonNull(((Literal) index).value()));
  }

  private Map<Integer, Expression> assignSlots(List<Ordering> keys) {
    Map<Integer, Expression> keysBySlot = new HashMap<>();
    int slot = 0;
    for (Ordering key : keys) {
      while (slot < slots.size() && !isCompatible(slots.get(slot), key)) {
        slot++;
      }
      if (slot == slots.size()) {
        slots.add(key);
      }
      keysBySlot.put(slot++, key.column());
    }
    return keysBySlot;
  }

  private static boolean isCompatible(Ordering slot, Ordering key) {
    return slot.column().type().equals(key.column().type())
        && slot.mapColumn(_ -> key.column()).equals(key);
  }

  private Relation appendKeys(
      Relation input, Assignment index, Map<Integer, Expression> keysBySlot) {
    List<Assignment> assignments = new ArrayList<>(index.isIdentity() ? List.of() : List.of(index));
    List<ColumnReference> keys = new ArrayList<>(List.of(index.column()));
    for (int slot = 0; slot < slots.size(); slot++) {
      Expression absent = Expressions.createNull(slots.get(slot).column().type());
      keys.add(registry.assignColumn(keysBySlot.getOrDefault(slot, absent), assignments));
    }
    return Relation.create(
        Plans.addColumns(input.plan(), assignments),
        Lists.concat(
            Lists.append(input.getNames(), RowOrder.UNION_INDEX_NAME),
            Collections.nCopies(slots.size(), "")),
        Lists.concat(input.getColumns(), keys));
  }
}
