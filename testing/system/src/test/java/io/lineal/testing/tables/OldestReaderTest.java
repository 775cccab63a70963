package io.lineal.testing.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.lineal.testing.process.SparkLauncher;
import io.lineal.testsupport.Slow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Spark 3.5 with Iceberg 1.10 reads the default output with its vectorized reader. */
@Slow
class OldestReaderTest {
  private static final Path JAVA_HOME =
      Path.of(System.getenv().getOrDefault("JAVA17_HOME", "/usr/lib/jvm/java-17-openjdk-amd64"));

  /** One expression of each primitive type, of a BIGINT. */
  private static final List<String> VALUES =
      List.of(
          "# % 2 = 0",
          "int(#)",
          "# * 100000",
          "float(#)",
          "double(#)",
          "CAST(# AS DECIMAL(9, 2))",
          "CAST(-# AS DECIMAL(18, 2))",
          "CAST(-# AS DECIMAL(30, 2))",
          "date_add(DATE '1960-01-01', int(#))",
          "timestamp_seconds(#)",
          "CAST(timestamp_seconds(#) AS TIMESTAMP_NTZ)",
          "md5(string(#))",
          "unhex(md5(string(#)))");

  /** These give plain pages, a dictionary, a dictionary that is abandoned, and only NULLs. */
  private static final List<String> DISTRIBUTIONS =
      List.of(
          "id",
          "nullif(id % 7, 3)",
          "if(id < 40000, nullif(id % 7, 3), id)",
          "if(id < 40000, NULL, id)",
          "bigint(NULL)");

  @TempDir static Path directory;
  @AutoClose private static LinealWarehouse lineal;
  @AutoClose private static SparkWarehouse spark;

  @BeforeAll
  static void startEngines() throws IOException {
    assumeTrue(Files.isDirectory(JAVA_HOME), "Spark 3.5 needs JAVA17_HOME");
    lineal = new LinealWarehouse(directory);
    spark =
        new SparkWarehouse(
            SparkLauncher.startProgram(
                JAVA_HOME,
                directory,
                SparkLauncher.installJars("oldest"),
                List.of(
                    "-XX:+UseSerialGC",
                    "-XX:TieredStopAtLevel=1",
                    "-XX:ReservedCodeCacheSize=256m",
                    "-Duser.timezone=UTC"),
                "IcebergShell.java",
                lineal.getUri()));
  }

  @Test
  void readsEveryTypeWithEveryEncoding() {
    for (int i = 0; i < DISTRIBUTIONS.size(); i++) {
      compareRows("db.encoding" + i, "zstd", DISTRIBUTIONS.get(i), VALUES);
      compareRows(
          "db.nested" + i,
          "zstd",
          DISTRIBUTIONS.get(i),
          List.of("array(#, 1)", "named_struct('a', md5(string(#)))"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"snappy", "gzip", "lz4", "uncompressed"})
  void readsEveryCodec(String codec) {
    compareRows("db." + codec, codec, DISTRIBUTIONS.get(2), VALUES);
  }

  @Test
  void readsRequiredColumns() {
    lineal.runJob(
        "CREATE TABLE db.required (id BIGINT NOT NULL, s STRING NOT NULL); INSERT INTO db.required SELECT id, string(id % 3) FROM range(1000)");
    assertThat(spark.readRows("SELECT sum(id), max(s) FROM db.required"))
        .isEqualTo(List.of("499500|2"));
  }

  /** This also shows that the other tests use the vectorized reader. */
  @Test
  void refusesTheOptionalDeltaEncodings() {
    lineal.runJob(
        "CREATE TABLE db.delta TBLPROPERTIES ('lineal.parquet.delta-encodings' = true) AS SELECT md5(string(id)) s FROM range(1000)");
    assertThat(spark.runStatement("SELECT max(s) FROM db.delta").error())
        .contains("DELTA_LENGTH_BYTE_ARRAY");
  }

  private static void compareRows(
      String table, String codec, String distribution, List<String> values) {
    String columns =
        IntStream.range(0, values.size())
            .mapToObj(i -> values.get(i).replace("#", distribution) + " AS c" + i)
            .collect(Collectors.joining(", "));
    lineal.runJob(
        "CREATE TABLE %s TBLPROPERTIES ('write.parquet.compression-codec' = '%s') AS SELECT id, %s FROM range(80000) ORDER BY id"
            .formatted(table, codec, columns));
    for (int i = 0; i < values.size(); i++) {
      String query = "SELECT sum(hash(id, c%d)) FROM %s".formatted(i, table);
      assertThat(spark.readRows(query))
          .as("%s of %s", values.get(i), distribution)
          .isEqualTo(lineal.readRows(query));
    }
  }
}
