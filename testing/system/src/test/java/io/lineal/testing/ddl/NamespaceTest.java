package io.lineal.testing.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.client.JobRequest;
import io.lineal.client.JobStatus;
import io.lineal.client.TimelineEvent;
import io.lineal.core.error.ErrorCode;
import io.lineal.fixtures.RestCatalogServer;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NamespaceTest extends CatalogFixture {
  @Test
  void catalogNamesResolve() {
    runJob("CREATE TABLE t AS SELECT 1 a");

    assertThat(
            readRows(
                "INSERT INTO spark_catalog.$N.t VALUES (2); UPDATE $N.t SET a = a * 10; SELECT sum(a) FROM t"))
        .containsExactly("30");
    warehouse.runJob(
        new JobRequest(
                expandScript("INSERT INTO Lake.$N.t VALUES (4)"), Map.of(), warehouse.getUri())
            .withSettings(Map.of("spark.sql.defaultCatalog", "lake")));

    assertThat(readRows("SELECT sum(a) FROM t")).containsExactly("34");
    assertThat(readRows("SELECT sum(record_count) FROM spark_catalog.$N.t.files"))
        .containsExactly("3");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO lake.$N.t VALUES (2)",
        "CREATE TABLE lake.$N.u AS SELECT 1 a",
        "CREATE VIEW lake.$N.v AS SELECT 1 a",
        "CREATE NAMESPACE lake.other",
        "INSERT INTO lake.root_$N VALUES (2)",
        "CREATE OR REPLACE TABLE lake.root_$N AS SELECT 2 a",
        "USE lake.$N; SELECT 1",
        "TABLE lake.$N.t"
      })
  void unknownCatalogIsRefused(String sql) {
    runJob("CREATE TABLE t AS SELECT 1 a; CREATE TABLE spark_catalog.root_$N AS SELECT 1 a");

    assertFailure(sql, ErrorCode.TABLE_NOT_FOUND, "spark.sql.defaultCatalog");

    assertThat(readRows("SHOW NAMESPACES LIKE 'lake'")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"DROP TABLE IF EXISTS lake.$N.t", "DROP VIEW IF EXISTS lake.$N.v"})
  void dropIfExistsDoesNotSkipAnUnknownCatalog(String sql) {
    runJob("CREATE TABLE t AS SELECT 1 a; CREATE VIEW v AS SELECT 1 a");

    assertFailure(sql, ErrorCode.TABLE_NOT_FOUND, "spark.sql.defaultCatalog");
  }

  /** A REST catalog has the namespace from the submit on, and a directory from the first write. */
  @Test
  void aCreatedNamespacePreventsNoPlanRevision() {
    runJob("CREATE TABLE clicks AS SELECT id, concat('xyz', id) url FROM range(50000)");
    String sql =
        """
        CREATE NAMESPACE spark_catalog.new_$N;
        CREATE TABLE new_$N.t AS SELECT 1 a;
        COMMIT;
        CREATE TABLE joined AS SELECT a.id, b.url FROM clicks a JOIN clicks b ON a.id = b.id + 1
        WHERE b.url LIKE '%x%' AND b.url LIKE '%y%' AND b.url LIKE '%z%'""";

    JobStatus status =
        warehouse.runJob(
            new JobRequest(expandScript(sql), Map.of(), warehouse.getUri())
                .withSettings(Map.of("join.broadcast_threshold", "16k")));

    assertThat(status.timeline())
        .extracting(TimelineEvent::kind)
        .contains("PLAN_REVISED")
        .doesNotContain("PLAN_KEPT");
    assertThat(readRows("SELECT count(*) FROM joined, new_$N.t")).containsExactly("49999");
  }

  @Test
  void defaultNamespaceMayBeNamed() {
    String qualified =
        "spark_catalog.%s.d_$N".formatted(isRest() ? RestCatalogServer.NAMESPACE : "default");
    runJob("USE spark_catalog; CREATE TABLE d_$N AS SELECT 1 a");

    assertThat(
            readRows(
                "USE spark_catalog; INSERT INTO "
                    + qualified
                    + " VALUES (2); INSERT INTO d_$N VALUES (4); SELECT sum(a) FROM "
                    + qualified))
        .containsExactly("7");
  }

  @Test
  void oneScriptCreatesANamespaceAndItsContent() {
    runJob(
        "CREATE SCHEMA New_$N COMMENT 'raw' WITH DBPROPERTIES (k = 'v'); USE new_$N; CREATE TABLE t AS SELECT 1 a; CREATE VIEW v AS TABLE t");

    assertThat(readRows("TABLE new_$N.v")).containsExactly("1");
    runJob("ALTER DATABASE new_$N SET PROPERTIES (j = 2); COMMENT ON NAMESPACE new_$N IS 'gold'");
    assertThat(readRows("DESCRIBE DATABASE EXTENDED new_$N"))
        .contains("Catalog Name|spark_catalog", "Comment|gold", "Properties|((j,2), (k,v))");
    assertFailure("CREATE NAMESPACE new_$N", ErrorCode.SQL_INVALID, "exists");
    runJob("CREATE NAMESPACE IF NOT EXISTS new_$N");
  }

  @Test
  void invalidScriptCreatesNoNamespace() {
    assertFailure(
        "CREATE NAMESPACE x_$N; CREATE TABLE x_$N.t AS SELECT 1 a; SELECT b",
        ErrorCode.SQL_INVALID,
        "'b'");

    assertThat(readRows("SHOW DATABASES LIKE 'x_*'")).isEmpty();
  }

  @Test
  void onlyCascadeDropsTheContent() {
    runJob(
        "CREATE NAMESPACE $N.sub; CREATE TABLE $N.sub.t AS SELECT 1 a; CREATE VIEW v AS SELECT 1");
    assertFailure("DROP NAMESPACE $N", ErrorCode.SQL_INVALID, "not empty");

    runJob("DROP NAMESPACE $N CASCADE");

    assertThat(warehouse.readRows("SHOW NAMESPACES")).doesNotContain(namespace);
    warehouse.runJob("DROP NAMESPACE IF EXISTS %s; CREATE NAMESPACE %<s".formatted(namespace));
    assertThat(readRows("SHOW NAMESPACES IN $N")).isEmpty();
  }

  @Test
  void scriptCanResetANamespace() {
    runJob("CREATE TABLE t AS SELECT 1 a; CREATE TABLE u AS SELECT 1 a");

    runJob("DROP NAMESPACE $N CASCADE; CREATE NAMESPACE $N; CREATE TABLE t AS SELECT 2 b");

    assertThat(readRows("SHOW TABLES")).containsExactly("$N|t|false");
    assertThat(readRows("SELECT b FROM t")).containsExactly("2");
  }

  @Test
  void temporaryViewKeepsTheNamespaceOfItsDefinition() {
    runJob("CREATE TABLE t AS SELECT 1 a");

    assertThat(
            readRows(
                "CREATE TEMP VIEW v AS TABLE t; USE spark_catalog; INSERT INTO $N.t VALUES (2); SELECT sum(a) FROM v"))
        .containsExactly("3");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE NAMESPACE `..`",
        "DROP NAMESPACE `a/b`",
        "CREATE VIEW `a/b` AS SELECT 1",
        "SHOW TABLES IN `..`"
      })
  void nameCannotLeaveTheWarehouse(String sql) {
    assertFailure(sql, ErrorCode.INVALID_ARGUMENT, "is invalid");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE NAMESPACE $N.x",
        "DROP NAMESPACE $N CASCADE",
        "DROP TABLE t",
        "TRUNCATE TABLE t",
        "ALTER TABLE t ADD COLUMN b INT",
        "ALTER TABLE t RENAME TO u",
        "CREATE VIEW v AS SELECT 1"
      })
  void readOnlyQueryChangesNothing(String sql) {
    runJob("CREATE TABLE t AS SELECT 1 a");
    JobRequest request =
        new JobRequest(expandScript(sql), Map.of(), warehouse.getUri())
            .withSettings(Map.of("read_only", "true"));

    assertThatThrownBy(() -> warehouse.runJob(request)).hasMessageContaining("read-only");
  }
}
