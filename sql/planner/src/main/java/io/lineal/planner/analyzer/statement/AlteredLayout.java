package io.lineal.planner.analyzer.statement;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.table.Catalog;
import io.lineal.core.table.Metastore;
import io.lineal.core.table.TableDeclaration;
import io.lineal.core.table.TableLayout;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.TableTarget.WriteMode;
import io.lineal.core.type.Field;
import io.lineal.planner.analyzer.query.QueryContext;
import io.lineal.planner.analyzer.query.Relation;
import io.lineal.planner.analyzer.query.SharedRelation;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.parser.SqlErrors;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.apache.calcite.sql.SqlIdentifier;

/**
 * Converts rows that a script has written before ALTER TABLE to the table's new columns. Like a
 * scan of old files, it matches columns by field id, and fills a new one with NULL.
 */
final class AlteredLayout {
  private final SqlIdentifier name;
  private final TableTarget before;
  private final TableLayout after;
  private final QueryContext context;

  AlteredLayout(SqlIdentifier name, TableTarget before, Catalog catalog, QueryContext context) {
    this.name = name;
    this.before = before;
    this.context = context;
    Metastore.Tables tables = context.namespace().getNames().getMetastore().getTables();
    Map<String, String> properties =
        new TreeMap<>(Objects.requireNonNull(tables.describeTable(before.name())).properties());
    properties.keySet().retainAll(before.layout().newProperties().keySet());
    after =
        catalog
            .planWrite(
                before.name(),
                WriteMode.ALTER,
                new TableDeclaration(List.of(), Map.of(), null, properties),
                false)
            .layout();
  }

  TableTarget getTarget() {
    return before.withLayout(after);
  }

  boolean changesColumns() {
    return !after.schema().equals(before.schema()) || !after.fieldIds().equals(before.fieldIds());
  }

  /** Converts the rows of a write that is committed together with the alteration. */
  SharedRelation convertWrite(SharedRelation rows) {
    if (before.mode() == WriteMode.REWRITE && changesColumns()) {
      throw createError("the columns of a table that DELETE, UPDATE or MERGE has changed");
    }
    if (before.mode() == WriteMode.OVERWRITE_PARTITIONS
        && !after.partitionFields().equals(before.layout().partitionFields())) {
      throw createError("the partitioning after a partition overwrite");
    }
    return changesColumns()
        ? new SharedRelation(before.name(), convertRows(rows.createRead(context.registry())))
        : rows;
  }

  Relation convertRows(Relation rows) {
    if (rows.getColumns().size() != before.schema().size()) {
      throw createError("the columns of a written table that has the option exclude_columns");
    }
    List<Integer> oldIds =
        Lists.map(
            before.schema(), field -> Objects.requireNonNull(before.fieldIds().get(field.name())));
    List<Assignment> assignments = new ArrayList<>();
    List<ColumnReference> columns = new ArrayList<>();
    for (Field field : after.schema()) {
      int index = oldIds.indexOf(after.fieldIds().get(field.name()));
      if (index >= 0 && !field.type().children().isEmpty()) {
        checkNestedFields(before.schema().get(index), field);
      }
      Expression value =
          index < 0
              ? new Expression.Literal(null, field.type())
              : context.factory().createCast(rows.getColumns().get(index), field.type());
      columns.add(context.registry().assignColumn(value, assignments));
    }
    return Relation.create(
        Plans.addColumns(rows.plan(), assignments),
        Lists.map(after.schema(), Field::name),
        columns);
  }

  private void checkNestedFields(Field oldColumn, Field newColumn) {
    if (!oldColumn.type().equals(newColumn.type())
        || !listNestedIds(before.layout(), oldColumn).equals(listNestedIds(after, newColumn))) {
      throw createError("a nested field of a table that the script has written");
    }
  }

  private static List<Integer> listNestedIds(TableLayout layout, Field column) {
    return layout.fieldIds().entrySet().stream()
        .filter(entry -> entry.getKey().startsWith(column.name() + "."))
        .map(Map.Entry::getValue)
        .toList();
  }

  private LinealException createError(String subject) {
    return SqlErrors.create(
        ErrorCode.SQL_UNSUPPORTED,
        SqlErrors.getPosition(name),
        "ALTER TABLE cannot change %s; move it before the write, or into a later job"
            .formatted(subject));
  }
}
