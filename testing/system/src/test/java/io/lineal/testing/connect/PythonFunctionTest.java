package io.lineal.testing.connect;

import io.lineal.testing.process.LinealCommand;
import io.lineal.testing.process.ProcessCluster;
import io.lineal.testing.process.SparkClients;
import io.lineal.testsupport.Slow;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The program {@code resources/connect/test_python.py} has the assertions. */
@Slow
class PythonFunctionTest {
  @TempDir Path directory;

  @Test
  void hasTheResultsOfSparkAndCallsOncePerRow() {
    runProgram(
        SparkClients.installPython(),
        List.of("--workers=1", "--worker-cores=2"),
        "ResultTest",
        "EvaluationTest");
  }

  @Test
  void isolatesProcesses() {
    runProgram(
        SparkClients.installPython(), List.of("--workers=1", "--worker-cores=1"), "ProcessTest");
  }

  @Test
  void namesAMissingInterpreter() {
    runProgram(
        "/missing/python", List.of("--workers=1", "--worker-cores=1"), "MissingInterpreterTest");
  }

  @Test
  void keepsRandomResultsConsistentThroughKills() {
    runProgram(
        SparkClients.installPython(),
        List.of("--coordinators=2", "--workers=2", "--worker-cores=1"),
        "FaultTest");
  }

  private void runProgram(String interpreter, List<String> clusterOptions, String... testClasses) {
    LinealCommand command =
        new LinealCommand(
            Map.of(
                "PYSPARK_PYTHON", interpreter,
                "TZ", "UTC",
                "LINEAL_PYTHON_MEMORY", "600m",
                "AWS_SECRET_ACCESS_KEY", "unused"));
    String[] options =
        Stream.concat(
                clusterOptions.stream(), Stream.of("--worker-memory=512m", "--restart-delay=100ms"))
            .toArray(String[]::new);
    try (ProcessCluster cluster = new ProcessCluster(command, directory, options)) {
      new SparkClients(cluster, directory)
          .runPython(
              LinealCommand.HOME.resolve(
                  "testing/system/src/test/resources/connect/test_python.py"),
              testClasses);
    }
  }
}
