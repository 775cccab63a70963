package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.testing.tables.LinealWarehouse;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CacheTableTest {
  private static final String GATE =
      "SELECT 1 AS id, assert_true(min(revenue) >= 0, 'negative revenue') AS ok FROM staging";

  @TempDir private static Path directory;
  @AutoClose private static LinealWarehouse warehouse;

  @BeforeAll
  static void startEngine() throws IOException {
    warehouse = new LinealWarehouse(directory);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CACHE TABLE gate AS %s; INSERT OVERWRITE gold TABLE staging",
        "INSERT OVERWRITE gold TABLE staging; CACHE TABLE gate AS %s",
        "CREATE TEMP VIEW gate AS %s; CACHE TABLE gate; UNCACHE TABLE gate; INSERT OVERWRITE gold TABLE staging",
        "CACHE TABLE gate AS %s; INSERT OVERWRITE gold SELECT revenue FROM staging, gate",
        "CACHE LAZY TABLE gate AS %s; CREATE TEMP VIEW v AS SELECT revenue FROM staging, gate; INSERT OVERWRITE gold TABLE v"
      })
  void errorOfACachedRelationPreventsTheCommit(String script) {
    writeTables(-5);
    assertThatThrownBy(() -> warehouse.runJob(script.formatted(GATE)))
        .hasMessageContaining("negative revenue");
    assertThat(warehouse.readRows("TABLE gold")).containsExactly("1");

    writeTables(5);
    warehouse.runJob(script.formatted(GATE));
    assertThat(warehouse.readRows("TABLE gold")).containsExactly("5");
  }

  @Test
  void unreadLazyRelationIsNotEvaluated() {
    writeTables(-5);
    assertThat(
            warehouse.readRows(
                "CACHE LAZY TABLE gate AS "
                    + GATE
                    + "; CREATE TEMP VIEW v AS TABLE gate; TABLE gold"))
        .containsExactly("1");
  }

  @Test
  void errorAfterACommitKeepsThatCommit() {
    writeTables(-5);
    assertThatThrownBy(
            () ->
                warehouse.runJob(
                    "INSERT OVERWRITE gold TABLE staging; COMMIT; CACHE TABLE gate AS " + GATE))
        .hasMessageContaining("negative revenue");
    assertThat(warehouse.readRows("TABLE gold")).containsExactly("-5");
  }

  private static void writeTables(int revenue) {
    warehouse.runJob(
        "INSERT OVERWRITE gold SELECT 1 AS revenue; INSERT OVERWRITE staging SELECT %d AS revenue"
            .formatted(revenue));
  }
}
