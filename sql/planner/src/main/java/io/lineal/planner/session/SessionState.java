package io.lineal.planner.session;

import io.lineal.core.plan.PythonFunction;
import io.lineal.core.plan.Settings;
import io.lineal.core.table.ViewDefinition;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What statements leave for later ones outside the catalog. It is immutable and serializable, and
 * refers to no table version, so a session can keep it between jobs.
 *
 * @param currentNamespace null before any USE, for the warehouse's default
 * @param temporaryViews by the name in lower case
 * @param scopes by id: what the names denoted when a client created a DataFrame from a query
 */
public record SessionState(
    Settings settings,
    @Nullable List<String> currentNamespace,
    Map<String, TemporaryView> temporaryViews,
    CacheState caches,
    PythonState python,
    Map<String, TemporaryView> scopes) {
  /**
   * {@code tableKeys} are the names that denote tables in the view, even if a later view has one,
   * and {@code viewKeys} those that denote views. {@code replacedViews} has the earlier definitions
   * that the view of a DataFrame still reads, and {@code functions} the Python functions that it
   * calls by name. {@code timeZone} is that of the definition, or null for the job's.
   */
  public record TemporaryView(
      ViewDefinition definition,
      Set<String> tableKeys,
      Set<String> viewKeys,
      Map<String, TemporaryView> replacedViews,
      Map<String, PythonFunction> functions,
      @Nullable String timeZone) {
    public TemporaryView {
      functions = Map.copyOf(Objects.requireNonNullElse(functions, Map.of()));
      viewKeys = Set.copyOf(viewKeys);
      replacedViews = Map.copyOf(replacedViews);
      tableKeys = Set.copyOf(tableKeys);
    }
  }

  public SessionState {
    currentNamespace = currentNamespace == null ? null : List.copyOf(currentNamespace);
    temporaryViews = Map.copyOf(temporaryViews);
    python = Objects.requireNonNullElse(python, PythonState.EMPTY);
    scopes = Objects.requireNonNullElse(scopes, Map.of());
  }

  public SessionState(
      Settings settings,
      @Nullable List<String> currentNamespace,
      Map<String, TemporaryView> temporaryViews) {
    this(settings, currentNamespace, temporaryViews, CacheState.EMPTY, PythonState.EMPTY, Map.of());
  }

  /** Creates the state before the first statement. */
  public SessionState(Settings settings) {
    this(settings, null, Map.of());
  }

  public SessionState withSettings(Settings newSettings) {
    return new SessionState(newSettings, currentNamespace, temporaryViews, caches, python, scopes);
  }

  public SessionState withCaches(CacheState newCaches) {
    return new SessionState(settings, currentNamespace, temporaryViews, newCaches, python, scopes);
  }

  public SessionState withPython(PythonState newPython) {
    return new SessionState(settings, currentNamespace, temporaryViews, caches, newPython, scopes);
  }

  public SessionState withScopes(Map<String, TemporaryView> newScopes) {
    return new SessionState(settings, currentNamespace, temporaryViews, caches, python, newScopes);
  }
}
