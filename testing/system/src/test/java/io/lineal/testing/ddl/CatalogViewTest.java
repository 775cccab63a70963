package io.lineal.testing.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.client.JobRequest;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.table.CatalogChange;
import io.lineal.core.table.ColumnDescription;
import io.lineal.core.table.ViewDefinition;
import io.lineal.core.type.DataType;
import io.lineal.testsupport.KnownIssue;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.Files;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class CatalogViewTest extends CatalogFixture {
  private static final String ITEMS_AND_OTHERS =
      "CREATE TABLE items AS SELECT 10 price, 3 cost; CREATE TABLE others AS SELECT 20 price, 4 cost";
  private static final String MOVE_COST = "ALTER TABLE items ALTER COLUMN cost FIRST";

  @BeforeEach
  void createTable() {
    runJob("CREATE TABLE t AS SELECT 1 a; CREATE VIEW v (b COMMENT 'next') AS SELECT a + 1 FROM t");
  }

  @Test
  void viewResolvesItsNamesInItsOwnNamespace() {
    assertThat(readRows("USE spark_catalog; CREATE TEMP VIEW t AS SELECT 7 a; SELECT b FROM $N.V"))
        .containsExactly("2");
    assertThat(readRows("INSERT INTO t VALUES (5); SELECT sum(b) FROM v")).containsExactly("8");
  }

  @Test
  void dropViewRemovesItFromTheCatalog() {
    runJob("DROP VIEW IF EXISTS $N.v; INSERT INTO t VALUES (2)");

    assertFailure("TABLE v", ErrorCode.TABLE_NOT_FOUND, "does not exist");
    assertFailure("DROP VIEW v", ErrorCode.SQL_INVALID, "does not exist");
    assertThat(readRows("CREATE VIEW v AS SELECT 3; SHOW VIEWS")).containsExactly("$N|v|false");
    assertThat(readRows("TABLE v")).containsExactly("3");
  }

  @Test
  void dropViewPrefersATemporaryView() {
    assertThat(readRows("CREATE TEMP VIEW v AS SELECT 7; DROP VIEW v; TABLE v"))
        .containsExactly("2");
    assertThat(readRows("TABLE v")).containsExactly("2");
  }

  @Test
  void failedScriptChangesNoView() {
    assertFailure(
        "DROP VIEW v; CREATE VIEW w AS SELECT 1; SELECT 1 / (a - 1) FROM t",
        ErrorCode.DIVIDE_BY_ZERO,
        "");

    assertThat(readRows("SHOW VIEWS")).containsExactly("$N|v|false");
  }

  @Test
  void viewCanBeReplacedAlteredAndRenamed() {
    runJob("CREATE VIEW w AS SELECT b * 10 c FROM v; CREATE VIEW IF NOT EXISTS v AS SELECT 0 b");
    assertThat(
            readRows(
                "CACHE TABLE w; CREATE OR REPLACE VIEW v TBLPROPERTIES (gone = 1) AS SELECT 3 b; TABLE w"))
        .containsExactly("30");
    runJob(
        "ALTER VIEW v SET TBLPROPERTIES (k = 'v'); ALTER VIEW v UNSET TBLPROPERTIES (gone); ALTER VIEW w RENAME TO x");

    assertThat(readRows("TABLE x")).containsExactly("30");
    assertThat(readRows("SHOW TBLPROPERTIES v")).containsExactly("k|v");
    assertThat(readRows("CREATE TEMP VIEW z AS SELECT 1; SHOW VIEWS"))
        .containsExactly("$N|v|false", "$N|x|false", "|z|true");
  }

  @Test
  void viewKeepsItsColumns() {
    runJob("CREATE VIEW star AS SELECT * FROM t");
    runJob("ALTER TABLE t ADD COLUMN z INT FIRST");
    assertThat(readRows("TABLE star")).containsExactly("1");

    runJob("ALTER TABLE t DROP COLUMN a");
    assertFailure(
        "TABLE v", ErrorCode.SQL_INVALID, "In view " + namespace + ".v: Column 'a' does not exist");
    assertFailure("TABLE star", ErrorCode.SQL_INVALID, "define it again");
  }

  @Test
  void viewStoresTheValuesOfParameters() {
    String sql =
        expandScript(
            "CREATE VIEW w AS SELECT :text t,\r\n 1-${n} n /* ${x} */, r'${y}' r FROM ${table} -- end");
    warehouse.runJob(
        new JobRequest(
            sql,
            Map.of(),
            warehouse.getUri(),
            Map.of(),
            Map.of("text", "it's \\ ${z}", "n", "-2", "table", "t"),
            List.of(),
            null));

    assertThat(readRows("TABLE w")).containsExactly("it's \\ ${z}|3|${y}");
  }

  @Test
  void callsAtEqualPositionsOfTwoViewsAreIndependent() {
    runJob(
        "CREATE VIEW r1 AS SELECT rand() r FROM range(50); CREATE VIEW r2 AS SELECT rand() s, r FROM r1");

    assertThat(readRows("SELECT count(*) FROM r2 WHERE r <> s")).containsExactly("50");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      textBlock =
          """
      CREATE VIEW v AS SELECT 1                                  => exists
      CREATE OR REPLACE VIEW t AS SELECT 1                       => is a table
      CREATE VIEW w AS TABLE v; CREATE OR REPLACE VIEW v AS TABLE w => refers to itself
      CREATE TEMP VIEW x AS SELECT 1; CREATE VIEW w AS TABLE x   => temporary view
      CREATE VIEW w AS SELECT 1 a, 2 A                           => two columns
      DROP TABLE v                                               => is a view
      ALTER TABLE v ADD COLUMN c INT                             => is a view
      CREATE VIEW w AS SELECT 1; INSERT INTO w VALUES (1)        => is a view
      """)
  void invalidStatementIsRefused(String script, String message) {
    assertFailure(script, ErrorCode.SQL_INVALID, message);
  }

  @Test
  void insertCreatesNoTableWithTheNameOfAView() {
    assertThatThrownBy(() -> runJob("INSERT INTO v VALUES (1)"))
        .message()
        .containsIgnoringCase("view");

    assertThat(loadMetadata("v")).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"w", "w (price, cost, rounded)"})
  void viewKeepsItsColumnsIfANameHasAComma(String view) {
    runJob(
        "CREATE TABLE items AS SELECT 10 price, 3 cost; CREATE VIEW %s AS SELECT *, round(price, -1) FROM items"
            .formatted(view));
    runJob("ALTER TABLE items ALTER COLUMN cost FIRST");

    assertThat(readRows("SELECT price, cost FROM w")).containsExactly("10|3");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM items UNION ALL SELECT * FROM others",
        "SELECT * FROM others UNION SELECT * FROM items",
        "TABLE others UNION ALL SELECT * FROM items VERSION AS OF 'main'",
        "SELECT * FROM (TABLE items UNION ALL TABLE others) AS x(price, cost)"
      })
  void viewKeepsThePositionsOfItsInputsColumns(String query) {
    runJob(ITEMS_AND_OTHERS);
    runJob("CREATE VIEW w AS " + query);
    runJob("ALTER TABLE items ALTER COLUMN cost FIRST");

    assertThat(readRows("TABLE w")).containsExactlyInAnyOrder("10|3", "20|4");
    runJob("ALTER VIEW w SET TBLPROPERTIES (k = 'v')");
    runJob("ALTER VIEW w RENAME TO x");
    assertThat(readRows("TABLE x")).containsExactlyInAnyOrder("10|3", "20|4");
  }

  @Test
  void temporaryViewKeepsThePositionsOfItsInputsColumns() {
    runJob("CREATE TABLE items AS SELECT 10 price, 3 cost");

    assertThat(
            readRows(
                "CREATE TEMP VIEW w AS SELECT 20 price, 4 cost UNION ALL TABLE items; ALTER TABLE items ALTER COLUMN cost FIRST; TABLE w"))
        .containsExactlyInAnyOrder("10|3", "20|4");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      TABLE others UNION ALL TABLE items | SELECT 1
      TABLE items UNION TABLE others | ALTER TABLE others ALTER COLUMN cost FIRST
      TABLE items UNION TABLE others | DROP TABLE others & CREATE TABLE others AS SELECT 4 cost, 20 price
      TABLE others UNION ALL TABLE items | DROP TABLE others & CREATE TABLE others AS SELECT 20 price, 4 cost
      TABLE others UNION ALL TABLE items | ALTER VIEW w SET TBLPROPERTIES (k = 'v') & ALTER VIEW w RENAME TO x & ALTER VIEW x RENAME TO w
      TABLE others UNION ALL SELECT * FROM items VERSION AS OF 'main' | ALTER TABLE items RENAME COLUMN price TO amount
      SELECT * FROM (TABLE items UNION ALL TABLE others) AS x(price, cost) | ALTER TABLE others ALTER COLUMN cost FIRST
      """)
  void viewWithoutAStoredOrderUsesTheHistoryOfItsTables(String query, String laterJobs) {
    runJob(ITEMS_AND_OTHERS);
    storeViewWithoutOrder(query);
    runJob(MOVE_COST);
    List.of(laterJobs.split("&", -1)).forEach(this::runJob);

    assertThat(readRows("TABLE w")).containsExactlyInAnyOrder("10|3", "20|4");
  }

  @Test
  void viewWithoutAStoredOrderFollowsTheStatementsOfItsScript() {
    runJob(ITEMS_AND_OTHERS);
    storeViewWithoutOrder("TABLE others UNION ALL TABLE items");

    assertThat(readRows(MOVE_COST + "; INSERT INTO items VALUES (5, 30); TABLE w"))
        .containsExactlyInAnyOrder("10|3", "20|4", "30|5");
  }

  @Test
  void viewWithoutAStoredOrderKeepsOperandsThatWerePermutedAtItsDefinition() {
    runJob(ITEMS_AND_OTHERS);
    runJob(MOVE_COST);
    storeViewWithoutOrder("TABLE others UNION ALL TABLE items");
    runJob("ALTER TABLE items SET TBLPROPERTIES (k = 'v')");
    assertThat(readRows("TABLE w")).containsExactlyInAnyOrder("3|10", "20|4");

    runJob("ALTER TABLE items ALTER COLUMN price FIRST");
    assertThat(readRows("TABLE w")).containsExactlyInAnyOrder("10|3", "20|4");
  }

  @Test
  void viewIsRefusedIfItDependsOnAnOrderThatTheHistoryHasLost() {
    runJob(ITEMS_AND_OTHERS);
    storeViewWithoutOrder("TABLE others UNION ALL TABLE items");
    truncateHistoryAfterMove();

    assertFailure("TABLE w", ErrorCode.SQL_INVALID, "define it again");
    runJob("CREATE OR REPLACE VIEW w AS TABLE others UNION ALL SELECT price, cost FROM items");
    assertThat(readRows("TABLE w")).containsExactlyInAnyOrder("10|3", "20|4");
  }

  @Test
  void snapshotsShowTheOrderWithoutTheMetadataLog() {
    runJob(ITEMS_AND_OTHERS);
    storeViewWithoutOrder("TABLE others UNION ALL TABLE items");
    runJob("INSERT INTO items VALUES (30, 5)");
    truncateHistoryAfterMove();

    assertThat(readRows("TABLE w")).containsExactlyInAnyOrder("10|3", "20|4", "30|5");
  }

  @Test
  void viewThatNamesItsColumnsNeedsNoHistory() {
    runJob(ITEMS_AND_OTHERS);
    storeViewWithoutOrder("TABLE others UNION ALL SELECT cost, price FROM items");
    truncateHistoryAfterMove();

    assertThat(readRows("TABLE w")).containsExactlyInAnyOrder("3|10", "20|4");
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.WRONG_RESULT,
      trigger =
          "Columns are reordered below the `SELECT * ... UNION` of a view that Spark or release 0.4.0 has stored, and [no table's history](ddl.md#views) shows it, as after `DROP TABLE`",
      effect =
          "The rows of one operand have their values in other columns. Spark returns the same rows, because the stored text has no column order")
  @ExpectedToFail(
      value = "Nothing has stored the earlier order of the input's columns",
      withExceptions = AssertionError.class)
  void viewWithoutAStoredOrderKeepsThePositionsOfARecreatedTable() {
    runJob(ITEMS_AND_OTHERS);
    storeViewWithoutOrder("TABLE others UNION ALL TABLE items");
    runJob("DROP TABLE items");
    runJob("CREATE TABLE items AS SELECT 3 cost, 10 price");

    assertThat(readRows("TABLE w")).containsExactlyInAnyOrder("10|3", "20|4");
  }

  private void truncateHistoryAfterMove() {
    runJob(MOVE_COST);
    runJob("ALTER TABLE items SET TBLPROPERTIES ('write.metadata.previous-versions-max' = '1')");
  }

  /** Creates the view w (price, cost) as Spark and release 0.4.0 do. */
  private void storeViewWithoutOrder(String query) {
    if (isRest()) {
      // Unlike a deployed catalog, the test server keeps its metadata files in memory.
      for (TableMetadata table : List.of(loadMetadata("items"), loadMetadata("others"))) {
        TableMetadataParser.overwrite(
            table, Files.localOutput(table.metadataFileLocation().replaceFirst("^file:/+", "/")));
      }
    }
    List<String> names = List.of("price", "cost");
    List<ColumnDescription> columns =
        names.stream().map(name -> new ColumnDescription(name, DataType.INT, false, null)).toList();
    ViewDefinition view =
        new ViewDefinition(query, columns, names, null, List.of(namespace), Map.of());
    applyChange(new CatalogChange.SetView(List.of(namespace, "w"), null, view, false), List.of());
  }

  @Test
  void movedColumnWithACommaKeepsItsValues() {
    runJob("CREATE TABLE u AS SELECT 1 `a,b`, 2 c; CREATE VIEW w (p, q) AS TABLE u");
    runJob("CREATE OR REPLACE TABLE u AS SELECT 2 c, 1 `a,b`");

    assertThat(readRows("TABLE w")).containsExactly("1|2");
  }

  @Test
  void renamedColumnKeepsItsPositionInTheUnionOfAView() {
    runJob(
        "CREATE TABLE items AS SELECT 10 price, 3 cost; CREATE VIEW w AS SELECT 20 price, 4 cost UNION ALL TABLE items");
    runJob(
        "ALTER TABLE items RENAME COLUMN price TO amount; ALTER TABLE items ALTER COLUMN cost FIRST");

    assertThat(readRows("TABLE w")).containsExactlyInAnyOrder("10|3", "20|4");
  }

  @ParameterizedTest
  @ValueSource(strings = {"VIEW", "TABLE"})
  void viewIsRefusedIfAnExpressionOfItsInputIsGone(String kind) {
    runJob("CREATE %s u AS SELECT sum(a), max(a + 1) FROM t".formatted(kind));
    runJob("CREATE VIEW w AS SELECT * FROM u");

    assertFailure(
        "CREATE OR REPLACE %s u AS SELECT max(a + 1), count(*) FROM t; TABLE w".formatted(kind),
        ErrorCode.SQL_INVALID,
        "define it again");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '"',
      textBlock =
          """
      1 `unit price`, 2 c               => 3 other, 2 c
      1 `a,b`, 2 c                      => 2 c, 1 `b,a`
      7L a, 2 c                         => '007' a, 2 c
      array(DATE '2027-01-09') a, 2 c   => array('2027-01-09 23:30:00') a, 2 c
      1.5D a, 2 c                       => 1.5 a, 2 c
      named_struct('x', 1, 'y', 2) a, 2 => named_struct('y', 2, 'x', 1) a, 2
      """)
  void viewIsRefusedIfAColumnWouldHaveOtherValues(String oldColumns, String newColumns) {
    runJob("CREATE TABLE u AS SELECT %s; CREATE VIEW w (p, q) AS TABLE u".formatted(oldColumns));
    assertThat(readRows("SELECT q FROM w")).containsExactly("2");
    runJob("CREATE OR REPLACE TABLE u AS SELECT " + newColumns);

    assertFailure("TABLE w", ErrorCode.SQL_INVALID, "define it again");
  }

  @Test
  void definitionOfAJobDoesNotReplaceTheTableOfAView() {
    String delivery = directory.resolve("delivery").toString();
    runJob("INSERT OVERWRITE DIRECTORY '%s' USING parquet SELECT 7 a".formatted(delivery));
    Map<String, String> tables = Map.of("t", delivery);

    assertThat(warehouse.readRows(expandScript("SELECT a, b FROM t, v"), tables))
        .containsExactly("7|2");
  }
}
