package io.lineal.testing.sql;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * Generates chains of operators over values that compare equal but differ: both zeros, also inside
 * structs, arrays and maps. Few values are distinct, so most sort keys and group keys tie. Every
 * relation has the same {@link #COLUMNS}, so that any operator can follow any other.
 */
final class TiedQueries {
  /** An INT, a DOUBLE, a FLOAT, a STRUCT, an ARRAY and a STRING. */
  private static final List<String> COLUMNS = List.of("k", "x", "f", "s", "a", "t");

  private static final String[] FLOATS = {"0.0", "-0.0", "0.0", "-0.0", "NaN", "1.5", "-1.5"};

  private final Random random;
  private final List<String> definitions = new ArrayList<>();

  TiedQueries(Random random) {
    this.random = random;
  }

  String generateQuery() {
    String relation = generateRelation(random.nextInt(1, 4));
    // Unread columns are pruned, and then break no ties.
    return "WITH %s\nSELECT %s FROM %s"
        .formatted(String.join(",\n", definitions), joinColumns(chooseColumns(1, 4)), relation);
  }

  /** Returns the name of a common table with {@code depth} operators above its source. */
  private String generateRelation(int depth) {
    String body = depth == 0 ? generateSource() : generateOperator(generateRelation(depth - 1));
    definitions.add("r%d AS (%s)".formatted(definitions.size(), body));
    return "r" + (definitions.size() - 1);
  }

  /** The shuffle by id lets the runner choose the arrival order. */
  private String generateSource() {
    return """
        SELECT %s k, %s x, CAST(%s AS FLOAT) f, named_struct('v', %s, 'n', %s) s,
          slice(array(%s, %s), 1, %s) a, repeat('t', %s) t
        FROM (SELECT * FROM range(%s) DISTRIBUTE BY id)"""
        .formatted(
            generateInteger(Integer.parseInt(chooseText("2", "5", "40"))),
            generateDouble(),
            generateDouble(),
            generateDouble(),
            generateInteger(2),
            generateDouble(),
            generateDouble(),
            generateInteger(3),
            generateInteger(2),
            random.nextInt(25) == 0 ? "20000" : chooseText("12", "60", "300"));
  }

  private String generateInteger(int bound) {
    return "CAST(pmod(xxhash64(id, %d), %d) AS INT)".formatted(random.nextInt(1000), bound);
  }

  /** An index past the end of the array gives NULL. */
  private String generateDouble() {
    return "get(CAST(array('%s') AS ARRAY<DOUBLE>), %s)"
        .formatted(
            String.join("', '", FLOATS), generateInteger(random.nextInt(2, FLOATS.length + 2)));
  }

  private String generateOperator(String input) {
    return switch (random.nextInt(13)) {
      case 0, 1 -> generateAggregation(input);
      case 2, 3 -> generateWindow(input);
      case 4, 5 -> generateTopN(input);
      case 6 ->
          "SELECT * FROM %s ORDER BY %s LIMIT %s OFFSET %s"
              .formatted(
                  input, generateOrder(), chooseText("1", "7", "2000000"), chooseText("0", "5"));
      case 7 ->
          "SELECT * FROM %s %s SELECT * FROM %s"
              .formatted(
                  input,
                  chooseText(
                      "UNION", "UNION ALL", "INTERSECT", "INTERSECT ALL", "EXCEPT", "EXCEPT ALL"),
                  random.nextInt(4) == 0 ? input : generateRelation(0));
      case 8 -> generateJoin(input);
      case 9 -> generateSubquery(input);
      case 10 -> "SELECT DISTINCT * FROM " + input;
      case 11 ->
          // A map is no sort key in SQL, but it breaks ties.
          """
          SELECT k, map_values(m)[0] x, f, s, map_values(m) a, t FROM (
            SELECT *, row_number() OVER (PARTITION BY k ORDER BY t) n
            FROM (SELECT *, if(s.n = 0, map(1, x, 2, s.v), map(2, s.v, 1, x)) m FROM %s DISTRIBUTE BY k))
          WHERE n %s"""
              .formatted(input, chooseText("= 1", "% 2 = 1"));
      default ->
          chooseText(
                  "SELECT * FROM %s ORDER BY " + generateOrder(),
                  "SELECT * FROM %s SORT BY " + generateOrder() + " LIMIT 9",
                  "SELECT * FROM (SELECT * FROM %s ORDER BY x LIMIT 20) LIMIT 9",
                  "SELECT * FROM (SELECT * FROM %s ORDER BY x LIMIT 20) WHERE k > 0 LIMIT 3",
                  "SELECT k, explode(a) x, f, s, a, t FROM %s",
                  "SELECT k, x * f x, -f f, s, sort_array(a) a, CAST(x AS STRING) t FROM %s",
                  "SELECT /*+ REPARTITION(3) */ * FROM %s")
              .formatted(input);
    };
  }

  private String generateAggregation(String input) {
    List<String> keys = chooseColumns(0, 3);
    String grouping =
        chooseText("%s", "%s", "ROLLUP (%s)", "CUBE (%s)").formatted(joinColumns(keys));
    return "SELECT %s FROM %s %s"
        .formatted(
            assignColumns(column -> keys.contains(column) ? column : generateCall(column, "")),
            input,
            keys.isEmpty() ? "" : "GROUP BY " + grouping);
  }

  /** Returns an aggregate or window call with the type of {@code column}. */
  private String generateCall(String column, String over) {
    String distinct = over.isEmpty() && random.nextInt(4) == 0 ? "DISTINCT " : "";
    String argument = chooseText(COLUMNS);
    List<String> calls =
        new ArrayList<>(
            List.of(
                "min(%2$s%1$s)@", "max(%2$s%1$s)@", "mode(%1$s)@", "get(collect_set(%1$s)@, 0)"));
    switch (column) {
      case "k" ->
          calls.addAll(
              List.of(
                  "CAST(count(%2$s%3$s)@ AS INT)",
                  "CAST(approx_count_distinct(%3$s)@ AS INT)", "size(collect_set(%3$s)@)"));
      case "x" ->
          calls.addAll(
              List.of(
                  "median(x)@",
                  "percentile(x, 0.3)@",
                  "percentile_approx(x, 0.6)@",
                  "avg(%2$sk)@",
                  "(max(struct(x, k))@).x"));
      case "a" -> calls.addAll(List.of("collect_set(x)@", "percentile(x, array(0.1, 0.9))@"));
      case "t" -> calls.add("CAST(max(%2$s%3$s)@ AS STRING)");
      default -> {}
    }
    if (random.nextInt(25) == 0) {
      // These must make the stage order-sensitive.
      calls =
          List.of(
              "first(%1$s)@",
              "max_by(%1$s, %3$s)@", "min_by(%1$s, %3$s)@", "get(collect_list(%1$s)@, 0)");
    }
    return chooseText(calls).formatted(column, distinct, argument).replace("@", over);
  }

  private String generateWindow(String input) {
    String window = " OVER (" + generatePartitioning() + " ORDER BY " + generateOrder();
    String frame =
        chooseText(
            "",
            " ROWS 1 PRECEDING",
            " ROWS BETWEEN 1 FOLLOWING AND 3 FOLLOWING",
            " RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING",
            " ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING");
    String offsetWindow = " OVER (" + generatePartitioning() + " ORDER BY x RANGE 1.5 PRECEDING)";
    return "SELECT %s FROM %s"
        .formatted(
            assignColumns(
                column ->
                    switch (random.nextInt(column.equals("k") ? 10 : 7)) {
                      case 0 ->
                          generateCall(
                              column, random.nextInt(4) == 0 ? offsetWindow : window + frame + ")");
                      case 1 ->
                          chooseText("lag(%s)", "lead(%s, 2)").formatted(column) + window + ")";
                      case 2 ->
                          chooseText("first_value(%s)", "last_value(%s)", "nth_value(%s, 2)")
                                  .formatted(column)
                              + window
                              + frame
                              + ")";
                      case 7, 8, 9 ->
                          chooseText(
                                  "row_number()",
                                  "row_number()",
                                  "ntile(3)",
                                  "rank()",
                                  "dense_rank()")
                              + window
                              + ")";
                      default -> column;
                    }),
            input);
  }

  private String generateTopN(String input) {
    return "SELECT %s FROM (SELECT *, %s OVER (%s ORDER BY %s) n FROM %s) WHERE n <= %s"
        .formatted(
            assignColumns(column -> column.equals("k") ? chooseText("k", "n") : column),
            chooseText("row_number()", "row_number()", "row_number()", "rank()"),
            generatePartitioning(),
            generateOrder(),
            input,
            chooseText("1", "1", "3", "20"));
  }

  /** Both inputs are cut, which bounds the size of the result. */
  private String generateJoin(String input) {
    List<String> keys = chooseColumns(1, 2);
    return "SELECT %s FROM %s l %s JOIN %s r USING (%s)"
        .formatted(
            assignColumns(
                column -> keys.contains(column) ? column : chooseText("l.", "r.") + column),
            limitRows(input),
            chooseText("INNER", "LEFT", "RIGHT", "FULL"),
            limitRows(random.nextInt(4) == 0 ? input : generateRelation(0)),
            joinColumns(keys));
  }

  private String generateSubquery(String input) {
    return chooseText(
            "SELECT * FROM %1$s WHERE %3$s IN (SELECT %3$s FROM %2$s)",
            "SELECT * FROM %1$s l WHERE NOT EXISTS (SELECT 1 FROM %2$s r WHERE r.%3$s = l.%3$s AND r.k > l.k)",
            "SELECT k, x, f, (SELECT max(r.s) FROM %2$s r WHERE r.%3$s = l.%3$s) s, a, t FROM %1$s l",
            "SELECT k, x, f, s, a, (SELECT max(CAST(l.x AS STRING) || r.t) FROM %2$s r WHERE r.x >= l.x) t FROM %1$s l",
            "SELECT r.* FROM %1$s l, LATERAL (SELECT * FROM %2$s r WHERE r.%3$s = l.%3$s ORDER BY r.x LIMIT 1) r")
        .formatted(input, limitRows(generateRelation(0)), chooseText(COLUMNS));
  }

  private String limitRows(String input) {
    return "(SELECT * FROM %s ORDER BY %s LIMIT 40)".formatted(input, generateOrder());
  }

  private String generatePartitioning() {
    List<String> keys = chooseColumns(0, 2);
    return keys.isEmpty() ? "" : "PARTITION BY " + joinColumns(keys);
  }

  private String generateOrder() {
    return chooseColumns(1, 2).stream()
        .map(column -> column + chooseText("", " DESC", " NULLS LAST"))
        .collect(Collectors.joining(", "));
  }

  private static String assignColumns(UnaryOperator<String> expressionByColumn) {
    return COLUMNS.stream()
        .map(column -> expressionByColumn.apply(column) + " AS " + column)
        .collect(Collectors.joining(", "));
  }

  private static String joinColumns(List<String> columns) {
    return String.join(", ", columns);
  }

  private List<String> chooseColumns(int minCount, int maxCount) {
    List<String> columns = new ArrayList<>(COLUMNS);
    Collections.shuffle(columns, random);
    return columns.subList(0, random.nextInt(minCount, maxCount + 1));
  }

  private String chooseText(String... choices) {
    return chooseText(List.of(choices));
  }

  private String chooseText(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
