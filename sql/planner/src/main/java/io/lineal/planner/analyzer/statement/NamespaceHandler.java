package io.lineal.planner.analyzer.statement;

import io.lineal.core.table.Metastore;
import io.lineal.planner.analyzer.query.NameResolver;
import io.lineal.planner.parser.NamespaceStatement;
import io.lineal.planner.parser.SqlErrors;
import io.lineal.planner.parser.Statement;
import io.lineal.planner.parser.TableStatement;
import io.lineal.planner.parser.ViewStatement;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.parser.SqlParserPos;

/**
 * Plans CREATE, ALTER and DROP NAMESPACE.
 *
 * @param statementHandler analyzes the DROP statements that CASCADE stands for
 */
record NamespaceHandler(NameResolver names, Consumer<Statement> statementHandler) {
  void handleStatement(NamespaceStatement statement) {
    switch (statement) {
      case NamespaceStatement.Create create -> createNamespace(create);
      case NamespaceStatement.Alter alter ->
          getNamespaces().updateNamespace(resolveChanged(alter.name()), alter.properties());
      case NamespaceStatement.Drop drop -> dropNamespace(drop);
    }
  }

  private void createNamespace(NamespaceStatement.Create statement) {
    List<String> levels = names.resolveNamespace(statement.name());
    if (getNamespaces().findProperties(levels) == null) {
      getNamespaces().createNamespace(levels, statement.properties());
    } else if (!statement.ifNotExists()) {
      throw SqlErrors.createInvalid(
          statement.name(),
          "Namespace '%s' exists; use CREATE NAMESPACE IF NOT EXISTS".formatted(statement.name()));
    }
  }

  private void dropNamespace(NamespaceStatement.Drop statement) {
    SqlIdentifier name = statement.name();
    if (statement.ifExists()
        && getNamespaces().findProperties(names.resolveNamespace(name)) == null) {
      return;
    }
    List<String> levels = resolveChanged(name);
    SqlParserPos position = name.getParserPosition();
    List<Statement.Definition> drops = new ArrayList<>();
    for (String view : names.getMetastore().getViews().listViewsToDrop(levels)) {
      drops.add(new ViewStatement.Drop(name.plus(view, position), false));
    }
    for (String table : names.getMetastore().getTables().listTables(levels)) {
      drops.add(new TableStatement.Drop(name.plus(table, position), true, false));
    }
    for (String child : getNamespaces().listNamespaces(levels)) {
      drops.add(new NamespaceStatement.Drop(name.plus(child, position), false, true));
    }
    if (!drops.isEmpty() && !statement.cascades()) {
      throw SqlErrors.createInvalid(
          name,
          "Namespace '%s' is not empty: it has '%s'. Drop its content first, or add CASCADE"
              .formatted(name, drops.getFirst().name()));
    }
    drops.forEach(statementHandler);
    getNamespaces().dropNamespace(levels);
  }

  private List<String> resolveChanged(SqlIdentifier name) {
    List<String> levels = names.resolveExistingNamespace(name);
    if (levels.isEmpty()) {
      throw SqlErrors.createInvalid(
          name, "'%s' is the whole warehouse, not a namespace in it".formatted(name));
    }
    return levels;
  }

  private Metastore.Namespaces getNamespaces() {
    return names.getMetastore().getNamespaces();
  }
}
