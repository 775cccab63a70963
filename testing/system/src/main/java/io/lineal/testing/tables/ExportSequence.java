package io.lineal.testing.tables;

import static io.lineal.testing.tables.TablePair.checkEqual;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.StoreMetrics;
import io.lineal.storage.Uris;
import io.lineal.storage.file.FileStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;

/** Exports random rows with both engines, and compares the lines, or the rows that Spark reads. */
final class ExportSequence implements Sequence {
  private static final List<String> FORMATS =
      List.of(
          "parquet",
          "json",
          "csv",
          "csv OPTIONS (header true, sep '|', nullValue 'NULL', timestampFormat 'yyyy-MM-dd HH:mm')",
          "csv OPTIONS (escape '\"', quoteAll true, ignoreLeadingWhiteSpace false, ignoreTrailingWhiteSpace false)");
  private static final List<String> TEXTS =
      List.of(
          "NULL",
          "''",
          "' '",
          "' a '",
          "'#a'",
          "'a,b'",
          "'a|b'",
          "'a\"b'",
          "'\"'",
          "'a\\\\b'",
          "'a\\\\,\"'",
          "'a\\nb'",
          "'ü'");

  private final LinealWarehouse lineal;
  private final SparkWarehouse spark;
  private final Path directory;
  private final Map<String, Integer> counts;
  private final Random random;
  private final String tableName;
  private final List<String> log = new ArrayList<>();

  ExportSequence(
      LinealWarehouse lineal,
      SparkWarehouse spark,
      Path directory,
      long seed,
      Map<String, Integer> counts) {
    this.lineal = lineal;
    this.spark = spark;
    this.directory = directory;
    this.counts = counts;
    this.random = new Random(new SplittableRandom(seed).nextLong());
    this.tableName = "read.t" + seed;
  }

  @Override
  public List<String> getLog() {
    return log;
  }

  @Override
  public void runSteps(int stepCount) {
    RandomStatements statements = new RandomStatements(random);
    spark.readRows(statements.createDefinition(null).replace("$T", tableName));
    TableMetadata table = lineal.loadMetadata(tableName);
    var _ =
        spark.runStatement("INSERT INTO %s %s".formatted(tableName, statements.createRows(table)));
    for (int i = 0; i < stepCount; i++) {
      String format = choose(FORMATS);
      String query =
          "SELECT %s a, %s, CAST(%s AS STRING) b FROM %s"
              .formatted(
                  "CAST(" + choose(TEXTS) + " AS STRING)",
                  "`" + choose(table.schema().columns()).name() + "`",
                  choose(TEXTS),
                  tableName);
      String sql = "INSERT OVERWRITE DIRECTORY '$D' USING %s %s".formatted(format, query);
      log.add(sql);
      String error =
          spark.runStatement(sql.replace("$D", directory.resolve("expected").toString())).error();
      try {
        lineal.runJob(sql.replace("$D", directory.resolve("actual").toString()));
      } catch (LinealException e) {
        // Spark's CSV has binary values as text that it cannot read back.
        checkEqual(
            e + " is expected",
            true,
            e.getCode() != ErrorCode.INTERNAL
                && (error != null || String.valueOf(e.getMessage()).contains("BINARY")));
        counts.merge("refused exports", 1, Integer::sum);
        continue;
      }
      checkEqual("Spark's error", "null", String.valueOf(error));
      checkEqual("the files", readFiles("expected", format), readFiles("actual", format));
      counts.merge("exports as " + format.split(" ", 2)[0], 1, Integer::sum);
    }
    for (int i = 0; i < stepCount; i += 4) {
      comparePartitionedExport(choose(table.schema().columns()), i);
    }
  }

  /** Spark's SQL has no partitioned export, but a table of plain files has the same writer. */
  private void comparePartitionedExport(Types.NestedField column, int step) {
    if (column.type().isNestedType() || column.type().typeId() == Type.TypeID.BINARY) {
      return;
    }
    String format = choose(FORMATS);
    String clause = "USING %s PARTITIONED BY (`p:1`, q)".formatted(format);
    String query =
        "SELECT CAST(%s AS STRING) q, CAST(%s AS STRING) a, `%s` AS `p:1`, 1 b FROM %s"
            .formatted(choose(TEXTS).replace("ü", "%/=u"), choose(TEXTS), column.name(), tableName);
    log.add(clause + " " + query);
    String name = tableName.replace('.', '_') + "_" + step;
    spark.readRows(
        "CREATE TABLE spark_catalog.default.%s %s LOCATION '%s' AS %s"
            .formatted(name, clause, directory.resolve(name), query));
    lineal.runJob(
        "INSERT OVERWRITE DIRECTORY '%s' %s %s"
            .formatted(directory.resolve("actual"), clause, query));
    checkEqual("the partitions", readFiles(name, format), readFiles("actual", format));
    counts.merge("partitioned exports", 1, Integer::sum);
  }

  private List<?> readFiles(String name, String format) {
    // Spark cannot read a directory without files, which a partitioned export without rows has.
    if (new FileStore(new StoreMetrics())
        .listObjects(Uris.convertToUri(directory.resolve(name))).stream()
            .noneMatch(file -> Uris.getFileName(file.uri()).startsWith("part-"))) {
      return List.of("no files");
    }
    boolean isParquet = format.equals("parquet");
    spark.readRows(
        "CREATE OR REPLACE TEMPORARY VIEW files USING %s OPTIONS (path '%s', recursiveFileLookup true)"
            .formatted(isParquet ? format : "text", directory.resolve(name)));
    // Each file has the header.
    return spark.readRows(
        "SELECT %s regexp_extract(input_file_name(), '/([^/]*=.*)/part-'), CAST(struct(*) AS STRING) FROM files"
            .formatted(format.contains("header") ? "DISTINCT" : ""));
  }

  private <T> T choose(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
