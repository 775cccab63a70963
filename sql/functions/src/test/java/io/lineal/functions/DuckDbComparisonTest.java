package io.lineal.functions;

import static io.lineal.functions.TestExpressions.createColumn;
import static io.lineal.functions.TestExpressions.evaluateColumn;
import static io.lineal.functions.TestExpressions.parseExpression;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.column.Column;
import io.lineal.core.type.DataType;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares whole pages of varied rows with DuckDB, for functions on which the dialects agree. */
class DuckDbComparisonTest {
  private static final String ROWS =
      """
      SELECT CASE WHEN i % 11 > 0 THEN (hash(i) % 2000001)::BIGINT - 1000000 END AS x,
             CASE WHEN i % 7 > 0 THEN substr('a/Bé//c1.x/ab€/22/aab ', 1 + i % 9, i % 23) END AS y,
             CASE WHEN i % 13 > 0 THEN DATE '1890-01-01' + (hash(i, 1) % 90000)::INT END AS z
      FROM range(3000) t(i)""";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "x * 3 - x % 7",
        "round(x * 0.001, 2)",
        "floor(x * 0.01)",
        "CAST(x / 7 AS DECIMAL(12,3))",
        "x IN (1, 2, 3, 4, 5) OR x > 0 AND y > 'a'",
        "greatest(x, 0)",
        "coalesce(nullif(x % 3, 0), length(y))",
        "upper(y)",
        "reverse(y)",
        "substring(y, 3, 9)",
        "right(y, 4)",
        "replace(y, 'ab', 'é')",
        "instr(y, '/c')",
        "lpad(y, 12, 'xé')",
        "y LIKE '%/_1%b%'",
        "concat_ws('-', y, CAST(x AS STRING))",
        "regexp_extract(y, '([a-c]+)(.)', 2)",
        "md5(y)",
        "year(z) * 10000 + month(z) * 100 + day(z)",
        "weekofyear(z)",
        "dayofyear(z)",
        "quarter(z)",
        "last_day(z)",
        "z + 45"
      })
  void matchesDuckDb(String text) throws SQLException {
    Properties properties = new Properties();
    properties.setProperty("autoinstall_known_extensions", "false");
    List<Object[]> rows = new ArrayList<>();
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:", properties);
        Statement statement = connection.createStatement();
        ResultSet result =
            statement.executeQuery(
                "SELECT x, y, z, CAST(" + text + " AS VARCHAR) FROM (" + ROWS + ")")) {
      while (result.next()) {
        rows.add(
            new Object[] {
              result.getObject(1),
              result.getString(2),
              result.getObject(3, LocalDate.class),
              result.getString(4)
            });
      }
    }
    DataType[] types = {DataType.BIGINT, DataType.STRING, DataType.DATE};
    Column[] columns =
        IntStream.range(0, types.length)
            .mapToObj(i -> createColumn(types[i], rows.stream().map(row -> row[i]).toArray()))
            .toArray(Column[]::new);
    Column actual = evaluateColumn(parseExpression("CAST(" + text + " AS STRING)", types), columns);
    assertThat(TestExpressions.getValues(DataType.STRING, actual))
        .isEqualTo(rows.stream().map(row -> row[3]).toList());
  }
}
