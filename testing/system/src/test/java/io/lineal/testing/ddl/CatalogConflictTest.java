package io.lineal.testing.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job whose change of the catalog another job has made impossible changes nothing. */
class CatalogConflictTest extends CatalogFixture {
  @BeforeEach
  void createTable() {
    runJob("CREATE TABLE t AS SELECT 1 id");
  }

  void assertConflict(String script, String... concurrentScripts) {
    assertThatThrownBy(
            () ->
                runAroundAction(
                    script,
                    () -> {
                      for (String concurrentScript : concurrentScripts) {
                        runJob(concurrentScript);
                      }
                    }))
        .isInstanceOfSatisfying(
            LinealException.class,
            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.COMMIT_CONFLICT));
  }

  @ParameterizedTest
  @ValueSource(strings = {"INSERT INTO t VALUES (2)", "DROP TABLE t PURGE"})
  void conflictOfAViewPrecedesTheCommit(String statement) {
    runJob("CREATE VIEW v AS SELECT 0 x");

    assertConflict(
        "CREATE OR REPLACE VIEW v AS SELECT 1 x; " + statement,
        "CREATE OR REPLACE VIEW v AS SELECT 2 x");

    assertThat(readRows("SELECT id, x FROM t, v")).containsExactly("1|2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"CREATE VIEW IF NOT EXISTS", "CREATE OR REPLACE VIEW"})
  void overlappingRunsOfAScriptSetTheSameView(String keywords) {
    String script =
        keywords + " v (n COMMENT 'rows') AS SELECT count(*) FROM t; INSERT INTO t VALUES (2)";

    for (int round = 0; round < 2; round++) {
      runAroundAction(script, () -> runJob(script));
    }

    assertThat(readRows("TABLE v")).containsExactly("5");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT TINYINT(id) x FROM t",
        "VALUES (1)",
        "SELECT NULL x, ARRAY(1S) y, STRUCT(id) z FROM t"
      })
  void equalViewsAreComparedInTheirStoredForm(String query) {
    String script = "CREATE OR REPLACE VIEW v AS " + query + "; INSERT INTO t VALUES (2)";

    runAroundAction(script, () -> runJob(script));

    assertThat(readRows("SELECT count(*) FROM t")).containsExactly("3");
  }

  @Test
  void overlappingSwapsOfViewsDoNotCountAsOne() {
    runJob("CREATE VIEW v AS SELECT 1 x; CREATE VIEW w AS SELECT 2 x");
    String swap = "ALTER VIEW v RENAME TO s; ALTER VIEW w RENAME TO v; ALTER VIEW s RENAME TO w";

    assertConflict(swap, swap);

    assertThat(readRows("SELECT v.x, w.x FROM v, w")).containsExactly("2|1");
    assertThat(readRows("SHOW VIEWS")).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"ALTER VIEW v RENAME TO b", "DROP VIEW v"})
  void renameOfAViewThatIsGoneCreatesNoCopy(String concurrentScript) {
    runJob("CREATE VIEW v AS SELECT 1 x");

    assertConflict("ALTER VIEW v RENAME TO a", concurrentScript);

    assertThat(readRows("SHOW VIEWS LIKE 'a'")).isEmpty();
  }

  @Test
  void alterationDoesNotRestoreADroppedNamespace() {
    runJob("CREATE NAMESPACE other_$N");

    assertThatThrownBy(
            () ->
                runAroundAction(
                    "ALTER NAMESPACE other_$N SET PROPERTIES ('a' = 'b')",
                    () -> runJob("DROP NAMESPACE other_$N")))
        .isInstanceOf(LinealException.class)
        .hasMessageContaining("ALTER NAMESPACE other_%s failed", namespace);

    assertThat(warehouse.readOrderedRows("SHOW NAMESPACES")).doesNotContain("other_" + namespace);
  }
}
