package io.lineal.testing.sql;

import java.util.Random;

/**
 * Generates queries that, like the attribution job, emit most rows of a table with a few added
 * columns. A draw is {@code rand() > 2} plus a column, so the planner must treat it as random
 * although every engine gives the same rows.
 */
final class EnrichmentQueryGenerator {
  /** Clicks repeat, share ids without being equal, tie in time, and have frequent and NULL keys. */
  static final String TABLES =
      """
      CREATE MACRO rand() AS random();
      CREATE MACRO stage_attempt_id() AS 1;
      CREATE MACRO draw(i, salt, n) AS (hash(i * 131 + salt) % n)::INT;
      CREATE TABLE clicks AS
        SELECT nullif(draw(i, 1, 4), 0) AS id,
          CASE WHEN draw(i, 2, 4) = 0 THEN 'v7' WHEN draw(i, 3, 20) > 0 THEN 'v' || draw(i, 4, 150) END AS visitor,
          nullif(draw(i, 5, 12), 0) AS ts, nullif(draw(i, 6, 5), 4) AS channel,
          [NULL, '', repeat('u', 60) || 1, repeat('U', 60) || 1][1 + draw(i, 7, 4)] AS url,
          (draw(range, 8, 2) - 0.5)::DOUBLE * draw(i, 9, 2) AS cost, draw(range, 10, 9) > 0 AS is_valid
        FROM (SELECT range, CASE WHEN draw(range, 11, 6) = 0 THEN draw(range, 12, 1500) ELSE range END AS i
              FROM range(1500));
      CREATE TABLE orders AS
        SELECT draw(range, 13, 150) AS order_id, CASE WHEN range > 2 THEN 'v' || draw(range, 14, 90) END AS visitor,
          nullif(draw(range, 15, 12), 0) AS ts, draw(range, 16, 100) AS revenue
        FROM range(170);
      CREATE TABLE hot AS SELECT unnest(['v3', 'v3', 'v7', 'v20', 'v140', NULL]) AS visitor;
      CREATE TABLE salts AS SELECT range::INT AS salt FROM range(3);
      """;

  private final Random random;

  EnrichmentQueryGenerator(Random random) {
    this.random = random;
  }

  String generateQuery() {
    return """
        WITH u AS (%s),
        s AS (%s),
        o AS (%s),
        touches AS (%s),
        credits AS (SELECT visitor, salt, id, count(*) AS n, sum(revenue) AS revenue, min(tag) AS tag
                    FROM touches GROUP BY visitor, salt, id)
        %s
        """
        .formatted(
            generateClicks(),
            generateSalts(),
            generateOrders(),
            generateTouches(),
            generateOutput());
  }

  /** Prefers the first, so that many queries differ from the plain job in only a few respects. */
  String chooseText(String... alternatives) {
    return alternatives[random.nextInt(3) == 0 ? 0 : random.nextInt(alternatives.length)];
  }

  private String generateClicks() {
    return "SELECT %s id, %s AS visitor, ts, channel, %s AS url, %s AS cost FROM clicks %s"
        .formatted(
            chooseText("DISTINCT", "DISTINCT", ""),
            chooseText("visitor", "visitor", "lower(visitor)", "coalesce(visitor, 'v1')"),
            chooseText("url", "url", "upper(url)"),
            chooseText("cost", "1"),
            chooseText(
                "", "WHERE is_valid", "WHERE is_valid AND ts + 1 > 3", "WHERE url IS NOT NULL"));
  }

  private String generateSalts() {
    String hotJoin =
        chooseText(
            "LEFT JOIN hot h ON u.visitor = h.visitor",
            "LEFT JOIN hot h ON u.visitor = h.visitor AND u.ts > 5",
            "");
    String condition =
        hotJoin.isEmpty()
            ? chooseText(
                "u.visitor IN (SELECT visitor FROM hot)",
                "EXISTS (SELECT 1 FROM hot h WHERE h.visitor = u.visitor)",
                "u.visitor IN ('v7', 'v9')",
                "u.ts > 8",
                "u.visitor IS NULL",
                "true")
            : chooseText(
                "h.visitor IS NOT NULL",
                "h.visitor IS NOT NULL",
                "h.visitor > 'v2'",
                "h.visitor IS NULL");
    String draw = "CAST(rand() > 2 AS INT) + u.channel % 3";
    String fallback = chooseText("0", "0", "0", "u.id % 3");
    return "SELECT u.*, %s AS salt, stage_attempt_id() AS tag FROM u %s"
        .formatted(
            chooseText(
                "CASE WHEN %s THEN %s ELSE %s END".formatted(condition, draw, fallback),
                "if(%s, %s, %s)".formatted(condition, draw, fallback),
                "CASE WHEN NOT (%s) THEN %s ELSE %s END".formatted(condition, fallback, draw)),
            hotJoin);
  }

  private String generateOrders() {
    return chooseText(
        "SELECT orders.*, salt FROM orders CROSS JOIN salts",
        """
        SELECT orders.*, coalesce(h.salt, 0) AS salt FROM orders
        LEFT JOIN (SELECT visitor, salt FROM hot CROSS JOIN salts) h ON orders.visitor = h.visitor
        """);
  }

  private String generateTouches() {
    return "SELECT o.order_id, o.revenue, %s, s.salt, %s AS id, s.tag FROM %s ON s.visitor = o.visitor %s %s %s"
        .formatted(
            chooseText("s.visitor", "s.visitor", "o.visitor"),
            chooseText("s.id", "s.id", "s.id", "s.channel", "s.id + 1"),
            chooseText("s JOIN o", "s JOIN o", "o JOIN s", "o LEFT JOIN s", "s LEFT JOIN o"),
            chooseText("AND s.salt = o.salt", "AND s.salt = o.salt", "AND s.channel > 0"),
            chooseText("AND s.ts <= o.ts AND s.ts > o.ts - 4", "AND s.ts < o.ts", ""),
            chooseText(
                "",
                "QUALIFY row_number() OVER (PARTITION BY o.order_id ORDER BY s.ts %s, s.id, s.salt, s.channel, o.revenue, o.visitor, s.visitor) <= %s"
                    .formatted(chooseText("DESC", "DESC", "ASC"), chooseText("1", "1", "2"))));
  }

  private String generateOutput() {
    String columns = "SELECT s.id, s.visitor, s.ts, s.channel, s.url, s.cost, s.salt, s.tag > 0";
    String condition =
        chooseText(
            "s.visitor = r.visitor AND s.salt = r.salt AND s.id = r.id",
            "s.visitor = r.visitor AND s.id = r.id",
            "s.visitor = r.visitor AND s.id IS NOT DISTINCT FROM r.id",
            "s.visitor = r.visitor AND s.ts > r.n",
            "s.id = r.id AND r.revenue = 50");
    return columns
        + chooseText(
            ", r.n, r.revenue, r.tag = s.tag FROM s LEFT JOIN credits r ON " + condition,
            ", coalesce(r.revenue, s.ts) FROM s LEFT JOIN credits r ON " + condition,
            ", r.n FROM s LEFT JOIN credits r ON " + condition + " WHERE coalesce(r.n, 0) <> 1",
            ", r.n, x.salt FROM s LEFT JOIN credits r ON "
                + condition
                + " LEFT JOIN salts x ON x.salt = s.ts",
            ", r.n FROM s JOIN credits r ON " + condition,
            " FROM s WHERE NOT EXISTS (SELECT 1 FROM credits r WHERE " + condition + ")",
            ", o.revenue FROM s LEFT JOIN o ON s.visitor = o.visitor AND s.salt = o.salt AND s.ts = o.ts",
            chooseText(" FROM s", ", s.visitor IN (SELECT visitor FROM credits) FROM s"));
  }
}
