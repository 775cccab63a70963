package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.lineal.core.plan.Settings;
import io.lineal.table.planning.WarehouseCatalog;
import io.lineal.testing.tables.LinealWarehouse;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Allocated bytes measure the planning work, because time depends on the machine's load. */
class LongScriptTest {
  @TempDir Path directory;

  @Test
  void plansAChainOfUpdates() throws IOException {
    String script =
        IntStream.range(0, 50)
            .mapToObj("UPDATE t SET v = v + 1 WHERE id = %d;"::formatted)
            .collect(Collectors.joining());

    assertThat(measureAllocatedMebibytes(script)).isLessThan(8000);
  }

  @Test
  void plansAChainOfViews() throws IOException {
    String views =
        IntStream.range(0, 1000)
            .mapToObj(index -> "CREATE TEMP VIEW v%d AS TABLE v%d;".formatted(index + 1, index))
            .collect(Collectors.joining());

    assertThat(measureAllocatedMebibytes("CREATE TEMP VIEW v0 AS TABLE t;" + views + "TABLE v1000"))
        .isLessThan(100);
  }

  @Test
  void plansAChainOfHashedStars() throws IOException {
    String view =
        "CREATE TEMP VIEW v%d AS SELECT md5(concat_ws('|', s.*)) b, md5(concat_ws(',', s.*)) a FROM (SELECT struct(*) s FROM v%d);";
    String views =
        IntStream.range(0, 24)
            .mapToObj(index -> view.formatted(index + 1, index))
            .collect(Collectors.joining());

    assertThat(measureAllocatedMebibytes("CREATE TEMP VIEW v0 AS TABLE t;" + views + "TABLE v24"))
        .isLessThan(500);
  }

  @Test
  void appendsDoNotCountTowardTheNestingLimit() throws IOException {
    String script =
        IntStream.range(0, 410)
            .mapToObj("INSERT INTO t SELECT %d id;"::formatted)
            .collect(Collectors.joining());

    try (LinealWarehouse warehouse = new LinealWarehouse(directory)) {
      warehouse.runJob(script);

      assertThat(warehouse.readRows("SELECT count(DISTINCT id) FROM t")).containsExactly("410");
    }
  }

  private long measureAllocatedMebibytes(String script) throws IOException {
    try (LinealWarehouse warehouse = new LinealWarehouse(directory)) {
      warehouse.runJob("CREATE TABLE t AS SELECT id, 0 v FROM range(100)");
      var catalog =
          new WarehouseCatalog(PlanRunner.STORE, Map.of(), warehouse.getUri(), Settings.DEFAULT);
      ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
      long startBytes = threads.getCurrentThreadAllocatedBytes();
      assertThat(PlanRunner.planQuery(script, catalog, Map.of()).stages()).isNotEmpty();
      return (threads.getCurrentThreadAllocatedBytes() - startBytes) >> 20;
    }
  }
}
