package io.lineal.testing.process;

import io.lineal.cli.launch.LocalCredentials;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Runs Spark's unmodified clients against a cluster. A program finds the server in {@code
 * SPARK_REMOTE}, and can run {@code $LINEAL cluster status --directory $CLUSTER_DIRECTORY}.
 */
public final class SparkClients {
  private final String python;
  private final LinealCommand command;

  public SparkClients(ProcessCluster cluster, Path clusterDirectory) {
    python = installPython();
    String token =
        Objects.requireNonNull(LocalCredentials.findCredentials(cluster.getUrl())).token();
    command =
        new LinealCommand(
            Map.of(
                "SPARK_REMOTE",
                cluster.getConnectUrl() + "/;token=" + token,
                "LINEAL",
                LinealCommand.HOME.resolve("bin/lineal").toString(),
                "CLUSTER_DIRECTORY",
                clusterDirectory.toString(),
                "PYTHONDONTWRITEBYTECODE",
                "1",
                "TZ",
                "UTC"));
  }

  /** Returns an interpreter that has PySpark. */
  public static String installPython() {
    return LinealCommand.DEFAULT
        .startProgram(LinealCommand.HOME.resolve("bin/tools").toString(), List.of("pyspark"))
        .waitForExit()
        .getCheckedOutput()
        .strip();
  }

  /** Returns the program's output, or throws if it fails. */
  public String runPython(Path program, String... arguments) {
    return runProgram(
        python, Stream.concat(Stream.of(program.toString()), Stream.of(arguments)).toList());
  }

  /** Runs a Java source file that has the JDBC driver from PySpark's package on its class path. */
  public String runJdbc(Path sourceFile) {
    Path jars =
        Path.of(python).resolve("../../lib/python3.12/site-packages/pyspark/jars").normalize();
    return runProgram(
        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
        List.of(
            "-Xmx512m",
            "-XX:TieredStopAtLevel=1",
            "-XX:+UseSerialGC",
            "--add-opens=java.base/java.nio=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "--add-opens=java.base/sun.util.calendar=ALL-UNNAMED",
            "-cp",
            jars + "/connect-repl/*:" + jars + "/*",
            sourceFile.toString()));
  }

  private String runProgram(String program, List<String> arguments) {
    return command.startProgram(program, arguments).waitForExit().getCheckedOutput();
  }
}
