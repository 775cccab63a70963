package io.lineal.testing.tables;

import static io.lineal.testing.tables.TablePair.QUERY;
import static io.lineal.testing.tables.TablePair.checkEqual;
import static io.lineal.testing.tables.TablePairWriter.MERGE_ON_READ;
import static io.lineal.testing.tables.TablePairWriter.SET_MODE;

import io.lineal.core.error.LinealException;
import io.lineal.fixtures.RestCatalogServer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Applies one random sequence to two tables. Spark alone writes the expected table. On the actual
 * one Lineal runs what it supports, and Spark the rest.
 */
final class StatementSequence implements Sequence {
  private final LinealWarehouse lineal;
  private final SparkWarehouse spark;
  private final @Nullable RestCatalogServer catalog;
  private final TablePair tables;
  private final TablePairWriter writer;
  private final Random random;
  private final RandomStatements statements;
  private final String expectedName;
  private final String actualName;
  private final List<String> log = new ArrayList<>();

  StatementSequence(
      LinealWarehouse lineal,
      SparkWarehouse spark,
      @Nullable RestCatalogServer catalog,
      long seed,
      Map<String, Integer> counts) {
    this.lineal = lineal;
    this.spark = spark;
    this.catalog = catalog;
    // The first values of Random are similar for consecutive seeds.
    this.random = new Random(new SplittableRandom(seed).nextLong());
    this.statements = new RandomStatements(random);
    this.expectedName = "expected.t" + seed;
    this.actualName = "actual.t" + seed;
    this.tables = new TablePair(lineal, spark, expectedName, actualName, counts);
    this.writer = new TablePairWriter(tables, random, log);
  }

  @Override
  public List<String> getLog() {
    return log;
  }

  @Override
  public void runSteps(int stepCount) {
    writer.runWrite("static", statements.createDefinition(null));
    for (int i = 0; i < stepCount; i++) {
      tables.compareMetadata(true);
      if (random.nextBoolean()) {
        runRowChange();
      }
      TableMetadata table = lineal.loadMetadata(expectedName);
      String mode = random.nextBoolean() ? "static" : "dynamic";
      switch (random.nextInt(17)) {
        case 0 -> writer.runWrite(mode, statements.createDefinition(table));
        case 1 -> {
          // Spark's expiry reads the metadata file, which the REST server keeps in memory.
          if (catalog == null) {
            writer.expireSnapshots();
          }
        }
        case 2, 3, 4 ->
            writer.runWrite(mode, "INSERT INTO $T " + statements.createInsertSource(table));
        case 5, 6, 7, 8 ->
            writer.runWrite(mode, "INSERT OVERWRITE $T " + statements.createInsertSource(table));
        case 9, 10, 11 -> {
          writer.runInSpark(MERGE_ON_READ);
          writer.runInSpark(statements.createSparkRowChange(table));
        }
        default -> writer.runInSpark(statements.createSparkStatement(table));
      }
    }
    for (int i = 0; catalog != null && i < stepCount / 2; i++) {
      new ConcurrentWrites(tables, writer, statements, random, log).runConcurrentWrites(catalog);
    }
    tables.compareMetadata(true);
    // Unlike Spark, Lineal keeps the ancestry in this case, so it must be the last step.
    writer.runWrite("static", statements.createSameDefinition(lineal.loadMetadata(expectedName)));
    tables.compareMetadata(false);
    tables.compareOldRows();
    replaceTypes();
    runScript();
    compareNarrowTypes();
  }

  /**
   * Iceberg has no narrow types, so Lineal must fail exactly if Spark stores a value beyond them.
   */
  private void compareNarrowTypes() {
    writer.dropBranches();
    writer.runWrite(
        "static", "CREATE OR REPLACE TABLE $T (t TINYINT, s SMALLINT, v VARCHAR(5)) USING iceberg");
    for (int i = 0; i < 4; i++) {
      String sql =
          "INSERT OVERWRITE $T " + statements.createInsertSource(lineal.loadMetadata(expectedName));
      if (writer.writeExpectedTable(sql) != null
          || spark
              .readRows(
                  "SELECT 1 FROM %s WHERE t NOT BETWEEN -128 AND 127 OR s NOT BETWEEN -32768 AND 32767 OR length(rtrim(v)) > 5"
                      .formatted(expectedName))
              .isEmpty()) {
        writer.runWrite("static", sql);
      } else {
        log.add("Lineal: " + sql);
        try {
          lineal.runJob(sql.replace("$T", actualName));
          throw new AssertionError("Lineal stores a value beyond its declared type");
        } catch (LinealException e) {
          checkEqual(
              e.toString(), true, String.valueOf(e.getMessage()).contains("Cannot store a value"));
        }
        tables.addCount("values beyond a declared type");
        writer.runWrite("static", "INSERT OVERWRITE $T VALUES (-128, 32767, 'abcde')");
      }
    }
  }

  /**
   * Lineal gives a column of an incompatible type a new id, so only rows are compared from now on.
   */
  private void replaceTypes() {
    TableMetadata table = lineal.loadMetadata(expectedName);
    writer.dropBranches();
    writer.runWrite("static", statements.createRetypedDefinition(table));
    writer.runWrite(
        "static",
        "INSERT INTO $T " + statements.createInsertSource(lineal.loadMetadata(expectedName)));
  }

  private void runRowChange() {
    writer.useCopyOnWriteIfNeeded();
    Snapshot snapshot = lineal.loadMetadata(actualName).currentSnapshot();
    if (snapshot != null
        && !snapshot.summary().getOrDefault("total-delete-files", "0").equals("0")) {
      tables.addCount("row changes of a table with delete files");
    }
    writer.runWrite(
        "static", new RandomChanges(random, lineal.loadMetadata(expectedName)).createStatement());
    tables.compareMetadata(true);
  }

  /** Lineal merges the writes of a script into one snapshot, so only the rows are compared. */
  private void runScript() {
    TableMetadata table = lineal.loadMetadata(expectedName);
    List<String> script = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      script.add(SET_MODE + (random.nextBoolean() ? "static" : "dynamic"));
      script.add(
          (random.nextInt(4) == 0 ? "INSERT INTO $T " : "INSERT OVERWRITE $T ")
              + statements.createInsertSource(table));
    }
    if (random.nextBoolean()) {
      writer.useCopyOnWriteIfNeeded();
      script.replaceAll(statement -> statement.replace("INSERT OVERWRITE", "INSERT INTO"));
      for (int i = 0; i < 3; i++) {
        script.add(
            random.nextInt(script.size() + 1), new RandomChanges(random, table).createStatement());
      }
    }
    String sql = String.join(";\n", script);
    log.add("Lineal: " + sql);
    for (String statement : script) {
      if (writer.writeExpectedTable(statement) != null) {
        tables.addCount("scripts that fail in Spark");
        return;
      }
    }
    try {
      checkEqual(
          "the script's result",
          spark.readRows(QUERY.formatted(expectedName, "")),
          lineal.readRows(sql.replace("$T", actualName) + ";" + QUERY.formatted(actualName, "")));
    } catch (LinealException e) {
      if (writer.countRefusal(e)) {
        return;
      }
      throw e;
    }
    tables.addCount("scripts by both");
    tables.compareRows("", "");
  }
}
