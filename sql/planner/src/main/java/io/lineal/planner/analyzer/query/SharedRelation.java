package io.lineal.planner.analyzer.query;

import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.SharedRead;
import io.lineal.planner.logical.Ordering;
import io.lineal.planner.logical.RowOrder;
import io.lineal.planner.logical.SharedPlan;
import java.util.List;
import java.util.stream.IntStream;

/** A CTE, a view or a written table: a relation that is analyzed once and read many times. */
public record SharedRelation(SharedPlan source, List<String> names, List<ColumnReference> columns) {
  public SharedRelation(String name, Relation relation) {
    this(new SharedPlan(name, relation.plan()), relation.getNames(), relation.getColumns());
  }

  public Relation createRead(ColumnRegistry registry) {
    List<ColumnReference> aliases =
        IntStream.range(0, columns.size())
            .mapToObj(i -> registry.createColumn(names.get(i), columns.get(i)))
            .toList();
    // A shared stage is unordered, so each reader repeats the sort that it may observe.
    List<Ordering> orderings = RowOrder.findOrder(source.getPlan()).keys();
    List<ColumnReference> sortKeys = Lists.removeDuplicates(Ordering.getColumns(orderings));
    List<ColumnReference> sortAliases = Lists.map(sortKeys, registry::createAlias);
    LogicalNode plan =
        new SharedRead(source, Lists.concat(sortKeys, columns), Lists.concat(sortAliases, aliases));
    if (!orderings.isEmpty()) {
      plan =
          new LogicalNode.Sort(
              plan,
              Lists.map(
                  orderings,
                  key -> key.mapColumn(column -> sortAliases.get(sortKeys.indexOf(column)))),
              RowOrder.findOrder(source.getPlan()).isGlobal(),
              RowOrder.splitsTies(source.getPlan()));
    }
    return Relation.create(plan, names, aliases);
  }
}
