package io.lineal.testing.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * Generates row sources of nested unions, computed columns, filters and deduplications, and a query
 * that passes their wide columns through. Each subquery has the columns of {@link #COLUMNS}.
 */
final class SourceQueryGenerator {
  private static final List<String> COLUMNS =
      List.of("id", "visitor", "ts", "url", "cost", "context", "amount");

  /** Rows with equal {@code i} are equal, and {@code j} decides the columns that break ties. */
  private static final String ROWS =
      """
      SELECT if(i %% 5 = 0 AND i > 40, NULL, i) AS id,
        CASE WHEN i %% 5 = 0 THEN 'v7' WHEN i %% 23 > 0 THEN 'v' || pmod(hash(i), 90) END AS visitor,
        nullif(pmod(hash(i, %2$s), 3), 0) AS ts,
        array(NULL, '', repeat('u', 70) || 1, repeat('U', 70) || 1)[pmod(hash(j, 2), 4)] AS url,
        array(-0.0D, 0.0D, double('NaN'), 1.5D, NULL)[pmod(hash(j, 3), 5)] AS cost,
        if(j %% 11 = 0, NULL, named_struct('agent', repeat('a', 70) || pmod(hash(j, 4), 2),
          'tags', slice(array('a', NULL, ''), 1, pmod(hash(j, 5), 3)))) AS context,
        if(row_index = %3$d, 'bad', string(i %% 4)) AS amount
      FROM (SELECT *, %1$s AS j FROM (SELECT id AS row_index, pmod(hash(id), 400) AS i FROM range(0, 600, 1, 3)))
      """;

  /**
   * The duplicates of {@code copies} are equal. All other tables have ties between unequal rows.
   */
  static final List<String> STATEMENTS =
      List.of(
          "CREATE TABLE copies AS " + ROWS.formatted("i", "0", -1),
          "CREATE TABLE versions AS " + ROWS.formatted("row_index", "row_index", -1),
          "CREATE TABLE one_tie AS " + ROWS.formatted("if(row_index % 97 = 0, -i, i)", "0", -1),
          "CREATE TABLE one_error AS " + ROWS.formatted("i", "row_index", 300),
          "CREATE TABLE changed AS TABLE versions",
          """
          CREATE TABLE orders AS
          SELECT id AS order_id, if(id > 2, 'v' || pmod(hash(id), 200), NULL) AS visitor, id % 3 AS order_ts
          FROM range(40)""");

  private final Random random;
  private final List<String> tables;

  SourceQueryGenerator(Random random, List<String> tables) {
    this.random = random;
    this.tables = tables;
  }

  String generateQuery() {
    String source = generateSource(random.nextInt(1, 4));
    List<String> columns = new ArrayList<>(COLUMNS);
    columns.removeIf(column -> !column.equals("visitor") && random.nextInt(6) == 0);
    String outputs = "c." + String.join(", c.", columns);
    String query =
        chooseText(
            "SELECT $OUTPUTS FROM c",
            "SELECT $OUTPUTS, order_id FROM c LEFT JOIN orders o ON c.visitor = o.visitor",
            "SELECT $OUTPUTS, order_id FROM c LEFT JOIN orders o ON c.visitor = o.visitor AND order_ts >= ts",
            "SELECT $OUTPUTS, order_id FROM c FULL JOIN orders o ON c.visitor = o.visitor",
            "SELECT $OUTPUTS, order_id FROM orders o LEFT JOIN c ON c.visitor = o.visitor",
            "SELECT $OUTPUTS FROM c LEFT ANTI JOIN orders o ON c.visitor = o.visitor",
            "SELECT $OUTPUTS, count(*) OVER (PARTITION BY visitor) FROM c",
            """
            SELECT $OUTPUTS, n FROM c LEFT JOIN (
              SELECT id, count(*) AS n FROM c JOIN orders USING (visitor) GROUP BY id) s ON c.id = s.id""",
            """
            SELECT $OUTPUTS, n FROM c LEFT JOIN (
              SELECT visitor, count(*) AS n FROM c GROUP BY visitor HAVING n > 8) s USING (visitor)""");
    return "WITH c AS (%s)%n%s".formatted(source, query.replace("$OUTPUTS", outputs));
  }

  /** Returns a deduplication by a random spelling, without anything above it. */
  String generateSelection(String input, String keys) {
    return switch (random.nextInt(9)) {
      case 0, 1 -> "SELECT DISTINCT * FROM (%s)".formatted(input);
      case 2 ->
          "SELECT * EXCEPT (n) FROM (SELECT DISTINCT *, %s AS n FROM (%s))"
              .formatted(chooseText("length(url)", "string(cost)", "int(amount)"), input);
      case 4 ->
          "SELECT * FROM (%s) QUALIFY %s() OVER (PARTITION BY %s ORDER BY %s) = 1"
              .formatted(
                  input, chooseText("rank", "dense_rank"), keys, chooseText("ts", "cost DESC"));
      case 3 -> "TABLE DATAFRAME($1 = query()((%s)), $2 = deduplicate($1)('id'))".formatted(input);
      default ->
          "SELECT * FROM (%s) QUALIFY row_number() OVER (PARTITION BY %s ORDER BY %s) %s"
              .formatted(
                  input,
                  keys,
                  chooseText("ts DESC", "ts NULLS LAST", "cost DESC, ts", "visitor", "url"),
                  chooseText("= 1", "= 1", "<= 2", "< 4", "= 2"));
    };
  }

  private String generateSource(int depth) {
    if (depth == 0) {
      return "SELECT * FROM " + tables.get(random.nextInt(tables.size()));
    }
    String input = generateSource(depth - 1);
    return switch (random.nextInt(11)) {
      case 0, 1 -> "(%s) UNION ALL (%s)".formatted(input, generateSource(random.nextInt(depth)));
      case 2, 6 ->
          "SELECT * FROM (%s) WHERE %s"
              .formatted(
                  input,
                  chooseText(
                      "id % 3 > 0",
                      "ts = 1",
                      "url LIKE 'u%'",
                      "amount <> 'bad'",
                      "visitor IN (SELECT visitor FROM orders)",
                      "id NOT IN (SELECT order_id * 3 FROM orders)",
                      "NOT EXISTS (SELECT 1 FROM orders WHERE order_id = id AND order_ts < ts)",
                      "ts = 1 OR id IN (SELECT order_id FROM orders)"));
      case 3, 4 ->
          "SELECT id, visitor, ts, %s AS url, %s AS cost, context, %s AS amount FROM (%s)"
              .formatted(
                  chooseText("url", "lower(url)", "coalesce(url, context.agent, 'none')"),
                  chooseText("cost", "-cost"),
                  chooseText("amount", "string(int(amount) + 1)"),
                  input);
      case 5 -> generateGroups(input);
      default ->
          generateSelection(
              input,
              chooseText(
                  "id",
                  "id",
                  "id, visitor",
                  "id, url",
                  "id, cost",
                  "id, context",
                  "visitor",
                  "cost"));
    };
  }

  /** Rows that tie in the key of max_by have equal values, so each plan must give one result. */
  private String generateGroups(String input) {
    String key = "if(ts = 2, NULL, to_json(struct(url, string(cost), context, amount)))";
    return """
        SELECT id, visitor, %4$s(int(id %% 3)) AS ts, %1$s(url, k) AS url, %1$s(cost, k) AS cost,
          %1$s(context, k) AS context, %1$s(amount, k) AS amount
        FROM (SELECT *, %2$s AS k FROM (%3$s)) GROUP BY id, visitor"""
        .formatted(chooseText("max_by", "min_by"), key, input, chooseText("any_value", "last"));
  }

  String chooseText(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
