package io.lineal.testing.sql;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;

/**
 * Generates queries whose operators hold most of a large table, with keys of every layout. Each
 * table has one key in 30% of its rows, which is rare in the other table. Its rows are wide, so
 * that their partition is large enough to be split.
 */
final class SkewedQueries {
  static final int SHAPE_COUNT = 12;

  private static final List<String> KEYS =
      List.of("k_dense", "k_sparse", "k_short", "k_long", "k_double", "k_decimal", "k_time");
  private static final List<String> VALUES =
      List.of("small", "label", "flag", "day", "amount", "wide", "ratio", "url", "digest");

  private final Random random;
  private final RandomExpressions choices;

  SkewedQueries(Random random) {
    this.random = random;
    choices = new RandomExpressions(random);
  }

  /** Returns the DuckDB statement that creates one of the tables {@code lhs} and {@code rhs}. */
  static String createTable(String name, int frequentKey, int rowCount, int seed) {
    return """
        CREATE OR REPLACE MACRO draw(id, stream, bound) AS
          CASE WHEN hash(hash(id, '%1$s', %4$d) + 0::HUGEINT - stream) %% 20 > 0
            THEN (hash(hash(id, '%1$s', %4$d) + 0::HUGEINT + stream) %% bound::UBIGINT)::BIGINT END;
        CREATE OR REPLACE MACRO collect_set(x) AS list_sort(list_distinct(list(x)));
        CREATE TABLE %1$s AS SELECT id,
          k::INT AS k_dense,
          (k - 1000) * 1000000000039 AS k_sparse,
          CASE WHEN k = 0 THEN '' ELSE hex(k) END AS k_short,
          'https://example.com/größe/' || repeat('x', k %% 23) || k AS k_long,
          CASE k WHEN 0 THEN 'NaN'::DOUBLE WHEN 1 THEN '-inf'::DOUBLE ELSE (k - 7)::DOUBLE / 4 END AS k_double,
          (k - 1000)::DECIMAL(20, 0) * 10000000000000000.25 AS k_decimal,
          TIMESTAMP '1969-12-31' + to_milliseconds(k * 977) AS k_time,
          (draw(id, 3, 12) - 2)::INT AS small,
          ['', 'a', 'email', 'search', 'söcial', 'a much longer label'][draw(id, 4, 6) + 1] AS label,
          draw(id, 5, 3) = 0 AS flag,
          DATE '2026-01-01' + draw(id, 6, 400)::INT AS day,
          ((draw(id, 7, 2000000) - 1000000) * 0.01)::DECIMAL(12, 2) AS amount,
          ((draw(id, 8, 2000000) - 1000000)::DECIMAL(10, 0) * 1000000000000000.001)::DECIMAL(28, 3) AS wide,
          draw(id, 9, 4096)::DOUBLE / 8 AS ratio,
          'https://shop.example/p/' || draw(id, 10, 5000) || '?ref=' || draw(id, 11, 50) AS url,
          CASE WHEN small > 0 THEN [label, url, NULL][:small %% 4] END AS tags,
          CASE WHEN flag THEN {'amount': amount, 'tags': tags} END AS details,
          list_reduce([md5(draw(id, 12, 1000000000) + part || '') FOR part IN range(if(k = %2$d, 18, 1 + id %% 3))], (a, b) -> a || b) AS digest
        FROM (
          SELECT range AS id,
            CASE WHEN range < 4 THEN 7 + range %% 2 WHEN draw(range, 1, 19) < 6 THEN %2$d
              ELSE nullif(nullif(draw(range, 2, %3$d // 2), 7), 8) END AS k
          FROM range(%3$d))"""
        .formatted(name, frequentKey, rowCount, seed);
  }

  String generateQuery(int shape) {
    String key = choices.chooseElement(KEYS);
    String table = choices.chooseText("lhs", "rhs");
    String columns = joinValues("", 3);
    return switch (shape) {
      case 0 -> generateJoin(key, choices.chooseText("INNER", "LEFT", "RIGHT"));
      case 1 -> generateJoin(key, "FULL");
      case 2 ->
          "SELECT l.* FROM lhs l %s JOIN rhs r ON %s AND l.digest < r.digest"
              .formatted(choices.chooseText("SEMI", "ANTI"), generateCondition(key));
      case 3 -> "SELECT id, %s, %s AS answer FROM lhs l".formatted(columns, generateSubquery(key));
      case 4 ->
          "SELECT %s, %s FROM %s GROUP BY ALL"
              .formatted(generateGroupKeys(key), generateAggregates(), table);
      case 5 ->
          "SELECT %1$s, label, digest, count(*) AS row_count, sum(wide) AS total FROM %2$s GROUP BY %3$s (%1$s, label, digest)"
              .formatted(key, table, choices.chooseText("ROLLUP", "CUBE"));
      case 6 -> "SELECT DISTINCT %s, %s FROM %s".formatted(key, columns, table);
      case 7 ->
          "SELECT %1$s, %2$s FROM lhs %3$s SELECT %1$s, %2$s FROM (SELECT * FROM rhs UNION ALL SELECT * FROM lhs WHERE flag) u"
              .formatted(
                  key,
                  columns,
                  choices.chooseText(
                      "UNION", "INTERSECT", "EXCEPT", "INTERSECT ALL", "EXCEPT ALL"));
      case 8 ->
          "SELECT *, %s AS first_result, %s AS second_result FROM %s"
              .formatted(generateWindow(key), generateWindow(key), table);
      case 9 ->
          "SELECT * FROM %s QUALIFY row_number() OVER (PARTITION BY %s ORDER BY %s, id) <= %s"
              .formatted(
                  table,
                  generateGroupKeys(key),
                  generateSortKeys(),
                  choices.chooseText("1", "3", "40000"));
      case 10 ->
          "SELECT * FROM %s ORDER BY %s, %s, id LIMIT %s OFFSET 5"
              .formatted(table, key, generateSortKeys(), choices.chooseText("10", "150000"));
      default ->
          "SELECT r.%1$s, %2$s FROM (SELECT %1$s, digest AS other FROM lhs) l %3$s JOIN rhs r ON l.%1$s = r.%1$s AND other <> digest GROUP BY ALL"
              .formatted(key, generateAggregates(), choices.chooseText("INNER", "RIGHT", "FULL"));
    };
  }

  private String generateJoin(String key, String kind) {
    return "SELECT %s l.*, r.id AS r_id, r.digest AS r_digest, r.url AS r_url, r.%s AS r_key FROM lhs l %s JOIN rhs r ON %s"
        .formatted(
            choices.chooseText("", "", "/*+ BROADCAST(r) */", "/*+ BROADCAST(l) */"),
            key,
            kind,
            generateCondition(key));
  }

  private String generateCondition(String key) {
    return "l.%1$s = r.%1$s".formatted(key)
        + choices.chooseText(
            "", "", " AND l.label IS NOT DISTINCT FROM r.label", " AND l.amount < r.amount");
  }

  private String generateSubquery(String key) {
    return choices
        .chooseText(
            "%1$s IN (SELECT %1$s FROM rhs)",
            "digest NOT IN (SELECT digest FROM rhs WHERE digest IS NOT NULL)",
            "small IN (SELECT small FROM rhs r WHERE r.%1$s = l.%1$s)",
            "EXISTS (SELECT 1 FROM rhs r WHERE r.%1$s = l.%1$s AND r.digest < l.digest)",
            "(SELECT max(digest) FROM rhs r WHERE r.%1$s = l.%1$s)",
            "(SELECT count(*) FROM rhs r WHERE r.%1$s = l.%1$s AND r.day < l.day)",
            "(SELECT digest FROM rhs r WHERE r.id = l.k_dense)")
        .formatted(key);
  }

  private String generateGroupKeys(String key) {
    return key + choices.chooseText("", ", label", ", label, flag", ", digest", ", url, small");
  }

  private String generateAggregates() {
    List<String> calls = new ArrayList<>();
    for (int index = 0; index < 4; index++) {
      calls.add(
          (choices.drawChance(25)
                  ? "count(DISTINCT %s)".formatted(choices.chooseElement(VALUES))
                  : generateAggregate())
              + choices.chooseText("", "", " FILTER (WHERE flag)")
              + " AS result_"
              + index);
    }
    calls.add(
        choices.chooseText(
                "median(ratio)",
                "avg(ratio)",
                "collect_set(label)",
                "bit_xor(small)",
                "bool_or(flag)")
            + " AS other_result");
    return "max(digest) AS max_digest, " + String.join(", ", calls);
  }

  private String generateAggregate() {
    return choices.drawChance(40)
        ? "sum(%s)".formatted(choices.chooseText("amount", "wide", "ratio"))
        : "%s(%s)"
            .formatted(choices.chooseText("count", "min", "max"), choices.chooseElement(VALUES));
  }

  private String generateWindow(String key) {
    String partition =
        choices.chooseText("PARTITION BY " + key, "PARTITION BY " + key, "PARTITION BY label", "");
    String order = partition + " ORDER BY " + generateSortKeys();
    String value = choices.chooseElement(VALUES);
    String bounds =
        "BETWEEN %s AND %s"
            .formatted(
                choices.chooseText("UNBOUNDED PRECEDING", "9000 PRECEDING", "2 PRECEDING"),
                choices.chooseText("1 PRECEDING", "CURRENT ROW", "5000 FOLLOWING"));
    return switch (random.nextInt(7)) {
      case 0 -> "%s OVER (%s)".formatted(generateAggregate(), choices.chooseText(partition, order));
      case 1 -> "%s OVER (%s, id ROWS %s)".formatted(generateAggregate(), order, bounds);
      case 2 ->
          "%s OVER (%s ORDER BY id %s RANGE %s)"
              .formatted(generateAggregate(), partition, choices.chooseText("ASC", "DESC"), bounds);
      case 3 ->
          "%s(%s, %s) OVER (%s, id)"
              .formatted(
                  choices.chooseText("lag", "lead"), value, choices.chooseText("1", "7000"), order);
      case 4 ->
          "%s(%s) OVER (%s, id ROWS %s)"
              .formatted(choices.chooseText("first_value", "last_value"), value, order, bounds);
      case 5 ->
          "%s OVER (%s)"
              .formatted(choices.chooseText("rank()", "dense_rank()", "cume_dist()"), order);
      default ->
          "%s OVER (%s, id)".formatted(choices.chooseText("row_number()", "ntile(7)"), order);
    };
  }

  private String generateSortKeys() {
    return joinValues(choices.chooseText("", " DESC", " NULLS LAST", " DESC NULLS FIRST"), 2);
  }

  private String joinValues(String suffix, int count) {
    List<String> values = new ArrayList<>(VALUES);
    Collections.shuffle(values, random);
    return values.stream()
        .limit(count)
        .map(value -> value + suffix)
        .collect(Collectors.joining(", "));
  }
}
