package io.lineal.planner.analyzer.query;

import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.parser.SqlErrors;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** A plan with the names of its columns. */
public record Relation(LogicalNode plan, List<NamedColumn> namedColumns) {
  public static Relation create(
      LogicalNode plan, List<String> names, List<ColumnReference> columns) {
    return new Relation(
        plan,
        IntStream.range(0, names.size())
            .mapToObj(i -> new NamedColumn(null, names.get(i), columns.get(i)))
            .toList());
  }

  /** Returns the columns that {@code *} expands to. */
  public List<ColumnReference> getColumns() {
    return Lists.map(getVisibleColumns(), NamedColumn::column);
  }

  public List<String> getNames() {
    return Lists.map(getVisibleColumns(), NamedColumn::name);
  }

  public List<NamedColumn> getVisibleColumns() {
    return Lists.filter(namedColumns, column -> !column.qualifiedOnly());
  }

  public Relation withPlan(LogicalNode newPlan) {
    return new Relation(newPlan, namedColumns);
  }

  public Relation withQualifier(@Nullable String qualifier) {
    return new Relation(
        plan, Lists.map(getVisibleColumns(), item -> item.withQualifier(qualifier)));
  }

  /** Applies the column list at {@code node}; an empty list keeps the names. */
  public Relation withNames(List<String> names, SqlNode node) {
    if (names.isEmpty()) {
      return this;
    }
    if (names.size() != getColumns().size()) {
      throw SqlErrors.createInvalid(
          node,
          "The column list %s does not match the %d columns of the query"
              .formatted(names, getColumns().size()));
    }
    return create(plan, names, getColumns());
  }
}
