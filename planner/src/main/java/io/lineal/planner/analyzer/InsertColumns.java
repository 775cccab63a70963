package io.lineal.planner.analyzer;

import io.lineal.core.plan.Expression;
import io.lineal.core.type.DataType;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.parser.SqlErrors;
import io.lineal.planner.parser.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** Applies the column list, BY NAME and the constants of the PARTITION clause of an INSERT. */
final class InsertColumns {
  private InsertColumns() {}

  /** Returns the query with the columns of {@code table} in order; an omitted column is NULL. */
  static Relation arrangeColumns(
      Statement.Write statement, Relation query, @Nullable Relation table, QueryContext context) {
    boolean named = statement.byName() || !statement.columns().isEmpty();
    if (!named && statement.partitionValues().isEmpty()) {
      return query;
    }
    SqlNode node = statement.table();
    Map<String, Expression> sources = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    statement
        .partitionValues()
        .forEach(
            (name, value) ->
                sources.put(name, ExpressionAnalyzer.analyzeConstant(context, value, "PARTITION")));
    List<String> queryNames =
        named || table == null
            ? statement.columns()
            : Lists.filter(table.getNames(), name -> !sources.containsKey(name));
    Relation renamed = query.withNames(queryNames, node);
    for (int i = 0; i < renamed.getColumns().size(); i++) {
      if (sources.put(renamed.getNames().get(i), renamed.getColumns().get(i)) != null) {
        throw SqlErrors.createInvalid(
            node, "Column '" + renamed.getNames().get(i) + "' is assigned twice");
      }
    }
    List<String> names =
        table != null
            ? table.getNames()
            : Lists.concat(renamed.getNames(), statement.partitionValues().keySet());
    List<Assignment> assignments = new ArrayList<>();
    for (String name : names) {
      Expression source =
          Objects.requireNonNullElse(sources.remove(name), Expressions.createNull(DataType.NULL));
      assignments.add(new Assignment(context.registry().createColumn(name, source), source));
    }
    if (!sources.isEmpty()) {
      throw SqlErrors.createInvalid(
          node, "The table has no column " + sources.keySet() + "; its columns are " + names);
    }
    Project project = new Project(query.plan(), assignments);
    return Relation.create(project, names, project.getColumns());
  }
}
