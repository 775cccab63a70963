package io.lineal.planner.analyzer.query;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.settings.SqlSettings;
import io.lineal.core.table.BranchWrite;
import io.lineal.core.table.Metastore;
import io.lineal.core.table.ViewDefinition;
import io.lineal.planner.parser.SqlErrors;
import java.util.List;
import java.util.Optional;
import org.apache.calcite.sql.SqlIdentifier;
import org.jspecify.annotations.Nullable;

/** Applies the catalog's name and the current namespace to the names of a script. */
public final class NameResolver {
  private final @Nullable Metastore metastore;

  /** Null before any USE. */
  private @Nullable List<String> usedNamespace;

  NameResolver(@Nullable Metastore metastore, @Nullable List<String> usedNamespace) {
    this.metastore = metastore;
    this.usedNamespace = usedNamespace;
  }

  public Metastore getMetastore() {
    if (metastore == null) {
      throw new LinealException(
          ErrorCode.SQL_UNSUPPORTED,
          "The job's catalog has no namespaces, views or table definitions");
    }
    return metastore;
  }

  public @Nullable List<String> findUsedNamespace() {
    return usedNamespace;
  }

  List<String> getDefaultNamespace() {
    return metastore == null ? List.of() : metastore.getNames().getDefaultNamespace();
  }

  public List<String> getCurrentNamespace() {
    return usedNamespace == null ? getDefaultNamespace() : usedNamespace;
  }

  /** The name of the catalog alone selects its default namespace. */
  public void useNamespace(SqlIdentifier name) {
    List<String> levels = resolveExistingNamespace(name);
    usedNamespace = levels.isEmpty() ? null : levels;
  }

  public List<String> resolveNamespace(SqlIdentifier name) {
    return SqlErrors.callAt(name, () -> getMetastore().getNames().resolveNamespace(name.names));
  }

  public List<String> resolveExistingNamespace(SqlIdentifier name) {
    List<String> levels = resolveNamespace(name);
    if (getMetastore().getNamespaces().findProperties(levels) == null) {
      throw SqlErrors.create(
          ErrorCode.TABLE_NOT_FOUND,
          SqlErrors.getPosition(name),
          "Namespace '%s' does not exist; create it, or name the catalog with --set %s=NAME"
              .formatted(name, SqlSettings.CATALOG_NAME.name()));
    }
    return levels;
  }

  /** Returns the job's one name for a table or view of the catalog. */
  public SqlIdentifier resolveName(SqlIdentifier name) {
    return resolveName(name, null);
  }

  /** Resolves a name in the query of {@code view}, or in the script if that is null. */
  SqlIdentifier resolveName(SqlIdentifier name, @Nullable View view) {
    if (metastore == null) {
      return name;
    }
    Metastore.Names names = metastore.getNames();
    String resolved =
        SqlErrors.callAt(
            name,
            () ->
                view == null
                    ? names.resolveName(name.names, usedNamespace)
                    : resolveInView(names, name.names, view));
    return new SqlIdentifier(resolved, name.getParserPosition());
  }

  private static String resolveInView(Metastore.Names names, List<String> parts, View view) {
    if (!view.isPersistent) {
      return names.resolveName(parts, view.namespace);
    }
    names.checkViewCatalog(parts, view.findCatalogName());
    return names.resolveStoredName(parts, view.namespace);
  }

  /** Returns the branch that {@code spark.wap.branch} selects in the table, or else the name. */
  public SqlIdentifier applyAuditBranch(SqlIdentifier resolvedName) {
    return metastore == null
        ? resolvedName
        : new SqlIdentifier(
            SqlErrors.callAt(
                resolvedName,
                () -> getMetastore().getSnapshots().applyAuditBranch(resolvedName.getSimple())),
            resolvedName.getParserPosition());
  }

  public String removeBranch(SqlIdentifier resolvedName) {
    String name = String.join(".", resolvedName.names);
    return metastore == null ? name : metastore.getSnapshots().removeBranch(name);
  }

  public static SqlIdentifier createBranchName(SqlIdentifier resolvedName, String branch) {
    return branch.equals(BranchWrite.MAIN.name())
        ? resolvedName
        : new SqlIdentifier(
            resolvedName.getSimple() + ".branch_" + branch, resolvedName.getParserPosition());
  }

  /** Keeps IF EXISTS from skipping {@code lake.db.t}, if only {@code db.t} exists. */
  public void checkKnownPrefix(SqlIdentifier givenName) {
    if (metastore == null || givenName.names.size() < 3) {
      return;
    }
    SqlIdentifier rest = resolveName(givenName.getComponent(1, givenName.names.size()));
    if (metastore.getTables().isIcebergTable(rest.getSimple()) || findView(rest) != null) {
      var _ = resolveExistingNamespace(givenName.getComponent(0));
    }
  }

  public boolean isView(SqlIdentifier resolvedName) {
    return SqlErrors.callAt(
        resolvedName,
        () ->
            metastore != null && metastore.getViews().isView(String.join(".", resolvedName.names)));
  }

  public @Nullable ViewDefinition findView(SqlIdentifier resolvedName) {
    return SqlErrors.callAt(
            resolvedName,
            () ->
                Optional.ofNullable(metastore)
                    .map(store -> store.getViews().findView(String.join(".", resolvedName.names))))
        .orElse(null);
  }

  public static LinealException createTableNotFoundError(SqlIdentifier name) {
    String[] parts = String.join(".", name.names).split("\\.", -1);
    String remedy =
        parts.length < 3
            ? ""
            : ". If %s is the catalog, pass --set %s=%1$s"
                .formatted(parts[0], SqlSettings.CATALOG_NAME.name());
    return SqlErrors.create(
        ErrorCode.TABLE_NOT_FOUND,
        SqlErrors.getPosition(name),
        "Table '%1$s' does not exist; define it with --table %1$s=PATH, or name its --warehouse%2$s"
            .formatted(String.join(".", name.names), remedy));
  }
}
