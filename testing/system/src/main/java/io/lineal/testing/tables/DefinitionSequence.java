package io.lineal.testing.tables;

import static io.lineal.testing.tables.TablePair.checkEqual;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import org.apache.iceberg.TableMetadata;

/**
 * Applies random DDL and insertions to two tables. Spark runs the statements one at a time on the
 * expected table, and Lineal runs several as one script on the actual one. Both engines then
 * describe and read the actual table, with a REST catalog also through each other's views.
 */
final class DefinitionSequence implements Sequence {
  private static final String QUERY = "SELECT CAST(struct(*) AS STRING) FROM ";

  private final LinealWarehouse lineal;
  private final SparkWarehouse spark;
  private final boolean hasViews;
  private final Map<String, Integer> counts;
  private final Random random;
  private final RandomStatements statements;
  private final String expectedName;
  private final String actualName;
  private final List<String> log = new ArrayList<>();

  /** What Spark has run, and Lineal has yet to. */
  private final List<String> script = new ArrayList<>();

  DefinitionSequence(
      LinealWarehouse lineal,
      SparkWarehouse spark,
      boolean hasViews,
      long seed,
      Map<String, Integer> counts) {
    this.lineal = lineal;
    this.spark = spark;
    this.hasViews = hasViews;
    this.counts = counts;
    this.random = new Random(new SplittableRandom(seed).nextLong());
    this.statements = new RandomStatements(random);
    this.expectedName = "expected.t" + seed;
    this.actualName = "actual.t" + seed;
  }

  @Override
  public List<String> getLog() {
    return log;
  }

  @Override
  public void runSteps(int stepCount) {
    addStatement(statements.createDefinition(null));
    for (int i = 0; i < stepCount; i++) {
      TableMetadata table = lineal.loadMetadata(expectedName);
      switch (random.nextInt(16)) {
        case 0 -> {
          addStatement("DROP TABLE $T");
          if (random.nextBoolean()) {
            runScript();
            checkEqual(
                "Spark finds the dropped table",
                false,
                spark.runStatement("DESCRIBE " + actualName).error() == null);
          }
          addStatement(
              statements
                  .createDefinition(random.nextBoolean() ? null : table)
                  .replace("OR REPLACE ", ""));
        }
        case 1 ->
            addStatement(
                random.nextBoolean()
                    ? "TRUNCATE TABLE $T"
                    : "COMMENT ON TABLE $T IS 'step %d'".formatted(i));
        case 2, 3, 4, 5 -> addStatement("INSERT INTO $T " + statements.createRows(table));
        default -> addStatement(statements.createAlteration(table));
      }
      if (random.nextInt(3) == 0 || i == stepCount - 1) {
        runScript();
        compareTables();
      }
    }
    if (hasViews && spark.runStatement(QUERY + expectedName).error() == null) {
      compareViews();
    }
  }

  /** A statement that Spark refuses must fail in Lineal too. */
  private void addStatement(String sql) {
    String error = spark.runStatement(sql.replace("$T", expectedName)).error();
    addCount(sql.split(" ", 2)[0] + (error == null ? " by both" : " that fails in both"));
    if (error == null) {
      script.add(sql);
      return;
    }
    runScript();
    log.add("Refused: " + sql);
    try {
      lineal.runJob(sql.replace("$T", actualName));
    } catch (LinealException e) {
      checkEqual(e + " is internal", false, e.getCode() == ErrorCode.INTERNAL);
      return;
    }
    throw new AssertionError("Lineal succeeds, but Spark's error is " + error);
  }

  /** The script ends with a query, which must see its statements. */
  private void runScript() {
    if (script.isEmpty()) {
      return;
    }
    String sql = String.join(";\n    ", script).replace("$T", actualName);
    log.add("Script: " + sql);
    script.clear();
    SparkWarehouse.Result expected = spark.runStatement(QUERY + expectedName);
    if (expected.error() == null) {
      checkEqual(
          "the script's result", expected.rows(), lineal.readRows(sql + ";" + QUERY + actualName));
    } else {
      lineal.runJob(sql);
    }
  }

  private void compareTables() {
    for (String prefix : List.of("DESCRIBE ", "SHOW TBLPROPERTIES ", QUERY)) {
      SparkWarehouse.Result expected = spark.runStatement(prefix + expectedName);
      if (expected.error() != null) {
        addCount("reads that Spark fails on its own table");
      } else {
        compareResults(expected.rows(), prefix + actualName);
      }
    }
  }

  private void compareViews() {
    String creation =
        "CREATE OR REPLACE VIEW $T_$V AS SELECT *, 1 + 1, coalesce(1, 2) FROM $T"
            .replace("$T", actualName);
    List<?> expected = spark.readRows(QUERY + "(SELECT *, 2 x, 1 y FROM " + expectedName + ")");
    spark.readRows(creation.replace("$V", "spark"));
    spark.readRows("CREATE VIEW %s_replaced AS SELECT 1 a".formatted(actualName));
    lineal.runJob(creation.replace("$V", "lineal") + ";" + creation.replace("$V", "replaced"));
    for (String suffix : List.of("_spark", "_lineal", "_replaced")) {
      compareResults(expected, QUERY + actualName + suffix);
      lineal.runJob("DROP VIEW " + actualName + suffix);
      addCount("views read by both");
    }
    compareResults(
        List.of(), "SHOW VIEWS IN actual LIKE '%s_*'".formatted(actualName.replace("actual.", "")));
  }

  private void compareResults(List<?> expected, String sql) {
    checkEqual(
        "Spark's " + sql,
        removeUniqueProperties(expected),
        removeUniqueProperties(spark.readRows(sql)));
    checkEqual(
        "Lineal's " + sql,
        removeUniqueProperties(expected),
        removeUniqueProperties(lineal.readRows(sql)));
  }

  private static List<?> removeUniqueProperties(List<?> rows) {
    return rows.stream()
        .filter(
            row ->
                !row.toString().matches("(?s)(current-snapshot-id\\||created-at\\||lineal\\.).*"))
        .toList();
  }

  private void addCount(String event) {
    counts.merge(event, 1, Integer::sum);
  }
}
