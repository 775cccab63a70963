package io.lineal.connect.session;

import io.lineal.core.table.ViewDefinition;
import io.lineal.planner.session.SessionState;
import io.lineal.planner.session.SessionState.TemporaryView;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the names in a query of {@code spark.sql} denoted at that call. As in Spark, its DataFrame
 * keeps these views, functions and namespace. The session stores a scope under its digest, and the
 * DataFrame's relation has the id.
 *
 * @param query the query as a view, without its text
 * @param views those that it reads, also through others
 */
public record QueryScope(TemporaryView query, Map<String, TemporaryView> views) {
  private static final String ID_PREFIX = "scope:";
  private static final Pattern ID = Pattern.compile("'(scope:(\\p{XDigit}{64})[^']*+)'");

  /** The session keeps a checkpoint by finding its key in a view's text. */
  private static final Pattern KEY = Pattern.compile("checkpoint:[\\w-]++");

  /** Returns null if no later statement can change the meaning of {@code view}. */
  public static @Nullable QueryScope captureView(String name, SessionState state) {
    TemporaryView view = Objects.requireNonNull(state.temporaryViews().get(name));
    if (view.viewKeys().isEmpty()
        && view.functions().isEmpty()
        && Set.of(name).containsAll(view.tableKeys())) {
      return null;
    }
    Map<String, TemporaryView> views = new HashMap<>();
    collectViews(view, state.temporaryViews(), views);
    ViewDefinition definition =
        new ViewDefinition(
            "TABLE DATAFRAME",
            List.of(),
            List.of(),
            null,
            view.definition().defaultNamespace(),
            Map.of());
    return new QueryScope(
        new TemporaryView(
            definition, view.tableKeys(), view.viewKeys(), Map.of(), view.functions(), null),
        views);
  }

  /** Returns the scopes that {@code scripts} may need, by id. */
  static Map<String, TemporaryView> resolveScopes(
      List<String> scripts,
      Map<String, TemporaryView> currentViews,
      Function<String, @Nullable QueryScope> loader) {
    Map<String, TemporaryView> scopes = new HashMap<>();
    Deque<String> texts = new ArrayDeque<>(scripts);
    while (!texts.isEmpty()) {
      for (MatchResult id : ID.matcher(texts.remove()).results().toList()) {
        QueryScope scope = scopes.containsKey(id.group(1)) ? null : loader.apply(id.group(2));
        if (scope != null) {
          scopes.put(id.group(1), scope.bindView(scope.query, currentViews, new HashMap<>()));
          streamTexts(scope.views).forEach(texts::add);
        }
      }
    }
    return scopes;
  }

  String formatId(String digest) {
    return ID_PREFIX
        + digest
        + streamTexts(views)
            .flatMap(QueryScope::streamCheckpointKeys)
            .map(key -> " " + key)
            .distinct()
            .sorted()
            .collect(Collectors.joining());
  }

  public static Stream<String> streamCheckpointKeys(String text) {
    return KEY.matcher(text).results().map(MatchResult::group);
  }

  static Stream<String> streamTexts(Map<String, TemporaryView> views) {
    return views.values().stream()
        .flatMap(
            view ->
                Stream.concat(
                    Stream.of(view.definition().sql()), streamTexts(view.replacedViews())));
  }

  /** Adds the current views that {@code reader} reads, also through others, to {@code found}. */
  private static void collectViews(
      TemporaryView reader,
      Map<String, TemporaryView> currentViews,
      Map<String, TemporaryView> found) {
    for (String key : reader.viewKeys()) {
      TemporaryView replaced = reader.replacedViews().get(key);
      TemporaryView current = currentViews.get(key);
      if (replaced != null) {
        collectViews(replaced, currentViews, found);
      } else if (current != null && found.putIfAbsent(key, current) == null) {
        collectViews(current, currentViews, found);
      }
    }
  }

  /**
   * Makes {@code reader} read this scope's version of each view that has changed since. It reads
   * the others by name, so that their cached rows apply.
   *
   * @param changedViews remembers, by name, that version or that the view is unchanged
   */
  private TemporaryView bindView(
      TemporaryView reader,
      Map<String, TemporaryView> currentViews,
      Map<String, Optional<TemporaryView>> changedViews) {
    Map<String, TemporaryView> replaced = new HashMap<>(reader.replacedViews());
    replaced.replaceAll((_, view) -> bindView(view, currentViews, changedViews));
    for (String key : reader.viewKeys()) {
      TemporaryView captured = views.get(key);
      if (captured != null && !replaced.containsKey(key)) {
        if (changedViews.putIfAbsent(key, Optional.empty()) == null) {
          TemporaryView bound = bindView(captured, currentViews, changedViews);
          changedViews.put(
              key, Optional.of(bound).filter(view -> !view.equals(currentViews.get(key))));
        }
        Objects.requireNonNull(changedViews.get(key)).ifPresent(view -> replaced.put(key, view));
      }
    }
    return new TemporaryView(
        reader.definition(),
        reader.tableKeys(),
        reader.viewKeys(),
        replaced,
        reader.functions(),
        reader.timeZone());
  }
}
