package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.testing.tables.LinealWarehouse;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InputFileNameTest {
  private static LinealWarehouse warehouse;

  @BeforeAll
  static void createTables(@TempDir Path directory) throws IOException {
    warehouse = new LinealWarehouse(directory);
    Path logs = Files.createDirectories(directory.resolve("warehouse/logs"));
    Files.writeString(logs.resolve("a b%+.csv"), "id\n1\n2\n");
    Files.writeString(logs.resolve("c.csv"), "id\n3\n");
    warehouse.runJob("CREATE TABLE t PARTITIONED BY (k) AS SELECT id, id % 2 k FROM range(5)");
  }

  @AfterAll
  static void closeWarehouse() throws IOException {
    warehouse.close();
  }

  @Test
  void plainFileHasItsQuotedUri() {
    String directoryUri = warehouse.getUri() + "/logs/";
    assertThat(warehouse.readRows("SELECT input_file_name(), count(id) FROM logs GROUP BY 1"))
        .containsExactly(directoryUri + "a%20b%25+.csv|2", directoryUri + "c.csv|1");
    assertThat(warehouse.readRows("SELECT * FROM logs l WHERE INPUT_FILE_NAME() LIKE '%/c.csv'"))
        .containsExactly("3");
    assertThat(
            warehouse.readRows(
                "SELECT l.* FROM logs l WHERE id = 1 OR input_file_name() = '%sc.csv'"
                    .formatted(directoryUri)))
        .containsExactly("1", "3");
  }

  @Test
  void icebergFileHasItsPathInTheManifest() {
    assertThat(
            warehouse.readRows(
                """
                SELECT f.partition.k, sum(id) FROM t.files f
                JOIN (SELECT id, input_file_name() AS name FROM t WHERE id > 0) ON name = file_path
                GROUP BY 1"""))
        .containsExactly("0|6", "1|4");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"t JOIN logs USING (id)", "(SELECT k FROM t GROUP BY k)", "range(3)", "t.files"})
  void rowWithoutOneFileIsRefused(String from) {
    assertThatThrownBy(() -> warehouse.runJob("SELECT input_file_name() FROM " + from))
        .hasMessageContaining("whose FROM clause is one uncached table");
  }
}
