package io.lineal.testing.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.client.JobRequest;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.table.CatalogChange;
import io.lineal.core.table.ColumnDescription;
import io.lineal.core.table.ViewDefinition;
import io.lineal.core.type.DataType;
import io.lineal.fixtures.RestCatalogServer;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RestCatalogViewTest extends CatalogViewTest {
  @Override
  boolean isRest() {
    return true;
  }

  @ParameterizedTest
  @ValueSource(strings = {"t", "legacy.$N.t"})
  void viewOverAnotherCatalogIsRefused(String table) {
    storeView("SELECT a FROM " + table, "a", DataType.INT, "legacy");
    JobRequest request = new JobRequest(expandScript("TABLE w"), Map.of(), warehouse.getUri());

    assertThatThrownBy(
            () ->
                warehouse.runJob(request.withSettings(Map.of("spark.sql.defaultCatalog", "lake"))))
        .hasMessageContaining("default catalog legacy");
    warehouse.runJob(
        new JobRequest(expandScript("CREATE TABLE copy AS TABLE w"), Map.of(), warehouse.getUri())
            .withSettings(Map.of("spark.sql.defaultCatalog", "legacy")));
    assertThat(readRows("TABLE copy")).containsExactly("1");
  }

  @Test
  void viewOverAnotherCatalogIsRefusedWithoutACatalogName() {
    storeView("SELECT a FROM t", "a", DataType.INT, "legacy");

    assertThatThrownBy(() -> readRows("TABLE w")).hasMessageContaining("default catalog legacy");
  }

  @Test
  void viewWithoutADefaultNamespaceDoesNotReadTheTableOfTheJobsNamespace() {
    String table = namespace + "_unrelated";
    runJob("CREATE TABLE %s.%s AS SELECT 2 a".formatted(RestCatalogServer.NAMESPACE, table));
    storeView("SELECT a FROM " + table, "a", DataType.INT, null, List.of());

    assertFailure("TABLE w", ErrorCode.TABLE_NOT_FOUND, "no default namespace");
  }

  @Test
  void viewWithoutADefaultNamespaceReadsQualifiedNames() {
    storeView("WITH c AS (SELECT a FROM $N.t) SELECT a FROM c", "a", DataType.INT, null, List.of());

    assertThat(readRows("TABLE w")).containsExactly("1");
  }

  /** The column names are those of Spark 4.1. */
  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '"',
      textBlock =
          """
      SELECT current_date => current_date()
      SELECT CAST(current_date AS DATE) => CAST(current_date() AS DATE)
      SELECT CAST(s.x AS DATE) FROM (SELECT named_struct('x', current_date) s) => CAST(s.x AS DATE)
      SELECT * EXCEPT (`1_m`) FROM (SELECT a, current_date d FROM t) PIVOT (max(d) m, MAX( d ) FOR a IN (1)) => 1_max(d)
      """)
  void viewOfSparkMayHaveAnotherNameForAnExpression(String sql, String columnName) {
    storeView(sql, columnName, DataType.DATE, null);

    assertThat(readRows("SELECT `%s` IS NULL FROM w".formatted(columnName)))
        .containsExactly("false");
  }

  /** Creates the view w, which has one column. */
  private void storeView(
      String sql, String columnName, DataType type, @Nullable String defaultCatalog) {
    storeView(sql, columnName, type, defaultCatalog, List.of(namespace));
  }

  private void storeView(
      String sql,
      String columnName,
      DataType type,
      @Nullable String defaultCatalog,
      List<String> defaultNamespace) {
    ViewDefinition view =
        new ViewDefinition(
            sql.replace("$N", namespace),
            List.of(new ColumnDescription(columnName, type, false, null)),
            List.of(columnName),
            defaultCatalog,
            defaultNamespace,
            Map.of());
    applyChange(new CatalogChange.SetView(List.of(namespace, "w"), null, view, false), List.of());
  }
}
