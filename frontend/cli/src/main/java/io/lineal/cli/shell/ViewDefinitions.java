package io.lineal.cli.shell;

import io.lineal.planner.parser.SqlText;
import io.lineal.planner.parser.SqlToken;
import io.lineal.planner.parser.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * Rewrites a temporary view so that it keeps its columns when a later job expands a star anew. The
 * names are parameters, which redaction hides, because a literal can be a column's name.
 */
final class ViewDefinitions {
  private final Map<String, String> parametersByColumn = new ConcurrentHashMap<>();

  /** Returns whether the query has a star or TABLE, and so may take the columns of its input. */
  static boolean mayChangeColumns(Statement.CreateView view) {
    return SqlToken.listTokens(view.text()).stream()
        .anyMatch(token -> token.text().equals("*") || token.text().equalsIgnoreCase("table"));
  }

  /** Returns whether each of {@code names} denotes exactly one column. */
  static boolean areSelectable(List<String> names) {
    return !names.isEmpty()
        && !names.contains("")
        && names.stream().map(name -> name.toLowerCase(Locale.ROOT)).distinct().count()
            == names.size();
  }

  /** Returns the definition of {@code view} that selects {@code names} from its query. */
  String formatDefinition(Statement.CreateView view, List<String> names) {
    return "CREATE %sTEMPORARY VIEW %s%s AS SELECT %s FROM (%s)"
        .formatted(
            view.replace() ? "OR REPLACE " : "",
            view.name().names.stream()
                .map(ViewDefinitions::quoteName)
                .collect(Collectors.joining(".")),
            view.columns().isEmpty()
                ? ""
                : view.columns().stream()
                    .map(ViewDefinitions::quoteName)
                    .collect(Collectors.joining(", ", " (", ")")),
            names.stream().map(this::formatColumn).collect(Collectors.joining(", ")),
            view.text());
  }

  /** Returns {@code parameters} and those of the definitions in {@code script}. */
  Map<String, String> addParameters(Map<String, String> parameters, String script) {
    Map<String, String> result = new HashMap<>(parameters);
    parametersByColumn.forEach(
        (column, parameter) -> {
          if (script.contains("${" + parameter + "}")) {
            result.put(parameter, column);
          }
        });
    return result;
  }

  private String formatColumn(String name) {
    // A job's status shows the first parameters by name, so the tilde puts the user's first.
    parametersByColumn.putIfAbsent(name, "~column." + parametersByColumn.size());
    return "`${" + parametersByColumn.get(name) + "}`";
  }

  private static String quoteName(String name) {
    return SqlText.escapeParameters("`" + name.replace("`", "``") + "`");
  }
}
