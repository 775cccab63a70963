package io.lineal.planner.analyzer;

import io.lineal.core.plan.Expression.ColumnReference;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.LogicalNode.SharedRead;
import io.lineal.planner.logical.SharedPlan;
import java.util.List;
import java.util.stream.IntStream;

/** A CTE, a view or a written table: a relation that is analyzed once and read many times. */
record SharedRelation(SharedPlan source, List<String> names, List<ColumnReference> columns) {
  SharedRelation(String name, Relation relation) {
    this(new SharedPlan(name, relation.plan()), relation.getNames(), relation.getColumns());
  }

  Relation createRead(ColumnRegistry registry) {
    List<ColumnReference> aliases =
        IntStream.range(0, columns.size())
            .mapToObj(i -> registry.createColumn(names.get(i), columns.get(i)))
            .toList();
    return Relation.create(new SharedRead(source, columns, aliases), names, aliases);
  }
}
