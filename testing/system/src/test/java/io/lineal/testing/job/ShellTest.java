package io.lineal.testing.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.testing.process.LinealCommand;
import io.lineal.testing.process.ProcessCluster;
import io.lineal.testing.process.SparkClients;
import io.lineal.testsupport.KnownIssue;
import io.lineal.testsupport.Slow;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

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
  @KnownIssue(
      category = KnownIssue.Category.WRONG_RESULT,
      trigger =
          "A table's columns change below a temporary view of [`lineal shell`](shell.md): their types, or their order or number if the view's query has `*` and either two columns of one name or a CSV input with a guessed header",
      effect =
          "The view follows the table, so its column list can name other columns. Spark keeps the view's columns and types, or fails")
  @ExpectedToFail(
      value = "The repeated definition can select only unique names",
      withExceptions = AssertionError.class)
  void viewKeepsColumnsOfOneName(@TempDir Path directory) {
    String script =
        """
        CREATE TABLE t AS SELECT 1 a, 2 b; CREATE TEMP VIEW v (p, q, r) AS SELECT *, a FROM t;
        ALTER TABLE t ALTER COLUMN b FIRST; TABLE v""";

    assertThat(runScript(directory, script).getCheckedOutput()).isEqualTo("p,q,r\n1,2,1\n");
  }

  @Test
  @KnownIssue.SameAs("viewKeepsColumnsOfOneName")
  @ExpectedToFail(
      value = "The repeated definition has no types",
      withExceptions = AssertionError.class)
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
