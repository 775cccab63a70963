package io.lineal.planner.analyzer.statement;

import io.lineal.core.table.ColumnDescription;
import io.lineal.core.table.ViewDefinition;
import io.lineal.planner.analyzer.query.NameResolver;
import io.lineal.planner.analyzer.query.QueryContext;
import io.lineal.planner.parser.SqlErrors;
import io.lineal.planner.parser.ViewStatement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.apache.calcite.sql.SqlIdentifier;
import org.jspecify.annotations.Nullable;

/** Plans CREATE, ALTER and DROP of the catalog's views. */
record ViewHandler(QueryContext context, NameResolver names) {
  void handleStatement(ViewStatement statement) {
    switch (statement) {
      case ViewStatement.Create create -> createView(create);
      case ViewStatement.Alter alter -> alterView(alter);
      case ViewStatement.Rename rename -> renameView(rename);
      case ViewStatement.Drop drop -> dropView(drop);
    }
  }

  private void createView(ViewStatement.Create statement) {
    SqlIdentifier name = names.resolveName(statement.name());
    ViewDefinition query =
        context.namespace().getViews().analyzePersistentView(statement.view(), context);
    if (statement.ifNotExists() && names.findView(name) != null) {
      return;
    }
    checkNameAvailable(name, statement.view().replace());
    Set<String> columnNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    List<ColumnDescription> columns = new ArrayList<>();
    for (ColumnDescription column : query.columns()) {
      if (!columnNames.add(column.name())) {
        throw SqlErrors.createInvalid(
            name,
            "View '%s' would have two columns named %s; give one an alias"
                .formatted(name, column.name()));
      }
      columns.add(
          new ColumnDescription(
              column.name(),
              WriteAnalyzer.getStorableType(column.type()),
              false,
              statement.comments().get(column.name())));
    }
    setView(
        name,
        new ViewDefinition(
            query.sql(),
            columns,
            query.queryColumnNames(),
            null,
            query.defaultNamespace(),
            statement.properties(),
            Map.of(),
            query.inputColumns(),
            null));
  }

  private void alterView(ViewStatement.Alter statement) {
    ViewDefinition view = getView(statement.name());
    setView(
        names.resolveName(statement.name()),
        view.withProperties(statement.properties().applyTo(view.properties())));
  }

  private void renameView(ViewStatement.Rename statement) {
    var _ = getView(statement.name());
    SqlIdentifier newName = names.resolveName(statement.newName());
    checkNameAvailable(newName, false);
    SqlIdentifier name = names.resolveName(statement.name());
    names.getMetastore().getViews().renameView(name.getSimple(), newName.getSimple());
    context.namespace().reloadDefinition(newName);
    context.namespace().reloadDefinition(name);
  }

  private void dropView(ViewStatement.Drop statement) {
    if (context.namespace().getViews().isView(statement.name())) {
      context.namespace().getViews().dropView(statement.name());
      return;
    }
    SqlIdentifier name = names.resolveName(statement.name());
    if (names.isView(name)) {
      if (!statement.ifExists()) {
        names.getMetastore().getViews().requireView(name.getSimple());
      }
      setView(name, null);
    } else if (statement.ifExists()) {
      names.checkKnownPrefix(statement.name());
    } else {
      throw SqlErrors.createInvalid(
          name, "View '%s' does not exist; use DROP VIEW IF EXISTS".formatted(name));
    }
  }

  private ViewDefinition getView(SqlIdentifier givenName) {
    if (context.namespace().getViews().isView(givenName)) {
      throw SqlErrors.createUnsupported(givenName, "ALTER VIEW of a temporary view");
    }
    ViewDefinition view = names.findView(names.resolveName(givenName));
    if (view == null) {
      throw SqlErrors.createInvalid(givenName, "View '%s' does not exist".formatted(givenName));
    }
    return view;
  }

  private void checkNameAvailable(SqlIdentifier name, boolean replacesView) {
    if (!replacesView && names.findView(name) != null) {
      throw SqlErrors.createInvalid(
          name, "View '%s' exists; use CREATE OR REPLACE VIEW".formatted(name));
    }
    if (context.namespace().hasTable(name, context.registry())) {
      throw SqlErrors.createInvalid(name, "'%s' is a table, not a view".formatted(name));
    }
  }

  private void setView(SqlIdentifier name, @Nullable ViewDefinition definition) {
    names.getMetastore().getViews().setView(name.getSimple(), definition);
    context.namespace().reloadDefinition(name);
  }
}
