package io.lineal.testing.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Generates chains of views over a table with a wide column. Each view applies one operator to the
 * one before it, and all have the same columns, so that every order of operators occurs. All draws
 * have fixed values or a seed, and the only error is a division by zero in at most one click.
 */
final class PipelineQueryGenerator {
  /** Clicks repeat, share ids without being equal, tie in time, and have frequent and NULL keys. */
  static final String TABLES =
      """
      CREATE MACRO draw(i, salt, n) AS (hash(i * 131 + salt) % n)::INT;
      CREATE TABLE clicks AS
        SELECT CASE WHEN i > 3 THEN 'c' || (i - (draw(i, 1, 9) = 0)::INT) END AS id,
          CASE WHEN draw(i, 2, 9) = 0 THEN 'v7' WHEN draw(i, 3, 20) > 0 THEN 'v' || draw(i, 4, 90) END AS visitor,
          nullif(draw(i, 5, 12), 0) AS ts, nullif(draw(i, 6, 7), 6) AS channel,
          CASE WHEN draw(i, 7, 15) > 0 THEN repeat(md5(i::VARCHAR), 4) || (draw(range, 8, 12) = 0)::INT END AS url,
          (draw(range, 9, 2) - 0.5)::DOUBLE * draw(i, 10, 3) AS cost, i::INT AS code, draw(range, 11, 9) > 0 AS is_valid
        FROM (SELECT range, CASE WHEN draw(range, 12, 6) = 0 THEN draw(range, 13, 500) ELSE range END AS i
              FROM range(500));
      CREATE TABLE app_clicks AS SELECT * FROM clicks WHERE code % 5 = 0;
      CREATE TABLE orders AS
        SELECT draw(range, 14, 50) AS order_id, CASE WHEN range > 2 THEN 'v' || draw(range, 15, 60) END AS visitor,
          nullif(draw(range, 16, 12), 0) AS ts, draw(range, 17, 100) AS revenue, repeat(md5(range::VARCHAR), 3) AS note
        FROM range(60);
      CREATE TABLE hot AS SELECT unnest(['v3', 'v3', 'v7', 'v20', 'v140', NULL]) AS visitor, 1 AS salt_count;
      CREATE TABLE channels AS SELECT unnest([0, 1, 2, 2, 3, 4, NULL]) AS channel, unnest([5, 6, 7, 8, NULL, 9, 1]) AS weight;
      """;

  private static final List<String> COLUMNS =
      List.of("id", "visitor", "ts", "channel", "url", "cost", "code", "salt", "extra");

  private final Random random;
  private final List<String> views = new ArrayList<>();

  PipelineQueryGenerator(Random random) {
    this.random = random;
  }

  String generateQuery() {
    String last = generateViews();
    String result = generateResult(last);
    if (random.nextInt(5) == 0) {
      result = "(%s) UNION ALL (%s)".formatted(result, generateResult(chooseView()));
    }
    return "WITH " + String.join(",\n", formatViews("%s AS (%s)")) + "\n" + result;
  }

  /** Returns a script that writes {@code first} and {@code second} from temporary views. */
  String generateScript() {
    // A join back makes later stages read the draws.
    String first =
        generateResult(addView(generateJoinBack(addView(generateDraw(generateViews())))));
    return "%s\nINSERT OVERWRITE first %s;\n%sINSERT OVERWRITE second %s;"
        .formatted(
            String.join("\n", formatViews("CREATE TEMPORARY VIEW %s AS %s;")),
            first,
            chooseText("", "", "COMMIT;\n"),
            generateResult(chooseView()));
  }

  String chooseText(String... alternatives) {
    return alternatives[random.nextInt(alternatives.length)];
  }

  private String generateViews() {
    String last = addView(generateSource());
    for (int count = 1 + random.nextInt(4); count > 0; count--) {
      last = addView(generateOperator(last));
    }
    return last;
  }

  private List<String> formatViews(String format) {
    return IntStream.range(0, views.size())
        .mapToObj(i -> format.formatted("r" + i, views.get(i)))
        .toList();
  }

  private String addView(String query) {
    views.add(query);
    return "r" + (views.size() - 1);
  }

  private String chooseView() {
    int minIndex = random.nextInt(views.size());
    return "r" + Math.max(minIndex, random.nextInt(views.size()));
  }

  /** Selects all columns of {@code c}, except for pairs of a name and its new value. */
  private static String selectColumns(String... replacements) {
    List<String> items = new ArrayList<>(COLUMNS.stream().map(name -> "c." + name).toList());
    for (int i = 0; i < replacements.length; i += 2) {
      items.set(COLUMNS.indexOf(replacements[i]), replacements[i + 1] + " AS " + replacements[i]);
    }
    return "SELECT " + String.join(", ", items);
  }

  private String generateSource() {
    String rows =
        "(SELECT id, %s AS visitor, ts, channel, %s AS url, cost, code, 0 AS salt, %s AS extra FROM %s %s) c"
            .formatted(
                chooseText("visitor", "visitor", "lower(visitor)"),
                chooseText("url", "url", "upper(url)"),
                chooseText("1", "1", "length(url)", generateDivision("code")),
                chooseText(
                    "clicks",
                    "clicks",
                    "(SELECT * FROM clicks UNION ALL SELECT * FROM app_clicks)"),
                chooseText("", "WHERE is_valid"));
    return chooseText(
        "SELECT * FROM " + rows,
        "SELECT DISTINCT * FROM " + rows,
        "SELECT * FROM %s QUALIFY row_number() OVER (PARTITION BY id ORDER BY ts DESC) = 1"
            .formatted(rows));
  }

  private String generateDivision(String column) {
    return "int(1000 div (%s - %d))".formatted(column, random.nextInt(800));
  }

  private String generateValue() {
    return chooseText(
        "length(c.url)",
        "coalesce(c.extra, c.ts)",
        "if(c.url LIKE '%a%0', c.salt, c.extra)",
        "int(stage_attempt_id() > 0)",
        "if(c.salt > 0, %s, 0)".formatted(generateDivision("c.code")),
        generateDivision("c.code"));
  }

  private String generateOperator(String input) {
    String from = " FROM " + input + " c ";
    return switch (random.nextInt(16)) {
      case 0, 1, 2 -> generateDraw(input);
      case 3, 4 -> generateJoinBack(input);
      case 5, 6, 7 -> generateJoin(from);
      case 8 -> selectColumns("extra", generateValue()) + from;
      case 9 ->
          selectColumns()
              + from
              + "WHERE "
              + chooseText(
                  "c.extra IS NULL OR c.ts > 3",
                  "c.url NOT LIKE 'a%' OR c.salt > 0",
                  "coalesce(c.extra, 0) <> 7",
                  "c.ts >= (SELECT min(ts) FROM orders WHERE ts > 2)",
                  "c.visitor IN (SELECT visitor FROM orders) OR c.salt = 0",
                  "c.channel NOT IN (SELECT channel FROM channels WHERE weight > 7)");
      case 10 -> generateWindow(from);
      case 11 ->
          chooseText(
              selectColumns("extra", "e")
                  + from
                  + "LATERAL VIEW explode(array(c.ts, c.extra)) AS e",
              selectColumns().replace("SELECT", "SELECT /*+ REPARTITION(3, visitor) */") + from,
              selectColumns().replace("SELECT", "SELECT DISTINCT") + from,
              selectColumns("extra", "int(count(*))") + from + "GROUP BY ALL");
      case 13 -> generateGroups(from);
      case 14 -> generateJoin(from).replaceFirst("SELECT", "SELECT DISTINCT");
      case 12 ->
          chooseText(selectColumns() + from, generateJoin(from))
              + " UNION ALL "
              + selectColumns()
              + " FROM "
              + chooseText(chooseView(), "(" + generateSource() + ")")
              + " c";
      default ->
          "%s%sLEFT ANTI JOIN hot h USING (visitor) UNION ALL %s%sLEFT SEMI JOIN hot h USING (visitor)"
              .formatted(selectColumns(), from, selectColumns("salt", generateRandomValue()), from);
    };
  }

  private String generateRandomValue() {
    return chooseText(
        "int(rand() > 2) + c.channel % 3", "int(rand() > 2) + c.channel % 3", "int(rand(7) * 3)");
  }

  private String generateDraw(String input) {
    String draw = generateRandomValue();
    String hotJoin = " LEFT JOIN hot h ON c.visitor = h.visitor";
    String from = " FROM " + input + " c";
    return chooseText(
        selectColumns("salt", "if(h.visitor IS NULL, 0, %s)".formatted(draw)) + from + hotJoin,
        selectColumns(
                "salt",
                "if(h.salt_count > 0, %s, c.salt)".formatted(draw),
                "extra",
                generateValue())
            + from
            + hotJoin,
        selectColumns(
                "salt",
                "int(floor(rand() * coalesce(h.salt_count, 1))) + coalesce(h.salt_count, 0)")
            + from
            + hotJoin,
        selectColumns("salt", "if(h.visitor IS NULL, 0, c.drawn)")
            + " FROM (SELECT *, %s AS drawn%s) c".formatted(draw, from)
            + hotJoin,
        selectColumns("salt", "if(c.visitor IN (SELECT visitor FROM hot), %s, 0)".formatted(draw))
            + from,
        selectColumns(
                "salt",
                "if(c.visitor IN (SELECT visitor FROM %s GROUP BY visitor HAVING count(*) > 9), %s, 0)"
                    .formatted(chooseText(input, "r0", "clicks"), draw))
            + from,
        selectColumns("salt", "if(c.ts > 9, %s, 0)".formatted(draw)) + from,
        selectColumns(
                "salt",
                "if(c.ts > 6, %s, 0)".formatted(draw),
                "extra",
                "if(c.ts > 6, int(rand() > 2), %s)".formatted(generateDivision("c.code")))
            + from,
        selectColumns("salt", draw) + from);
  }

  private String generateJoin(String from) {
    String kind = chooseText("LEFT JOIN", "LEFT JOIN", "JOIN", "JOIN", "RIGHT JOIN", "FULL JOIN");
    String semiJoin = chooseText("LEFT SEMI JOIN", "LEFT ANTI JOIN");
    String dimension =
        " channels d ON %s %s"
            .formatted(
                chooseText(
                    "c.channel = d.channel",
                    "c.channel <=> d.channel",
                    "c.extra = d.weight",
                    "length(c.url) % 5 = d.channel"),
                chooseText(
                    "",
                    "",
                    "AND d.weight > c.ts",
                    "AND d.weight > " + generateDivision("c.code + d.channel")));
    String orders =
        " orders o ON c.visitor = o.visitor "
            + chooseText("", "AND c.ts = o.ts", "AND c.ts < o.ts AND c.salt = 0");
    return chooseText(
        selectColumns("extra", "d.weight") + from + kind + dimension,
        selectColumns("extra", "coalesce(d.weight, c.extra)") + from + kind + dimension,
        selectColumns() + from + semiJoin + dimension,
        selectColumns("extra", "o.revenue") + from + kind + orders,
        selectColumns("extra", "length(o.note || c.id)") + from + kind + orders,
        selectColumns() + from + semiJoin + orders);
  }

  private String generateJoinBack(String input) {
    String touches =
        "SELECT c.id, c.visitor, c.salt, c.url, o.revenue FROM %s c JOIN orders o ON c.visitor = o.visitor AND c.ts <= o.ts %s"
            .formatted(
                chooseText(input, input, chooseView()),
                chooseText(
                    "",
                    "QUALIFY row_number() OVER (PARTITION BY o.order_id ORDER BY c.ts DESC, c.id) = 1"));
    List<String> keys =
        List.of(chooseText("visitor,salt,id", "visitor,id", "id", "visitor").split(",", -1));
    return "%s FROM %s c %s (SELECT %s, int(%s) AS total FROM (%s) GROUP BY ALL) t ON %s"
        .formatted(
            selectColumns("extra", chooseText("t.total", "coalesce(t.total, c.extra)")),
            input,
            chooseText("LEFT JOIN", "LEFT JOIN", "LEFT JOIN", "JOIN"),
            String.join(", ", keys),
            chooseText("sum(revenue)", "sum(revenue)", "hash(max(url))"),
            touches,
            String.join(" AND ", keys.stream().map(key -> "c." + key + " = t." + key).toList()));
  }

  /** The rows of a group that tie in a pick have equal URLs, so each plan picks the same. */
  private String generateGroups(String from) {
    String pick =
        chooseText(
            "max(c.url)",
            "min(c.url)",
            "min(c.url) FILTER (WHERE c.ts > 3)",
            "max_by(c.url, struct(c.ts, xxhash64(c.url)))",
            "min_by(c.url, nullif(xxhash64(c.url), 42))");
    return "SELECT c.id, %s AS visitor, max(c.ts) AS ts, min(c.channel) AS channel, %s AS url, 0D AS cost, max(c.code) AS code, max(c.salt) AS salt, int(count(*)) AS extra%sGROUP BY ALL"
        .formatted(chooseText("c.visitor", "max(c.visitor)"), pick, from);
  }

  private String generateWindow(String from) {
    String window =
        " OVER (PARTITION BY %s ORDER BY c.ts)"
            .formatted(chooseText("c.visitor", "c.id", "c.salt, c.channel"));
    return chooseText(
        selectColumns("extra", chooseText("row_number()", "lag(c.code)", "rank()") + window) + from,
        selectColumns() + from + "QUALIFY row_number()" + window + " <= " + chooseText("1", "3"));
  }

  /** Every result has the same types. */
  private String generateResult(String input) {
    String all = selectColumns() + " FROM " + input + " c";
    return switch (random.nextInt(8)) {
      case 0 ->
          "SELECT max(id) AS id, 'all' AS visitor, ts, channel, %s AS url, 0D AS cost, int(count(*)) AS code, salt, max(extra) AS extra FROM %s GROUP BY ALL"
              .formatted(chooseText("'none'", "max(url)", "url"), input);
      case 1 -> selectColumns("cost", "0D", "url", "'none'") + " FROM " + input + " c";
      case 2 -> all + " ORDER BY c.ts LIMIT 70";
      default -> all;
    };
  }
}
