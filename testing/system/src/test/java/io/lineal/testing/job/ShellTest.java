package io.lineal.testing.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.testing.process.LinealCommand;
import io.lineal.testing.process.ProcessCluster;
import io.lineal.testing.process.SparkClients;
import io.lineal.testsupport.Slow;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Most assertions are in a Python program, because Java cannot create a pseudoterminal. */
@Slow
class ShellTest {
  @Test
  void runsScriptsAndAPrompt(@TempDir Path directory) {
    try (ProcessCluster cluster =
        new ProcessCluster(LinealCommand.DEFAULT, directory, "--workers=1", "--worker-cores=1")) {
      new SparkClients(cluster, directory)
          .runPython(
              LinealCommand.HOME.resolve("testing/system/src/test/resources/shell/test_shell.py"));
    }
  }

  @Test
  void viewKeepsColumnsOfOneName(@TempDir Path directory) {
    String script =
        """
        CREATE TABLE t AS SELECT 1 a, 2 b; CREATE TEMP VIEW v (p, q, r) AS SELECT *, a FROM t;
        ALTER TABLE t ALTER COLUMN b FIRST; TABLE v""";

    assertThat(runScript(directory, script).getCheckedOutput()).isEqualTo("p,q,r\n1,2,1\n");
  }

  @Test
  void viewRefusesATypeThatDoesNotWidenToItsOwn(@TempDir Path directory) {
    String script =
        """
        CREATE TABLE t AS SELECT 1 a; CREATE TEMP VIEW v AS SELECT a FROM t;
        CREATE OR REPLACE TABLE t AS SELECT 'x' a; TABLE v""";

    assertThat(runScript(directory, script).errorOutput()).contains("SQL_INVALID");
  }

  private static LinealCommand.Result runScript(Path directory, String script) {
    return LinealCommand.DEFAULT
        .startProgram(
            "sh",
            List.of(
                "-c",
                "printf %s \"$2\" | \"$0\" shell --format=csv --worker-cores=1 --warehouse=\"$1\"",
                LinealCommand.HOME.resolve("bin/lineal").toString(),
                directory.toString(),
                script))
        .waitForExit();
  }
}
