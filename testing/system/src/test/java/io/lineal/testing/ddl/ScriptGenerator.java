package io.lineal.testing.ddl;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Generates statements on the tables t, u and w, many of which are invalid at their position. Each
 * table has the columns id and p, and may have c.
 */
final class ScriptGenerator {
  /** {@code $E} is a directory for exports, and {@code @N} the id of a snapshot of t. */
  static final List<String> SETUP_SCRIPTS =
      List.of(
          """
      CREATE TABLE t PARTITIONED BY (p) TBLPROPERTIES ('write.wap.enabled' = true) AS SELECT * FROM VALUES (1, 1, 10), (2, 1, 20), (3, 2, 30) v(id, p, c);
      ALTER TABLE t CREATE TAG x;
      CREATE TABLE u AS SELECT 7 id, 1 p;
      COMMIT;
      INSERT INTO t VALUES (4, 2, 40), (5, 3, 50);
      ALTER TABLE t CREATE BRANCH b;
      """,
          """
      INSERT INTO t.branch_b VALUES (6, 3, 60);
      COMMIT;
      SET spark.wap.id = s0;
      INSERT INTO t VALUES (8, 4, 80)""");

  private final SplittableRandom random;
  private final List<String> tableNames;

  /** A script draws each choice from a few alternatives, so that its statements interact. */
  private final Map<Object, List<Integer>> indexesByChoice = new HashMap<>();

  private int statementCount;

  ScriptGenerator(long seed) {

    random = new SplittableRandom(seed);
    tableNames = random.nextBoolean() ? List.of("t") : List.of("t", "t", "u", "w");
  }

  String generateStatement() {
    statementCount++;
    int choice = random.nextInt(20);
    if (choice < 9) {
      return generateWrite();
    }
    if (choice < 13) {
      return generateDefinition();
    }
    return choice < 17 ? generateOperation() : generateSessionStatement();
  }

  private String generateWrite() {
    String target = spellBranch();
    int id = random.nextInt(9);
    return switch (chooseIndex("write", 11)) {
      case 0, 1 -> "INSERT INTO %s BY NAME %s".formatted(target, generateQuery());
      case 2, 3 -> "INSERT OVERWRITE %s BY NAME %s".formatted(target, generateQuery());
      case 4 ->
          "INSERT OVERWRITE %s PARTITION (p = %d) (id) SELECT id FROM (%s)"
              .formatted(target, id % 3, generateQuery());
      case 5, 6 ->
          "DELETE FROM %s WHERE %s"
              .formatted(
                  target,
                  choose(
                      "id = " + id,
                      "p = " + id % 4,
                      "id IN (SELECT id FROM %s)".formatted(spellSource())));
      case 7 ->
          "UPDATE %s SET %s WHERE id %% 2 = %d"
              .formatted(target, choose("id = id + 1", "p = p + 1", "c = id"), id % 2);
      case 8 ->
          "MERGE INTO %s a USING (SELECT id, max(p) p FROM (%s) GROUP BY id) s ON a.id = s.id WHEN MATCHED THEN UPDATE SET p = s.p + 1 WHEN NOT MATCHED THEN INSERT (id, p) VALUES (s.id, s.p)"
              .formatted(target, generateQuery());
      case 9 ->
          choose(
              "TRUNCATE TABLE " + target,
              "INSERT INTO %s BY NAME REPLACE WHERE p = 1 %s".formatted(target, generateQuery()));
      default ->
          "INSERT OVERWRITE DIRECTORY '$E/e%d' USING json %s"
              .formatted(statementCount, generateQuery());
    };
  }

  private String generateDefinition() {
    String table = spellTable();
    return switch (chooseIndex("definition", 9)) {
      case 0, 1 ->
          "%s TABLE %s %s AS %s"
              .formatted(
                  choose("CREATE", "CREATE OR REPLACE", "CREATE OR REPLACE"),
                  table,
                  choose("", "PARTITIONED BY (p)"),
                  choose(generateQuery(), "SELECT id, p, 'text' c FROM " + spellSource()));
      case 2 -> "DROP TABLE IF EXISTS " + table;
      case 3 -> "ALTER TABLE %s RENAME TO %s".formatted(table, choose("t", "u", "w"));
      case 4 -> "CREATE OR REPLACE VIEW v AS " + generateQuery();
      default ->
          "ALTER TABLE %s %s"
              .formatted(
                  table,
                  choose(
                      "ADD COLUMN c INT",
                      "DROP COLUMN c",
                      "RENAME COLUMN c TO d",
                      "ALTER COLUMN id TYPE BIGINT",
                      "ALTER COLUMN p FIRST",
                      "ADD PARTITION FIELD " + choose("p", "c"),
                      "DROP PARTITION FIELD " + choose("p", "c"),
                      "REPLACE PARTITION FIELD p WITH id",
                      "WRITE ORDERED BY id",
                      "SET TBLPROPERTIES ('write.wap.enabled' = %b)"
                          .formatted(random.nextBoolean()),
                      "SET TBLPROPERTIES ('history.expire.min-snapshots-to-keep' = %s)"
                          .formatted(choose("1", "99"))));
    };
  }

  private String generateOperation() {
    String table = spellTable();
    String snapshot = "@" + random.nextInt(4);
    return switch (chooseIndex("operation", 11)) {
      case 0, 1 ->
          "ALTER TABLE %s CREATE OR REPLACE %s %s"
              .formatted(
                  table,
                  choose("BRANCH b", "BRANCH a", "TAG x", "TAG y"),
                  choose("", "", "AS OF VERSION " + snapshot));
      case 2 -> "ALTER TABLE %s DROP %s".formatted(table, choose("BRANCH b", "BRANCH a", "TAG x"));
      case 3, 4 ->
          "CALL system.fast_forward('%s', '%s', '%s')"
              .formatted(table, choose("main", "a", "b"), choose("main", "a", "b"));
      case 5 ->
          "CALL system.%s('%s', %s)"
              .formatted(
                  choose("rollback_to_snapshot", "set_current_snapshot", "cherrypick_snapshot"),
                  table,
                  snapshot);
      case 6 ->
          "CALL system.set_current_snapshot(table => '%s', ref => '%s')"
              .formatted(table, choose("a", "b", "x", "y"));
      case 7 -> "CALL system.publish_changes('%s', '%s')".formatted(table, choose("s0", "s1"));
      case 8 ->
          "CALL system.expire_snapshots('%s', TIMESTAMP '2999-01-01 00:00:00')".formatted(table);
      case 9 -> "CALL system.rewrite_manifests('%s')".formatted(table);
      default ->
          "CALL system.rewrite_data_files(table => '%s', branch => '%s', options => map('rewrite-all', 'true'))"
              .formatted(table, choose("main", "b"));
    };
  }

  private String generateSessionStatement() {
    return choose(
        "COMMIT",
        "COMMIT",
        "SET spark.wap.branch = " + choose("main", "a", "b"),
        "RESET spark.wap.branch",
        "SET spark.wap.id = s1",
        "RESET spark.wap.id",
        "SET spark.sql.sources.partitionOverwriteMode = " + choose("dynamic", "static"));
  }

  private String generateQuery() {
    return switch (random.nextInt(4)) {
      case 0 -> "SELECT %d id, %d p".formatted(10 + statementCount, random.nextInt(4));
      case 1 -> "SELECT CAST(count(*) AS INT) id, 1 p FROM " + spellSource();
      case 2 -> "SELECT id + 1 id, p FROM %s WHERE p < 3".formatted(spellSource());
      default -> "SELECT * FROM " + spellSource();
    };
  }

  private String spellSource() {
    return random.nextInt(4) > 0
        ? spellBranch()
        : choose(
            "v",
            "t.tag_x",
            "t.tag_y",
            "t VERSION AS OF 'b'",
            "t VERSION AS OF 'main'",
            "t VERSION AS OF @1");
  }

  private String spellBranch() {
    return spellTable()
        + choose("", "", "", "", ".branch_main", ".branch_b", ".branch_b", ".branch_a");
  }

  private String spellTable() {
    String name = tableNames.get(random.nextInt(tableNames.size()));
    return choose("", "", "$N.", "spark_catalog.$N.")
        + choose(name, name, name.toUpperCase(Locale.ROOT));
  }

  private String choose(String... options) {
    return options[chooseIndex(List.of(options), options.length)];
  }

  private int chooseIndex(Object choice, int count) {
    List<Integer> indexes =
        indexesByChoice.computeIfAbsent(choice, _ -> random.ints(4, 0, count).boxed().toList());
    return indexes.get(random.nextInt(indexes.size()));
  }
}
