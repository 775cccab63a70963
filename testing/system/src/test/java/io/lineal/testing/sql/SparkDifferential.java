package io.lineal.testing.sql;

import io.lineal.testing.sql.EngineResult.Kind;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Runs SQL in Lineal and in Spark. Thread-safe. */
final class SparkDifferential implements AutoCloseable {
  private final LinealEngine engine;
  private final SparkProcess spark;

  /** Starts Spark, which keeps its temporary files in {@code directory}. */
  SparkDifferential(Path directory) throws IOException {
    engine = new LinealEngine(directory);
    spark = new SparkProcess(directory);
  }

  /** Compares the column types and the rows, in any order, of one statement. */
  SparkComparison compareQuery(String sql, String timeZone) {
    return new SparkComparison(
        sql, timeZone, engine.runQuery(sql, timeZone), runInSpark(sql, timeZone));
  }

  EngineResult runInSpark(String sql, String timeZone) {
    return spark.runQuery(sql, timeZone).getResult(false);
  }

  /** Compares an expression of literals. Spark is not asked if Lineal refuses it. */
  SparkComparison compareExpression(String expression, String timeZone) {
    String sql = "SELECT " + expression;
    EngineResult lineal = engine.runQuery(sql, timeZone);
    return new SparkComparison(
        expression,
        timeZone,
        lineal,
        lineal.kind() == Kind.REFUSED ? lineal : runInSpark(sql, timeZone));
  }

  /**
   * Compares {@code expression} for each row of literals, which it reads as the columns c0, c1 and
   * so on. Returns one comparison if Lineal refuses the column types.
   */
  List<SparkComparison> compareRows(String expression, List<List<String>> rows, String timeZone) {
    List<EngineResult> lineal = engine.evaluateRows(expression, rows, timeZone);
    if (lineal.getFirst().kind() == Kind.REFUSED) {
      String text = expression + " FOR " + formatRow(rows.getFirst());
      return List.of(new SparkComparison(text, timeZone, lineal.getFirst(), lineal.getFirst()));
    }
    SparkProcess.Response response = spark.runQuery(createQuery(expression, rows), timeZone);
    return IntStream.range(0, rows.size())
        .mapToObj(
            i ->
                new SparkComparison(
                    expression + " FOR " + formatRow(rows.get(i)),
                    timeZone,
                    lineal.get(i),
                    response.getRowResult(i)))
        .toList();
  }

  static String createQuery(String selectList, List<List<String>> rows) {
    return "SELECT %s FROM VALUES %s AS t(row_index%s)"
        .formatted(
            selectList,
            IntStream.range(0, rows.size())
                .mapToObj(i -> "(" + i + ", " + String.join(", ", rows.get(i)) + ")")
                .collect(Collectors.joining(", ")),
            IntStream.range(0, rows.getFirst().size())
                .mapToObj(i -> ", c" + i)
                .collect(Collectors.joining()));
  }

  private static String formatRow(List<String> row) {
    return "(" + String.join(", ", row) + ")";
  }

  @Override
  public void close() {
    spark.close();
  }
}
