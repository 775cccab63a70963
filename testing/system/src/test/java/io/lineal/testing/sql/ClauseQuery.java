package io.lineal.testing.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The clauses of a generated query, of which an absent one is empty. Each value of an input row or
 * a group is marked.
 *
 * @param hasDerivedComparison whether the keys a and b can compute a key that compares them
 * @param items the select list before the generator
 * @param aliases the names of all output columns
 */
record ClauseQuery(
    boolean isAggregated,
    boolean hasDerivedComparison,
    String select,
    List<String> items,
    String generator,
    List<String> aliases,
    String source,
    String groupBy,
    String having,
    String qualify,
    String orderBy) {
  private static final Pattern VALUE = Pattern.compile("«([^»]*)»");
  private static final Pattern COMPARISON =
      Pattern.compile("(?<!grouping\\()int\\((a < b|b > a|NOT a >= b)\\)");
  private static final Pattern WINDOW_ARGUMENT = Pattern.compile("«[^»]*»\\) OVER");

  static String markValue(String expression) {
    return "«" + expression + "»";
  }

  String formatQuery() {
    return removeMarks(
            String.join(
                " ",
                select,
                String.join(", ", items) + addPrefix(", ", generator),
                "FROM",
                source,
                groupBy,
                addPrefix("HAVING ", having),
                addPrefix("QUALIFY ", qualify),
                orderBy))
        .replaceAll(" +", " ")
        .strip();
  }

  /** Returns the same query with one subquery for each step of its evaluation. */
  String formatLayers() {
    // The leading items keep their names and positions, to which GROUP BY can refer.
    List<String> values = new ArrayList<>(items.stream().filter(item -> !isWindow(item)).toList());
    List<String> windows =
        items.stream()
            .filter(ClauseQuery::isWindow)
            .map(item -> extractValues(foldConstants(WINDOW_ARGUMENT, item), values))
            .toList();
    String generated = extractValues(generator, values);
    String condition = extractValues(having, values);
    String qualification = extractValues(deriveKeys(qualify), values);
    String order = extractValues(deriveKeys(orderBy), values);

    String sql =
        removeMarks("SELECT %s FROM %s %s".formatted(String.join(", ", values), source, groupBy));
    boolean filtersGenerated = condition.matches("\\([gh]\\).*");
    boolean filtersWindow =
        windows.stream()
            .anyMatch(item -> condition.startsWith("(" + item.replaceAll(".* AS ", "") + ")"));
    sql = addFilter(sql, filtersGenerated || filtersWindow ? "" : condition);
    sql = addColumns(sql, isAggregated ? "" : generated);
    sql = addColumns(sql, String.join(", ", windows));
    sql = addColumns(sql, isAggregated ? generated : "");
    sql = addFilter(sql, filtersGenerated || filtersWindow ? condition : "");
    sql =
        addFilter(
            addColumns(sql, qualification.isEmpty() ? "" : qualification + " AS qualifies"),
            qualification.isEmpty() ? "" : "qualifies");
    // A sort key of SELECT DISTINCT is a function of the output, so it adds no rows.
    String columns = String.join(", ", aliases);
    String sortKeys =
        Stream.of(order.split("[ ,]"))
            .filter(word -> word.matches("v\\d+"))
            .map(key -> ", " + key)
            .collect(Collectors.joining());
    return "SELECT %s FROM (%s %s FROM (%s)) %s"
        .formatted(columns, select, columns + sortKeys, sql, order);
  }

  private static boolean isWindow(String item) {
    return item.contains(" OVER ");
  }

  /**
   * In QUALIFY and ORDER BY, Spark computes a key from the other keys. Adding 0 makes it no key.
   */
  private String deriveKeys(String clause) {
    String folded = foldConstants(VALUE, clause);
    return hasDerivedComparison ? COMPARISON.matcher(folded).replaceAll("int(a + 0 < b)") : folded;
  }

  /** In these {@code parts}, a constant that repeats a key is not NULL in the totals. */
  private static String foldConstants(Pattern parts, String clause) {
    return parts
        .matcher(clause)
        .replaceAll(
            part ->
                part.group().contains("grouping(")
                    ? part.group()
                    : part.group().replace("length('xy')", "2").replaceAll("4 \\+ 5|5 \\+ 4", "9"));
  }

  /** Replaces each value by a new column, whose definition it adds to {@code values}. */
  private static String extractValues(String clause, List<String> values) {
    return VALUE
        .matcher(clause)
        .replaceAll(
            match -> {
              String name = "v" + values.size();
              values.add(match.group(1) + " AS " + name);
              return name;
            });
  }

  private static String addColumns(String sql, String columns) {
    return columns.isEmpty() ? sql : "SELECT *, %s FROM (%s)".formatted(columns, sql);
  }

  private static String addFilter(String sql, String condition) {
    return condition.isEmpty() ? sql : "SELECT * FROM (%s) WHERE %s".formatted(sql, condition);
  }

  private static String addPrefix(String prefix, String clause) {
    return clause.isEmpty() ? "" : prefix + clause;
  }

  private static String removeMarks(String text) {
    return VALUE.matcher(text).replaceAll("$1");
  }
}
