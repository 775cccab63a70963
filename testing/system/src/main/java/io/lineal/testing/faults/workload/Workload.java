package io.lineal.testing.faults.workload;

import io.lineal.cli.demo.AttributionWorkload;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;

/**
 * The jobs of a run. Each output has the column {@code job_marker}. Its columns {@code salt},
 * {@code random_value} and {@code *attempt_tag} vary between runs; the others must equal the
 * reference.
 */
public enum Workload {
  /** The main job. The reference computes the same attribution without salts. */
  ATTRIBUTION(
      "",
      new Output(
          Kind.OVERWRITE,
          "",
          """
      WITH unique_clicks AS (SELECT DISTINCT * EXCLUDE (is_valid) FROM clicks WHERE is_valid),
      touches AS (
        SELECT c.click_id, o.revenue
        FROM orders o JOIN unique_clicks c USING (visitor_id)
        WHERE o.status = 'completed' AND c.click_ts <= o.order_ts AND c.click_ts > o.order_ts - INTERVAL 7 DAY
        QUALIFY ROW_NUMBER() OVER (PARTITION BY o.order_id ORDER BY c.click_ts DESC, c.click_id DESC) = 1),
      credits AS (SELECT click_id, COUNT(*) AS order_count, SUM(revenue) AS revenue FROM touches GROUP BY click_id)
      SELECT * FROM unique_clicks LEFT JOIN credits USING (click_id)""")) {
    @Override
    public String createScript(List<String> tables, long marker) {
      return AttributionWorkload.createAttributionRequest("")
          .sql()
          .replace(
              "INSERT OVERWRITE attributed_clicks",
              Kind.OVERWRITE.statementFormat.formatted(tables.getFirst()))
          .replace("SELECT c.click_id,", "SELECT " + marker + " AS job_marker, c.click_id,");
    }
  },

  /** Rows that a random value routes twice must join with themselves (F3, F4, F38). */
  RANDOM_JOIN(
      createDrawnView("undeclared_salt(click_id)"),
      new Output(
          Kind.TAGGED,
          """
      SELECT a.click_id, b.delivery_count, a.salt, a.attempt_tag, b.min_attempt_tag
      FROM drawn a LEFT JOIN (
        SELECT click_id, salt, COUNT(*) AS delivery_count, MIN(attempt_tag) AS min_attempt_tag
        FROM drawn WHERE DELAY_ROW(click_id + salt) GROUP BY click_id, salt) b
      ON a.click_id = b.click_id AND a.salt = b.salt WHERE DELAY_ROW(a.click_id + COALESCE(b.delivery_count, 0))""",
          "SELECT DISTINCT click_id, 1 AS delivery_count FROM clicks")),

  /** A shuffle on a value that is wrongly labelled deterministic must lose and repeat no row. */
  MISLABELLED_FUNCTION(
      "",
      new Output(
          Kind.PLAIN,
          """
      SELECT click_id, random_value AS salt FROM (
        SELECT click_id, ROW_NUMBER() OVER (PARTITION BY salt ORDER BY click_id) AS random_value
        FROM (SELECT click_id, mislabelled_salt(click_id) AS salt FROM clicks) s) r
      WHERE DELAY_ROW(random_value)""",
          "SELECT click_id FROM clicks")),

  /** Two outputs of one random stage, published together. */
  TWO_OUTPUTS(createDrawnView("FLOOR(RAND() * 64)"), Output.DRAWN_ROWS, Output.DRAWN_TOTALS),

  /** The first output is published before the second one reads the shared random stage. */
  EARLY_COMMIT(createDrawnView("FLOOR(RAND() * 64)"), Output.DRAWN_TOTALS, Output.DRAWN_ROWS) {
    @Override
    String getSeparator() {
      return ";\nCOMMIT;\n";
    }
  },

  /** A scalar subquery and a semi join filter on the attempt that the main query reads (F10). */
  SUBQUERIES(
      createDrawnView("FLOOR(RAND() * 64)"),
      new Output(
          Kind.TAGGED,
          """
          SELECT click_id, attempt_tag, (SELECT MAX(attempt_tag) FROM drawn) AS max_attempt_tag
          FROM drawn
          WHERE click_id * 64 + salt IN (SELECT click_id * 64 + salt FROM drawn WHERE campaign_id < 50)
            AND DELAY_ROW(click_id)""",
          "SELECT DISTINCT click_id FROM clicks WHERE campaign_id < 50")),

  /** The rows of an unordered LIMIT and the remaining rows must together be all rows. */
  UNORDERED_LIMIT(
      "",
      new Output(
          Kind.PLAIN,
          """
          WITH ids AS (SELECT DISTINCT click_id FROM clicks), sampled AS (SELECT * FROM ids LIMIT 40000)
          SELECT click_id FROM sampled
          UNION ALL
          SELECT click_id FROM ids LEFT ANTI JOIN sampled USING (click_id) WHERE DELAY_ROW(click_id)""",
          "SELECT DISTINCT click_id FROM clicks")),

  /** Range partitioning on a random key, whose bounds come from a sample. */
  RANDOM_SORT(
      createDrawnView("FLOOR(RAND() * 1000000)"),
      new Output(
          Kind.TAGGED,
          """
          SELECT click_id, salt, attempt_tag
          FROM (SELECT * FROM drawn ORDER BY salt) s WHERE DELAY_ROW(click_id)""",
          "SELECT DISTINCT click_id FROM clicks")),

  /** Most of the wide rows have one join key, so that their partition is split (F22). */
  SKEWED_JOIN(
      "",
      new Output(
          Kind.PLAIN,
          """
          SELECT c.click_id, o.revenue, RIGHT(c.digests || o.status, 24) AS digest_suffix
          FROM (SELECT click_id, CASE WHEN click_id % 4 = 0 THEN click_id ELSE 7 END AS order_id,
                       CONCAT(MD5(CAST(click_id AS STRING)), MD5(landing_url), MD5(CAST(cost_micros AS STRING)),
                              MD5(CAST(-click_id AS STRING)), MD5(CAST(-cost_micros AS STRING))) AS digests
                FROM clicks) c
          LEFT JOIN orders o ON c.order_id = o.order_id
          WHERE DELAY_ROW(c.click_id + COALESCE(o.visitor_id, 0))""")),

  /** Round-robin repartitioning after a shuffle (F1), of CSV input. */
  ROUND_ROBIN(
      "",
      new Output(
          Kind.PLAIN,
          """
      SELECT click_id, landing_url FROM (
        SELECT /*+ REPARTITION(7) */ click_id, landing_url
        FROM (SELECT DISTINCT click_id, landing_url FROM click_urls) d) r
      WHERE DELAY_ROW(click_id)""")),

  WINDOWS(
      "",
      new Output(
          Kind.PLAIN,
          """
      SELECT * FROM (
        SELECT click_id,
               SUM(cost_micros) OVER (PARTITION BY visitor_id ORDER BY click_ts, click_id) AS running_cost,
               LAG(click_id) OVER (PARTITION BY visitor_id ORDER BY click_ts, click_id) AS previous_click_id,
               RANK() OVER (PARTITION BY campaign_id ORDER BY cost_micros) AS cost_rank
        FROM (SELECT DISTINCT click_id, visitor_id, campaign_id, cost_micros, click_ts FROM clicks) d) w
      WHERE DELAY_ROW(cost_rank + running_cost)""")),

  /** One window partition of wide rows, which exceeds the memory of a small worker. */
  SPILL(
      "",
      new Output(
          Kind.PLAIN,
          """
      SELECT click_id, url_rank, LENGTH(long_url) AS url_length FROM (
        SELECT click_id, long_url, RANK() OVER (PARTITION BY is_valid ORDER BY long_url, click_id) AS url_rank
        FROM (SELECT click_id, is_valid, REPEAT(CONCAT(CAST(cost_micros AS STRING), landing_url), 12) AS long_url FROM clicks) u) r""")),

  /** All clients append to one table. */
  APPEND(
      "",
      new Output(
          Kind.APPEND,
          """
      SELECT c.campaign_id, COUNT(*) AS pair_count, COUNT(DISTINCT o.order_id) AS order_count, SUM(o.revenue) AS revenue
      FROM clicks c FULL JOIN orders o ON c.visitor_id = o.visitor_id
      WHERE DELAY_ROW(COALESCE(c.click_id, 1) + COALESCE(o.order_id, 1))
      GROUP BY c.campaign_id""")),

  /** Every encoding of the shuffle, with string keys, from input files of unequal sizes. */
  ENCODINGS(
      "",
      new Output(
          Kind.PLAIN,
          """
          SELECT v.*, s.visit_count, s.max_title,
                 COUNT(*) OVER (PARTITION BY v.address) AS address_count
          FROM visits v LEFT JOIN (
            SELECT session_key, COUNT(*) AS visit_count, MAX(title) AS max_title
            FROM visits WHERE visit_id % 3 = 0 GROUP BY session_key) s
          ON v.session_key = s.session_key
          WHERE DELAY_ROW(v.visit_id + COALESCE(s.visit_count, 0))""")),

  /** A random stage that is large enough for {@code checkpoint=auto} to choose its target. */
  LARGE_RANDOM_STAGE(
      """
      CREATE TEMPORARY VIEW drawn AS
      SELECT *, undeclared_salt(visit_id) AS salt, STAGE_ATTEMPT_ID() AS attempt_tag FROM visits;
      """,
      new Output(
          Kind.TAGGED,
          """
          SELECT a.*, b.digest AS joined_digest, b.attempt_tag AS joined_attempt_tag
          FROM drawn a LEFT JOIN drawn b ON a.visit_id = b.visit_id AND a.salt = b.salt
          WHERE DELAY_ROW(a.visit_id + COALESCE(b.salt, 0))""",
          "SELECT *, digest AS joined_digest FROM visits")),

  /** An outer join on overlapping ranges, which searches a sorted index of each key's rows. */
  RANGE_JOIN(
      "",
      new Output(
          Kind.PLAIN,
          """
          SELECT c.click_id, o.order_id
          FROM clicks c LEFT JOIN orders o
          ON c.click_id % 8 = o.order_id % 8 AND c.click_ts > o.order_ts AND c.click_ts <= o.order_ts + INTERVAL 5 MINUTE
          WHERE DELAY_ROW(c.click_id + COALESCE(o.order_id, 0))""")),

  /** This and the next two workloads write overlapping partitions of one table at the same time. */
  PARTITION_OVERWRITE(
      createDrawnView("FLOOR(RAND() * 64)"),
      Output.createPartitioned(
          Kind.PARTITION_OVERWRITE, "CASE campaign_id % 3 WHEN 0 THEN 'a' WHEN 1 THEN 'b/ü' END")) {
    @Override
    public String createScript(List<String> tables, long marker) {
      return "SET spark.sql.sources.partitionOverwriteMode = dynamic;\n"
          + super.createScript(tables, marker);
    }
  },

  PARTITION_APPEND(
      createDrawnView("FLOOR(RAND() * 64)"),
      Output.createPartitioned(
          Kind.PARTITION_APPEND, "CASE campaign_id % 4 WHEN 0 THEN 'b/ü' WHEN 1 THEN 'c' END")),

  STATIC_PARTITION_OVERWRITE(
      createDrawnView("FLOOR(RAND() * 64)"),
      Output.createPartitioned(Kind.PARTITION_OVERWRITE, "'c'")) {
    @Override
    public String createScript(List<String> tables, long marker) {
      return super.createScript(tables, marker)
          .replace("(partition_key)", "(partition_key = 'c')")
          .replace(", 'c' AS partition_key", "");
    }
  },

  /** This and the next workload rewrite the files of a table that two clients share. */
  RANDOM_MERGE(
      "", new Output(Kind.ROW_CHANGE, RowChangeScripts.MERGE, RowChangeScripts.REFERENCE_QUERY)),
  RANDOM_DELETE(
      "", new Output(Kind.ROW_CHANGE, RowChangeScripts.DELETE, RowChangeScripts.REFERENCE_QUERY)),

  /** A result that exceeds the socket buffers. The client numbers the rows as they arrive. */
  SORTED_QUERY(
      "",
      new Output(
          Kind.RESULT,
          "SELECT visit_id, title, digest FROM visits WHERE DELAY_ROW(visit_id)",
          "SELECT visit_id, title, digest, ROW_NUMBER() OVER (ORDER BY digest) - 1 AS row_index FROM visits")) {
    @Override
    public String createScript(List<String> tables, long marker) {
      return super.createScript(tables, marker).replace(";", " ORDER BY digest");
    }
  },

  /** A small result without an order, whose pages must still fit together. */
  RANDOM_QUERY(
      createDrawnView("FLOOR(RAND() * 64)"),
      new Output(
          Kind.RESULT, Output.SALTED_COUNTS.formatted(""), Output.DRAWN_TOTALS.referenceQuery())),

  /** The main job on realistic logs, whose wide rows pass through the shuffles. */
  REALISTIC_ATTRIBUTION(
      "",
      new Output(
          Kind.OVERWRITE,
          "",
          useRealisticTables(ATTRIBUTION.getOutputs().getFirst().referenceQuery()))) {
    @Override
    public String createScript(List<String> tables, long marker) {
      return useRealisticTables(ATTRIBUTION.createScript(tables, marker));
    }

    @Override
    public Map<String, String> getSettings() {
      return Map.of("scan.late_materialization", "never");
    }
  },

  /** The same, with row ids in the shuffles and a last stage that looks up the clicks. */
  LATE_ATTRIBUTION("", REALISTIC_ATTRIBUTION.getOutputs().getFirst()) {
    @Override
    public String createScript(List<String> tables, long marker) {
      return REALISTIC_ATTRIBUTION.createScript(tables, marker);
    }

    @Override
    public Map<String, String> getSettings() {
      return Map.of("scan.late_materialization", "always");
    }
  },

  /** The same, with one shuffle of the keys, and only exceptions in the later stages. */
  EXCEPTION_ATTRIBUTION("", REALISTIC_ATTRIBUTION.getOutputs().getFirst()) {
    @Override
    public String createScript(List<String> tables, long marker) {
      return REALISTIC_ATTRIBUTION.createScript(tables, marker);
    }

    @Override
    public Map<String, String> getSettings() {
      return Map.of("scan.late_materialization", "exceptions");
    }
  },

  /** The same with {@code RAND(42)}, whose lost draws are recomputed without a rollback. */
  SEEDED_ATTRIBUTION("", REALISTIC_ATTRIBUTION.getOutputs().getFirst()) {
    @Override
    public String createScript(List<String> tables, long marker) {
      return REALISTIC_ATTRIBUTION.createScript(tables, marker).replace("RAND()", "RAND(42)");
    }

    @Override
    public Map<String, String> getSettings() {
      return LATE_ATTRIBUTION.getSettings();
    }
  },

  /** The same by day. Three stages evaluate the lookup, and must agree on its rows. */
  ROUTED_ATTRIBUTION(
      "",
      new Output(Kind.TAGGED, "", REALISTIC_ATTRIBUTION.getOutputs().getFirst().referenceQuery())) {
    @Override
    public String createScript(List<String> tables, long marker) {
      return REALISTIC_ATTRIBUTION
          .createScript(tables, marker)
          .replace(
              Kind.OVERWRITE.statementFormat.formatted(tables.getFirst()),
              "CREATE OR REPLACE TABLE %s PARTITIONED BY (days(click_ts)) TBLPROPERTIES ('write.target-file-size-bytes' = '8000000') AS"
                  .formatted(tables.getFirst()));
    }

    @Override
    public Map<String, String> getSettings() {
      return EXCEPTION_ATTRIBUTION.getSettings();
    }
  };

  /** How an output is written, and whether it has attempt tags. */
  public enum Kind {
    // The workloads of a client share their tables, but have different columns.
    PLAIN("CREATE OR REPLACE TABLE %s AS"),
    TAGGED("CREATE OR REPLACE TABLE %s AS"),
    /** Has tags. Each output has its own table per client, whose definition later jobs keep. */
    OVERWRITE("INSERT OVERWRITE %s"),
    APPEND("INSERT INTO %s"),
    PARTITION_OVERWRITE("INSERT OVERWRITE %s PARTITION (partition_key)"),
    PARTITION_APPEND("INSERT INTO %s PARTITION (partition_key)"),
    /** Appends, and rewrites earlier rows. The output's query is the format of the whole script. */
    ROW_CHANGE(""),
    /** The rows go to the client. */
    RESULT("");

    private final String statementFormat;

    Kind(String statementFormat) {
      this.statementFormat = statementFormat;
    }
  }

  /** A query, and the DuckDB query for those of its columns that do not vary. */
  public record Output(Kind kind, String query, String referenceQuery) {
    static final Output DRAWN_ROWS =
        new Output(
            Kind.OVERWRITE,
            """
        SELECT click_id, random_value, attempt_tag FROM (
          SELECT click_id, salt AS random_value, attempt_tag, COUNT(*) OVER (PARTITION BY salt) AS salt_count FROM drawn) d
        WHERE DELAY_ROW(click_id + salt_count)""",
            "SELECT DISTINCT click_id FROM clicks");
    static final Output DRAWN_TOTALS =
        new Output(
            Kind.OVERWRITE,
            """
        SELECT campaign_id, COUNT(*) AS click_count, SUM(salt) AS random_value,
               MIN(attempt_tag) AS min_attempt_tag, MAX(attempt_tag) AS max_attempt_tag
        FROM drawn GROUP BY campaign_id""",
            "SELECT campaign_id, COUNT(DISTINCT click_id) AS click_count FROM clicks GROUP BY campaign_id");

    /** The counts are wrong if the shuffle on the salt loses or repeats a row. */
    static final String SALTED_COUNTS =
        """
        SELECT campaign_id, SUM(salt_count) AS click_count,
               MIN(attempt_tag) AS min_attempt_tag, MAX(attempt_tag) AS max_attempt_tag%s
        FROM (SELECT campaign_id, salt, attempt_tag, COUNT(*) AS salt_count FROM drawn GROUP BY campaign_id, salt, attempt_tag) s
        WHERE DELAY_ROW(20 * (salt + salt_count)) GROUP BY campaign_id""";

    Output(Kind kind, String query) {
      this(kind, query, query);
    }

    static Output createPartitioned(Kind kind, String keyExpression) {
      String keyColumn = ", " + keyExpression + " AS partition_key";
      return new Output(
          kind,
          SALTED_COUNTS.formatted(keyColumn),
          "SELECT *%s FROM (%s)".formatted(keyColumn, DRAWN_TOTALS.referenceQuery()));
    }
  }

  private final String viewStatement;

  @SuppressWarnings("ImmutableEnumChecker")
  private final List<Output> outputs;

  Workload(String viewStatement, Output... outputs) {
    this.viewStatement = viewStatement;
    this.outputs = List.of(outputs);
  }

  public List<Output> getOutputs() {
    return outputs;
  }

  public boolean isQuery() {
    return outputs.getFirst().kind() == Kind.RESULT;
  }

  public boolean changesRows() {
    return outputs.getFirst().kind() == Kind.ROW_CHANGE;
  }

  /** Returns the script that writes each output to the table with the same index. */
  public String createScript(List<String> tables, long marker) {
    if (changesRows()) {
      return outputs.getFirst().query().formatted(tables.getFirst(), marker);
    }
    StringJoiner script = new StringJoiner(getSeparator(), viewStatement, ";");
    for (int index = 0; index < outputs.size(); index++) {
      Output output = outputs.get(index);
      script.add(
          "%s SELECT %d AS job_marker, q.* FROM (%s) q"
              .formatted(
                  output.kind().statementFormat.formatted(tables.get(index)),
                  marker,
                  output.query()));
    }
    return script.toString();
  }

  /** Returns the settings that every job of this workload has. */
  public Map<String, String> getSettings() {
    return Map.of();
  }

  String getSeparator() {
    return ";\n";
  }

  private static String useRealisticTables(String sql) {
    return sql.replaceAll("(FROM|JOIN) (clicks|orders|hot_visitors)\\b", "$1 realistic_$2");
  }

  private static String createDrawnView(String saltExpression) {
    return """
        CREATE TEMPORARY VIEW drawn AS
        SELECT click_id, campaign_id, %s AS salt, STAGE_ATTEMPT_ID() AS attempt_tag
        FROM (SELECT DISTINCT click_id, campaign_id FROM clicks) c;
        """
        .formatted(saltExpression);
  }
}
