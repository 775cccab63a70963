package io.lineal.testing.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.error.ErrorCode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VariableTest extends CatalogFixture {
  @ParameterizedTest
  @CsvSource(
      delimiterString = "==>",
      quoteCharacter = '"',
      textBlock =
          """
      DECLARE VARIABLE day DATE DEFAULT '2027-01-08'; SET VAR day = day + 1; SELECT day, session.day ==> 2027-01-09|2027-01-09
      DECLARE n INT; DECLARE OR REPLACE m = 2; SELECT n, M FROM range(5) LIMIT 1 ==> null|2
      DECLARE id = 7; SELECT id, system.session.id FROM range(1) ==> 0|7
      DECLARE n = 1; CREATE TEMP VIEW v AS SELECT n a; SET VARIABLE n = 2; TABLE v ==> 2
      DECLARE r = rand(); SELECT count(DISTINCT x) FROM (SELECT r x FROM range(9) UNION ALL SELECT r) ==> 1
      CREATE TABLE t AS SELECT 1 a; DECLARE last INT; SET VAR last = (SELECT max(a) FROM t); INSERT INTO t SELECT id FROM range(4) WHERE id > last; SELECT count(*), max(a) - last FROM t ==> 3|2
      """)
  void statementsSeeTheValueAtTheirPosition(String script, String expectedRow) {
    assertThat(readRows(script)).containsExactly(expectedRow);
  }

  @Test
  void refusesWhatItCannotDo() {
    assertFailure("SET VAR n = 1", ErrorCode.SQL_INVALID, "not declared");
    assertFailure("DECLARE n = 1; DECLARE N = 2; SELECT n", ErrorCode.SQL_INVALID, "exists");
    assertFailure("DECLARE n = 1; CREATE VIEW v AS SELECT n", ErrorCode.SQL_INVALID, "variable n");
    assertFailure(
        "DECLARE n = 1; SET VAR (n) = (SELECT 2); SELECT n",
        ErrorCode.SQL_UNSUPPORTED,
        "list of variables");
    assertFailure(
        "DECLARE n = (SELECT 1 / min(id) FROM range(2)); SELECT 1",
        ErrorCode.DIVIDE_BY_ZERO,
        "/ 0");
  }

  @Test
  void fileColumnNamesTheDataFileUnlessTheTableHasSuchAColumn() {
    runJob("CREATE TABLE t AS SELECT 1 a; CREATE TABLE u AS SELECT 'own' _file");

    assertThat(readRows("SELECT _file FROM t x WHERE x._file IS NOT NULL"))
        .isEqualTo(readRows("SELECT file_path FROM t.files"));
    assertThat(readRows("SELECT *, _file FROM u")).containsExactly("own|own");
  }
}
