import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import org.apache.spark.sql.SparkSession;

/**
 * Runs each line of standard input on Spark with Iceberg, and prints its first row, or an empty line.
 * Arguments: WAREHOUSE_DIR CORE_COUNT.
 */
public class SparkIcebergPeer {
    public static void main(String[] args) throws Exception {
        try (SparkSession spark = SparkSession.builder()
                .master("local[" + args[1] + "]")
                .config("spark.ui.enabled", "false")
                .config("spark.driver.host", "127.0.0.1")
                .config("spark.sql.session.timeZone", "UTC")
                .config("spark.sql.extensions", "org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions")
                .config("spark.sql.catalog.lake", "org.apache.iceberg.spark.SparkCatalog")
                .config("spark.sql.catalog.lake.type", "hadoop")
                .config("spark.sql.catalog.lake.warehouse", args[0])
                .config("spark.sql.catalog.lake.cache-enabled", "false")
                .config("spark.sql.defaultCatalog", "lake")
                .getOrCreate()) {
            new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8))
                    .lines()
                    .forEach(sql -> System.out.println(spark.sql(sql).collectAsList().stream()
                            .findFirst()
                            .map(row -> row.mkString(" "))
                            .orElse("")));
        }
    }
}
