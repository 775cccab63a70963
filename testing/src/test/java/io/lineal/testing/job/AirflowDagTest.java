package io.lineal.testing.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.testing.process.LinealCommand;
import io.lineal.testing.tables.LinealWarehouse;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the task of deploy/airflow_dag.py as standalone jobs on local files. */
class AirflowDagTest {
  private static final Path HOME = LinealCommand.HOME.toAbsolutePath();
  private static final String SUM_QUERY = "SELECT sum(revenue) FROM attributed_clicks";

  @TempDir Path directory;

  @Test
  void retryAndClearedTaskReadTheCurrentInput() throws Exception {
    writeTable(
        "clicks",
        "click_id,visitor_id,campaign_id,channel,country,landing_url,cost_micros,click_ts,is_valid",
        "1,1,1,search,DE,/shoes,10,2027-01-07 01:00:00,true");
    writeTable("hot_visitors", "visitor_id", "2");
    writeTable("salts", "salt", "0");
    try (LinealWarehouse warehouse = new LinealWarehouse(directory)) {
      String script = renderTask(warehouse.getUri());

      writeOrders(Long.MAX_VALUE, 1);
      assertThat(runScript(script).errorOutput()).contains("ARITHMETIC_OVERFLOW");

      writeOrders(20, 1);
      runScript(script).getCheckedOutput();
      assertThat(warehouse.readRows(SUM_QUERY)).containsExactly("21");

      writeOrders(20, 1, 300);
      runScript(script).getCheckedOutput();
      assertThat(warehouse.readRows(SUM_QUERY)).containsExactly("321");
    }
  }

  private String renderTask(String warehouseUri) throws Exception {
    String renderer = Path.of(getClass().getResource("/render_airflow_task.py").toURI()).toString();
    String python = runProgram(HOME.resolve("bin/tools").toString(), "python").strip();
    String script =
        runProgram(python, renderer, HOME.resolve("deploy/airflow_dag.py").toString())
            .replace("/opt/lineal", "'" + HOME + "'")
            .replace("lineal run", "'" + HOME.resolve("bin/lineal") + "' run")
            .replace(
                "--coordinator https://lineal:7400 --tls-key-store /etc/lineal/client.p12",
                "--warehouse '" + warehouseUri + "'")
            .replace("s3://example-bucket", "'" + directory + "'");
    // The script must not run with an address that this test does not own.
    assertThat(script).doesNotContain("--coordinator", "s3://", "http");
    return script;
  }

  private static String runProgram(String program, String... arguments) {
    return LinealCommand.DEFAULT
        .startProgram(program, List.of(arguments))
        .waitForExit()
        .getCheckedOutput();
  }

  private static LinealCommand.Result runScript(String script) {
    return LinealCommand.DEFAULT.startProgram("bash", List.of("-c", script)).waitForExit();
  }

  private void writeOrders(long... revenues) throws IOException {
    String[] lines = new String[revenues.length + 1];
    lines[0] = "order_id,visitor_id,order_ts,revenue,status";
    for (int i = 0; i < revenues.length; i++) {
      lines[i + 1] = "%d,1,2027-01-07 02:00:00,%d,completed".formatted(i, revenues[i]);
    }
    writeTable("orders", lines);
  }

  private void writeTable(String name, String... lines) throws IOException {
    Path tableDirectory = Files.createDirectories(directory.resolve("logs/2027-01-07/" + name));
    Files.write(tableDirectory.resolve("part.csv"), List.of(lines));
  }
}
