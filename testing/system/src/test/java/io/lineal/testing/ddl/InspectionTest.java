package io.lineal.testing.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.error.ErrorCode;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The expected rows have the form that Spark 4.1 returns with Iceberg 1.12. */
class InspectionTest extends CatalogFixture {
  @BeforeEach
  void createTables() {
    runJob(
        """
        CREATE TABLE t (id BIGINT NOT NULL COMMENT 'key', s STRUCT<a: INT, `b c`: ARRAY<STRING>>, m MAP<STRING, DECIMAL(9, 2)>, ts TIMESTAMP)
        PARTITIONED BY (days(ts), bucket(4, id)) COMMENT 'it\\'s' TBLPROPERTIES ('k' = 'v');
        CREATE TABLE u (a INT, p STRING COMMENT 'pc') PARTITIONED BY (p);
        CREATE VIEW v (x COMMENT 'xc') COMMENT 'vc' AS SELECT a + 1 FROM u""");
  }

  @Test
  void describeListsColumnsAndPartitioning() {
    assertThat(readRows("DESC TABLE EXTENDED t"))
        .startsWith(
            "id|bigint|key",
            "s|struct<a:int,b c:array<string>>|null",
            "m|map<string,decimal(9,2)>|null",
            "ts|timestamp|null",
            "||",
            "# Partitioning||",
            "Part 0|days(ts)|",
            "Part 1|bucket(4, id)|",
            "||",
            "# Detailed Table Information||",
            "Name|spark_catalog.$N.t|",
            "Type|MANAGED|",
            "Comment|it's|")
        .contains("Provider|iceberg|");
    assertThat(readRows("DESCRIBE u"))
        .containsExactly(
            "a|int|null",
            "p|string|pc",
            "# Partition Information||",
            "# col_name|data_type|comment",
            "p|string|pc");
    assertThat(readRows("DESCRIBE EXTENDED v"))
        .startsWith("x|int|xc", "||")
        .contains("Type|VIEW|", "View Text|SELECT a + 1 FROM u|");
    assertThat(readRows("DESCRIBE QUERY SELECT 1L a")).containsExactly("a|bigint|null");
    assertThat(readRows("CREATE TEMP VIEW w AS SELECT 1.5 a; DESCRIBE w"))
        .containsExactly("a|decimal(2,1)|null");
    assertThat(readRows("SHOW COLUMNS IN u IN $N")).containsExactly("a", "p");
    assertThat(readRows("SHOW COLUMNS FROM $N.u.files")).startsWith("content", "file_path");
  }

  @Test
  void showListsNames() {
    assertThat(readRows("SHOW CATALOGS")).containsExactly("spark_catalog");
    assertThat(readRows("SHOW CURRENT NAMESPACE")).containsExactly("spark_catalog|$N");
    assertThat(readRows("SELECT current_catalog(), current_database()"))
        .containsExactly("spark_catalog|$N");
    assertThat(readRows("SHOW SCHEMAS LIKE '$N'")).containsExactly("$N");
    assertThat(
            readRows(
                "CREATE TABLE tab AS SELECT 1 a; DROP TABLE u; SHOW TABLES IN spark_catalog.$N 'T*B|u|t'"))
        .containsExactly("$N|t|false", "$N|tab|false");
    assertFailure("SHOW TABLES IN missing", ErrorCode.TABLE_NOT_FOUND, "missing");
    assertFailure("SHOW TABLES; SHOW VIEWS", ErrorCode.SQL_INVALID, "Only the last statement");
    assertFailure("SHOW PARTITIONS t", ErrorCode.SQL_UNSUPPORTED, "not supported");
  }

  @Test
  void showTableExtendedHasWhatDbtParses() {
    List<String> rows = readRows("show table extended in $N like '*'");

    assertThat(rows).hasSize(3);
    assertThat(rows.getFirst())
        .startsWith("$N|t|false|")
        .contains(
            "Provider: iceberg\n",
            " |-- id: long (nullable = false)\n",
            " |    |    |-- element: string (containsNull = true)\n");
    assertThat(rows.getLast()).startsWith("$N|v|false|").contains("Type: VIEW\n");
  }

  @ParameterizedTest
  @CsvSource({"TABLE, t", "VIEW, v"})
  void showCreateTableGivesAStatementThatRuns(String kind, String name) {
    List<String> description = readRows("DESCRIBE " + name);
    List<String> statement = readRows("SHOW CREATE TABLE " + name);

    runJob("DROP %s %s".formatted(kind, name));
    runJob(statement.getFirst());

    assertThat(readRows("DESCRIBE " + name)).isEqualTo(description);
    assertThat(readRows("SHOW CREATE TABLE " + name)).isEqualTo(statement);
  }

  @Test
  void scriptSetsItsTimeZoneAtItsStart() {
    String query =
        "SELECT hour(timestamp_seconds(id)), unix_seconds(TIMESTAMP '1970-01-01 09:00:00') FROM range(1)";

    assertThat(readRows("SET TIME ZONE 'Asia/Tokyo'; " + query)).containsExactly("9|0");
    assertThat(readRows("SET spark.sql.session.timeZone = Asia/Tokyo; " + query))
        .containsExactly("9|0");
    assertThat(readRows("CACHE TABLE u; SET TIME ZONE '+00:00'; " + query))
        .containsExactly("0|32400");
    assertFailure(
        "CACHE TABLE u; SET TIME ZONE '+09:00'; " + query,
        ErrorCode.SQL_UNSUPPORTED,
        "one time zone");
    assertFailure("SET TIME ZONE 'Nowhere'; " + query, ErrorCode.SQL_SYNTAX, "Europe/Berlin");
  }
}
