package io.lineal.planner.analyzer.query;

import io.lineal.core.table.ViewDefinition;
import io.lineal.planner.parser.SqlErrors;
import io.lineal.planner.parser.Statement;
import io.lineal.planner.session.SessionState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** The views that a script defines or reads, and the tables and views on which each depends. */
public final class ScriptViews {
  /** An analyzed view, valid until one of the names that it reads is redefined or written. */
  private record ResolvedView(SharedRelation relation, Set<Dependency> dependencies) {}

  private final NameResolver names;
  private final Consumer<String> readListener;
  private final Consumer<Dependency> readCheck;
  private final Map<String, View> views = new HashMap<>();
  private final Map<String, SessionState.TemporaryView> scopes;
  private final Map<String, View> persistentViews = new HashMap<>();
  private final Map<View, ResolvedView> resolvedViews = new HashMap<>();
  private final SequencedMap<View, Set<Dependency>> dependenciesOfOpenViews = new LinkedHashMap<>();
  private final Set<String> readKeys = new HashSet<>();

  /**
   * @param readListener gets the key of each table and view that a statement reads
   * @param readCheck throws if a view may not read its dependency at this point of the script
   */
  ScriptViews(
      NameResolver names,
      SessionState session,
      Consumer<String> readListener,
      Consumer<Dependency> readCheck) {
    this.names = names;
    this.readListener = readListener;
    this.readCheck = readCheck;
    this.scopes = session.scopes();
    session.temporaryViews().forEach((key, view) -> views.put(key, View.restoreView(key, view)));
  }

  /** Records a column name that the innermost open view's own text has generated. */
  void addExpressionName(String columnName) {
    if (!dependenciesOfOpenViews.isEmpty()) {
      dependenciesOfOpenViews.lastEntry().getKey().expressionNames.add(columnName);
    }
  }

  @Nullable View findTemporaryView(SqlIdentifier givenName) {
    return views.get(Namespace.getKey(givenName));
  }

  /** Returns the temporary views in the order of their keys. */
  public Map<String, SessionState.TemporaryView> describeViews() {
    Map<String, SessionState.TemporaryView> described = new TreeMap<>();
    views.forEach(
        (key, view) -> described.put(key, view.describeTemporaryView(names.getDefaultNamespace())));
    return described;
  }

  public void defineView(Statement.CreateView statement, QueryContext context) {
    String key = Namespace.getKey(statement.name());
    View view = new View(statement, names.findUsedNamespace(), false);
    View replaced = views.put(key, view);
    if (replaced == null) {
      view.tableKeys.add(key);
    } else if (!statement.replace()) {
      throw SqlErrors.createInvalid(
          statement.name(), "View '" + key + "' exists; use CREATE OR REPLACE");
    } else {
      views.values().forEach(reader -> reader.keepReplacedView(key, replaced, views));
      view.offerReplacedView(key, replaced);
    }
    invalidateViews(new Dependency(key, true));
    resolveView(view, context);
    view.replacedViews.keySet().retainAll(view.viewKeys);
    // Only a statement that uses the view reads its tables.
    readKeys.clear();
  }

  /** Returns the tables that queries have named since the previous call, also through views. */
  public Set<String> takeReadKeys() {
    Set<String> keys = Set.copyOf(readKeys);
    readKeys.clear();
    return keys;
  }

  public void dropView(SqlIdentifier name) {
    View dropped = views.remove(Namespace.getKey(name));
    if (dropped != null) {
      views
          .values()
          .forEach(reader -> reader.keepReplacedView(Namespace.getKey(name), dropped, views));
    }
    invalidateViews(new Dependency(Namespace.getKey(name), true));
  }

  /** Analyzes the query of a view for the catalog, which would outlast any temporary view. */
  public ViewDefinition analyzePersistentView(
      Statement.CreateView statement, QueryContext context) {
    View view = new View(statement, names.getCurrentNamespace(), true);
    Set<Dependency> dependencies = new HashSet<>();
    dependenciesOfOpenViews.put(view, dependencies);
    view.analyzeQuery(context);
    dependenciesOfOpenViews.remove(view);
    for (Dependency dependency : dependencies) {
      if (dependency.isView()) {
        throw SqlErrors.createInvalid(
            statement.name(),
            "A view of the catalog cannot read the temporary view '%s'"
                .formatted(dependency.key()));
      }
      if (dependency
          .getLowerCaseKey()
          .equals(Namespace.getKey(names.resolveName(statement.name())))) {
        throw SqlErrors.createInvalid(
            statement.name(), "View '%s' refers to itself".formatted(statement.name()));
      }
    }
    readKeys.clear();
    return view.createDefinition(names.getDefaultNamespace());
  }

  /** Forgets a view of the catalog, and the analysis of each view that reads {@code name}. */
  public void forgetDefinition(SqlIdentifier name) {
    persistentViews.remove(Namespace.getKey(name));
    resolvedViews
        .values()
        .removeIf(
            view ->
                view.dependencies().stream()
                    .anyMatch(
                        item ->
                            !item.isView()
                                && Dependency.isOfTable(item.key(), Namespace.getKey(name))));
  }

  /** Returns whether the name denotes a temporary view where it is used. */
  public boolean isView(SqlIdentifier givenName) {
    View reader = findOpenView();
    String key = Namespace.getKey(givenName);
    return views.containsKey(key)
        && (reader == null || !(reader.isStored() || reader.tableKeys.contains(key)));
  }

  /** Returns the innermost view whose query is being analyzed. */
  @Nullable View findOpenView() {
    return dependenciesOfOpenViews.isEmpty()
        ? null
        : dependenciesOfOpenViews.sequencedKeySet().getLast();
  }

  void invalidateViews(Dependency changed) {
    resolvedViews
        .values()
        .removeIf(
            view ->
                changed.isView()
                    ? view.dependencies().contains(changed)
                    : view.dependencies().stream()
                        .filter(item -> !item.isView())
                        .anyMatch(
                            item ->
                                changed.equals(
                                    new Dependency(
                                        item.getLowerCaseKey(), false, item.version()))));
  }

  void addDependencies(Set<Dependency> added) {
    dependenciesOfOpenViews.values().forEach(dependencies -> dependencies.addAll(added));
    added.stream()
        .filter(item -> !item.isView())
        .forEach(item -> readKeys.add(item.getLowerCaseKey()));
    if (dependenciesOfOpenViews.isEmpty()) {
      added.stream()
          .filter(item -> item.version() == null)
          .map(Dependency::getLowerCaseKey)
          .sorted()
          .forEach(readListener);
    }
  }

  /**
   * Analyzes a query in place, but with the names that it would see as the view {@code scopeId}.
   */
  public Relation analyzeInScope(String scopeId, SqlNode query, Supplier<Relation> analysis) {
    SessionState.TemporaryView stored = scopes.get(scopeId);
    if (stored == null) {
      throw SqlErrors.createInvalid(query, "The query belongs to another session");
    }
    View scope = View.restoreView(scopeId, stored);
    Set<Dependency> dependencies = new HashSet<>();
    dependenciesOfOpenViews.put(scope, dependencies);
    Relation rows = analysis.get();
    dependenciesOfOpenViews.remove(scope);
    addDependencies(dependencies);
    return rows;
  }

  Relation readPersistentView(SqlIdentifier name, ViewDefinition definition, QueryContext context) {
    return readView(
        persistentViews.computeIfAbsent(
            Namespace.getKey(name), _ -> new View(name, definition, true)),
        context);
  }

  Relation readView(View view, QueryContext context) {
    ResolvedView resolved = resolveView(view, context);
    resolved.dependencies().forEach(readCheck);
    addDependencies(resolved.dependencies());
    return resolved.relation().createRead(context.registry());
  }

  private ResolvedView resolveView(View view, QueryContext context) {
    String key = Namespace.getKey(view.name);
    ResolvedView resolved = resolvedViews.get(view);
    if (resolved == null) {
      Set<Dependency> dependencies =
          new HashSet<>(
              Set.of(
                  new Dependency(
                      view.isPersistent ? Dependency.getPinKey(view.name) : key,
                      !view.isPersistent)));
      if (dependenciesOfOpenViews.put(view, dependencies) != null) {
        throw SqlErrors.createInvalid(view.name, "View '" + key + "' refers to itself");
      }
      resolved =
          new ResolvedView(new SharedRelation(key, view.analyzeQuery(context)), dependencies);
      dependenciesOfOpenViews.remove(view);
      resolvedViews.put(view, resolved);
      context
          .namespace()
          .getCaches()
          .drawInputs
          .addView(resolved.relation().source(), view.getText());
    }
    return resolved;
  }
}
