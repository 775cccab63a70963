package io.lineal.testing.job;

import io.lineal.testing.process.LinealCommand;
import io.lineal.testing.process.ProcessCluster;
import io.lineal.testing.process.SparkClients;
import io.lineal.testsupport.Slow;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The assertions are in a Python program, because Java cannot create a pseudoterminal. */
@Slow
class ShellTest {
  @Test
  void runsScriptsAndAPrompt(@TempDir Path directory) {
    try (ProcessCluster cluster =
        new ProcessCluster(LinealCommand.DEFAULT, directory, "--workers=1", "--worker-cores=1")) {
      new SparkClients(cluster, directory)
          .runPython(LinealCommand.HOME.resolve("testing/src/test/resources/shell/test_shell.py"));
    }
  }
}
