package io.lineal.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.plan.Settings;
import io.lineal.core.plan.StagePlan;
import io.lineal.functions.FunctionRegistry;
import io.lineal.planner.parser.ScriptParser;
import io.lineal.planner.stage.PlanningContext;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Comments and parameters never change a script silently. */
class ScriptTextTest {
  private static final Map<String, String> PARAMETERS =
      Map.of(
          "run-date", "d2", "day", "d2", "env:DAY", "d2", "column", "c", "quote", "`", "empty", "");

  private final TestCatalog catalog = TestCatalog.create(1000);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM t /* from logs/*.parquet */ WHERE a = 7 /* request */",
        "SELECT a FROM t /* /* */",
        "SELECT a FROM t /** /* /* */ */",
        "SELECT a FROM t /* /* */\n",
        "SELECT 1; SET spark.sql.shuffle.partitions = 8 /* /* */",
        "SELECT a FROM t -- C:\\logs\\\nWHERE a = 7",
        "SELECT a -- \\\n-- \\\n  - 1 FROM t"
      })
  void refusesACommentWithoutAClearEnd(String sql) {
    assertThatThrownBy(() -> ScriptParser.parseScript(sql, PARAMETERS))
        .hasMessageContaining("comment")
        .hasFieldOrPropertyWithValue("code", ErrorCode.SQL_SYNTAX);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/* /* */ */ WHERE c = 'd2' /* */",
        "/***/ WHERE c = 'd2' /****/ /**/ /** * **/",
        "/***/ WHERE c = 'd2' -- */",
        "-- \\\n\nWHERE c = 'd2' -- \\",
        "-- \\\n  -- text\nWHERE c = 'd2' -- \\\n",
        "-- \\\r\nWHERE c = 'd2'",
        "WHERE c = '${run-date}'",
        "WHERE c = '${hivevar:day}'",
        "WHERE c = '${hiveconf:run-date}'",
        "WHERE c = '${env:DAY}'",
        "WHERE ${hivevar:column} = 'd2'",
        "WHERE `${column}${empty}` = 'd2'",
        "AS `x${quote}` WHERE `x```.c = 'd2'"
      })
  void plansTheFilterAsWritten(String clauses) {
    assertThat(planStages("SELECT a FROM t " + clauses))
        .isEqualTo(planStages("SELECT a FROM t WHERE c = 'd2'"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          SELECT '${end-date}'       | 'end-date' has no value
          SELECT '${hivevar:absent}' | 'hivevar:absent' has no value
          SELECT '${system:day}'     | 'system:day' has no value
          SELECT '${ day }'          | ' day ' has no value
          SELECT '${}'               | '' has no value
          SELECT '${day_${day}}'     | has no value
          SELECT 1 AS `a${absent}`   | 'absent' has no value
          SELECT `${empty}` FROM t   | the name is empty
          """)
  void refusesAnUnreplacedParameter(String sql, String expectedMessage) {
    assertThatThrownBy(() -> planStages(sql)).hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          DELETE FROM t WHERE c NOT IN (${p})   | 'DE','FR'
          DELETE FROM t WHERE c NOT IN (${p})   | 1,2
          DELETE FROM t WHERE c NOT IN (${p})   | SELECT c FROM u
          DELETE FROM t WHERE c NOT IN ('${p}') | DE','FR
          SELECT * FROM t WHERE c = ${p}        | 'DE'
          SELECT * FROM t WHERE c = '${p}'      | x' OR '1' = '1
          SELECT * FROM t WHERE c RLIKE '${p}'  | \\\\d
          SELECT ${p} FROM t                    | t.a
          SELECT ${p} FROM t                    | *
          SELECT ${p} FROM t                    | 1e3
          SELECT a FROM t ORDER BY ${p}         | a DESC
          SELECT a FROM t ${p} JOIN u USING (a) | LEFT
          SELECT a FROM t ${p} JOIN u USING (a) | anti
          SELECT a FROM t ${p} LEFT JOIN u      | NATURAL
          """)
  void refusesAValueThatSparkWouldReadAsSql(String sql, String value) {
    assertThatThrownBy(() -> ScriptParser.parseScript(sql, Map.of("p", value)))
        .hasMessageContaining("Spark would read the value");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          ${p}   | 2026-12-01
          ${p}   | 2026-12-01 10:00:00
          ${p}   | ann@example.com
          ${p}   | s3://bucket/key
          '${p}' | O'Brien
          '${p}' | a,b
          :p     | 'DE','FR'
          INTERVAL ${p} | 7 days
          """)
  void keepsOtherValuesAsStrings(String reference, String value) {
    assertThat(
            ScriptParser.parseScript("SELECT a FROM t WHERE c = " + reference, Map.of("p", value)))
        .hasSize(1);
  }

  private List<StagePlan> planStages(String sql) {
    return Planner.planJob(
            sql,
            catalog,
            FunctionRegistry.create(List.of()),
            Settings.parse(Map.of()),
            new PlanningContext(PARAMETERS, 16, 0, List.of()))
        .stages();
  }
}
