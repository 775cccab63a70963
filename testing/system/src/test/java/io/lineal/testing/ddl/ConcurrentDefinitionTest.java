package io.lineal.testing.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Another job commits between the planning of a script and its commit. */
class ConcurrentDefinitionTest extends CatalogFixture {
  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      textBlock =
          """
      ALTER TABLE t ADD COLUMN b INT                      => INSERT INTO t VALUES (2)       => 1|null 2|null
      ALTER TABLE t ADD COLUMN b INT; INSERT INTO t VALUES (3, 4) => INSERT INTO t VALUES (2) => 1|null 2|null 3|4
      ALTER TABLE t SET TBLPROPERTIES (k = 1)             => ALTER TABLE t ADD COLUMN b INT => 1|null
      INSERT INTO t VALUES (2)                            => ALTER TABLE t SET TBLPROPERTIES (k = 1) => 1 2
      TRUNCATE TABLE t; INSERT INTO t VALUES (3)          => INSERT INTO t VALUES (2)       => 3
      DROP TABLE t; CREATE TABLE t AS SELECT 3 a          => INSERT INTO t VALUES (2)       => 3
      """)
  void independentChangesBothCommit(String script, String otherScript, String expectedRows) {
    runAroundOtherJob(script, otherScript);

    assertThat(readRows("TABLE t")).containsExactlyInAnyOrder(expectedRows.split(" ", -1));
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      textBlock =
          """
      ALTER TABLE t ADD COLUMN b INT                      => ALTER TABLE t ADD COLUMN c INT; UPDATE t SET c = 2 => 1|2
      ALTER TABLE t ADD PARTITION FIELD a                 => ALTER TABLE t ADD PARTITION FIELD bucket(2, a) => 1
      ALTER TABLE t RENAME COLUMN a TO b                  => DROP TABLE t; CREATE TABLE t AS SELECT 3 a => 3
      INSERT INTO t VALUES (2)                            => DROP TABLE t; CREATE TABLE t AS SELECT 3 a => 3
      CREATE TABLE archive AS TABLE t; DROP TABLE t       => INSERT INTO t VALUES (2)       => 1 2
      CREATE TABLE u AS TABLE t; DROP TABLE t; CREATE TABLE t AS TABLE u => INSERT INTO t VALUES (2) => 1 2
      CREATE TABLE archive AS TABLE t; TRUNCATE TABLE t   => INSERT INTO t VALUES (2)       => 1 2
      CREATE VIEW v AS SELECT 1                           => CREATE VIEW V AS SELECT 2      => 1
      CREATE VIEW v AS SELECT 1                           => CREATE TABLE v AS SELECT 2 a   => 1
      """)
  void dependentChangeConflicts(String script, String otherScript, String expectedRows) {
    assertThatThrownBy(() -> runAroundOtherJob(script, otherScript))
        .isInstanceOfSatisfying(
            LinealException.class,
            error ->
                assertThat(error.getCode()).as("%s", error).isEqualTo(ErrorCode.COMMIT_CONFLICT));

    assertThat(readRows("TABLE t")).containsExactlyInAnyOrder(expectedRows.split(" ", -1));
  }

  @Test
  void noCommitFollowsThatOfADropWhoseJobWasLost() {
    runJob("CREATE TABLE t AS SELECT 1 a");

    assertThatThrownBy(() -> runAroundAction("INSERT INTO t VALUES (2)", () -> commitDrop("t")))
        .hasMessageContaining("has dropped it");

    assertFailure("TABLE t", ErrorCode.TABLE_NOT_FOUND, "does not exist");
    assertFailure("INSERT INTO t VALUES (2)", ErrorCode.SQL_UNSUPPORTED, "DROP TABLE IF EXISTS");
    runJob("DROP TABLE IF EXISTS t");
    assertThat(readRows("INSERT INTO t VALUES (2); TABLE t")).containsExactly("2");
  }

  private void runAroundOtherJob(String script, String otherScript) {
    runJob("CREATE TABLE t AS SELECT 1 a");
    runAroundAction(script, () -> runJob(otherScript));
  }
}
