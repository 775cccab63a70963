package io.lineal.testing.process;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Starts a program of {@code testing/system/src/test/spark} with Spark on its class path. */
public final class SparkLauncher {
  private static final Path HOME = Path.of(System.getProperty("lineal.home"));

  private SparkLauncher() {}

  /** Installs a distribution if needed, and returns the directory of its jars. */
  public static String installJars(String... installerArguments) throws IOException {
    ProcessBuilder installer = new ProcessBuilder(HOME.resolve("bin/spark-jars").toString());
    installer.command().addAll(List.of(installerArguments));
    String directory = installer.redirectError(Redirect.INHERIT).start().inputReader().readLine();
    if (directory == null) {
      throw new IOException("bin/spark-jars could not install Spark");
    }
    return directory;
  }

  public static Process startProgram(
      Path directory,
      String jarDirectory,
      List<String> jvmOptions,
      String sourceFile,
      String... arguments)
      throws IOException {
    List<String> options = new ArrayList<>(jvmOptions);
    options.addAll(
        List.of("--enable-native-access=ALL-UNNAMED", "--sun-misc-unsafe-memory-access=allow"));
    return startProgram(
        Path.of(System.getProperty("java.home")),
        directory,
        jarDirectory,
        options,
        sourceFile,
        arguments);
  }

  public static Process startProgram(
      Path javaHome,
      Path directory,
      String jarDirectory,
      List<String> jvmOptions,
      String sourceFile,
      String... arguments)
      throws IOException {
    Path sources = HOME.resolve("testing/system/src/test/spark");
    List<String> command =
        new ArrayList<>(
            List.of(
                javaHome.resolve("bin/java").toString(),
                "-Xmx2g",
                "--add-opens=java.base/java.lang.invoke=ALL-UNNAMED",
                "--add-opens=java.base/java.nio=ALL-UNNAMED",
                "--add-opens=java.base/sun.nio.ch=ALL-UNNAMED",
                "--add-opens=java.base/sun.util.calendar=ALL-UNNAMED",
                "-Djava.io.tmpdir=" + directory,
                "-Dlog4j2.configurationFile=" + sources.resolve("log4j2.properties")));
    command.addAll(jvmOptions);
    command.addAll(List.of("-cp", jarDirectory + "/*", sources.resolve(sourceFile).toString()));
    command.addAll(List.of(arguments));
    ProcessBuilder builder =
        new ProcessBuilder(command).directory(directory.toFile()).redirectError(Redirect.INHERIT);
    builder.environment().put("SPARK_LOCAL_IP", "127.0.0.1");
    builder.environment().put("SPARK_LOCAL_HOSTNAME", "127.0.0.1");
    return builder.start();
  }
}
