package io.lineal.testing.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.storage.Store;
import io.lineal.storage.Stores;
import io.lineal.storage.Uris;
import io.lineal.testing.process.LinealCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Writes and maintains a partitioned table through the command line. */
class TableWriteTest {
  private static final LinealCommand LINEAL = LinealCommand.DEFAULT;

  @TempDir Path directory;

  @Test
  void overwritesPartitionsThenExpiresAndVerifies() throws IOException {
    Path script =
        Files.writeString(
            directory.resolve("job.sql"),
            """
        CREATE TABLE t PARTITIONED BY (day) AS SELECT id, date_add(DATE '2027-01-01', CAST(id AS INT)) AS day FROM range(4);
        COMMIT;
        INSERT OVERWRITE t PARTITION (day = '2027-01-02') SELECT id FROM range(3) WHERE id < 0;
        INSERT OVERWRITE t PARTITION (day = '2027-01-03') SELECT 20;
        SET spark.sql.sources.partitionOverwriteMode = dynamic;
        INSERT OVERWRITE t PARTITION (day) SELECT 30, DATE '2027-01-04';
        CREATE TABLE copy AS SELECT * FROM t""");
    runCommand("run", script.toString()).getCheckedOutput();

    assertThat(runCommand("table", "history", "t").getCheckedOutput())
        .containsSubsequence("append", "overwrite", "yes");
    assertThat(runCommand("table", "expire", "t", "--older-than=0").getCheckedOutput())
        .startsWith("Expired 1 snapshots");
    for (String table : List.of("t", "copy")) {
      assertThat(
              runCommand("query", "SELECT * FROM " + table + " ORDER BY id", "--format=csv")
                  .getCheckedOutput())
          .isEqualTo("id,day\n0,2027-01-01\n20,2027-01-03\n30,2027-01-04\n");
    }
    assertThat(runCommand("verify", "t").getCheckedOutput())
        .contains("3 rows in 3 files")
        .endsWith("Verified.\n");

    Store.ObjectInfo file =
        Stores.create().listObjects(Uris.convertToUri(directory.resolve("t/data"))).getFirst();
    Files.write(Uris.convertToPath(file.uri()), new byte[(int) file.size()]);
    LinealCommand.Result result = runCommand("verify", "t");
    assertThat(result.output()).contains(file.uri(), "CRC32C");
    assertThat(result.exitCode()).isEqualTo(1);
  }

  private LinealCommand.Result runCommand(String... arguments) {
    return LINEAL.runCommand(
        Stream.concat(Arrays.stream(arguments), Stream.of("--warehouse=" + directory)).toList());
  }
}
