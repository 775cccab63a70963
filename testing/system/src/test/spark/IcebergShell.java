import java.io.*;
import java.util.*;
import org.apache.spark.sql.SparkSession;

/**
 * The child process of SparkWarehouse; its argument is the directory or URL of the catalog "lake". For each
 * serialized statement on standard input it writes the rows as a list of strings, or an error message.
 */
public final class IcebergShell {
  public static void main(String[] arguments) throws Exception {
    ObjectOutputStream output = new ObjectOutputStream(System.out);
    output.flush();
    System.setOut(System.err);
    boolean isRest = arguments[0].startsWith("http:");
    SparkSession session =
        SparkSession.builder()
            .master("local[1]")
            .config("spark.ui.enabled", "false")
            .config("spark.driver.host", "127.0.0.1")
            .config("spark.sql.shuffle.partitions", "1")
            .config("spark.sql.session.timeZone", "UTC")
            .config("spark.sql.codegen.wholeStage", "false")
            .config("spark.sql.extensions", "org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions")
            .config("spark.sql.catalog.lake", "org.apache.iceberg.spark.SparkCatalog")
            .config("spark.sql.catalog.lake.type", isRest ? "rest" : "hadoop")
            .config("spark.sql.catalog.lake." + (isRest ? "uri" : "warehouse"), arguments[0])
            .config("spark.sql.catalog.lake.cache-enabled", "false")
            .config("spark.sql.defaultCatalog", "lake")
            // Arrow's allocator does not start on Java 25.
            .config("spark.sql.iceberg.vectorization.enabled", Runtime.version().feature() < 25)
            .getOrCreate();
    try (ObjectInputStream input = new ObjectInputStream(System.in)) {
      while (true) {
        output.writeObject(runStatement(session, (String) input.readObject()));
        output.flush();
      }
    } catch (EOFException e) {
      System.exit(0);
    }
  }

  private static Object runStatement(SparkSession session, String sql) {
    try {
      return session.sql(sql).collectAsList().stream().map(row -> row.mkString("|")).sorted().toList();
    } catch (Exception e) {
      return e.toString().lines().findFirst().orElseThrow();
    }
  }
}
