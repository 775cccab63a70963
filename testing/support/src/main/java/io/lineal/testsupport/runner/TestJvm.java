package io.lineal.testsupport.runner;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@link TestJvmMain} in a child process, in a module's directory and with its class path.
 *
 * @param timeout the time without an output line after which the JVM counts as hung
 */
record TestJvm(Path projectDirectory, Map<String, String> systemProperties, Duration timeout) {
  static final int HEAP_GIB = 3;

  /** {@code failure} is null if the JVM exited with code 0. */
  record Result(List<String> outputLines, Path logFile, @Nullable String failure) {}

  Result discoverMethods(TestModule module) throws IOException, InterruptedException {
    return runMain(module, "discovery", "discover", module.getTestClassDirectory(), List.of());
  }

  Result executeShard(Shard shard) throws IOException, InterruptedException {
    Path uniqueIdFile =
        Files.createTempFile(shard.module().getLogDirectory(), shard.name(), ".ids");
    try (TemporaryDirectory directory = TemporaryDirectory.createDirectory()) {
      Files.write(uniqueIdFile, shard.methods().stream().map(TestMethod::uniqueId).toList());
      // Process tests use the disk, and share the default directory with their child processes.
      List<String> options =
          shard.hasProcessTests() ? List.of() : List.of("-Djava.io.tmpdir=" + directory.path());
      return runMain(shard.module(), shard.name(), "execute", uniqueIdFile, options);
    } finally {
      Files.delete(uniqueIdFile);
    }
  }

  private Result runMain(
      TestModule module, String logName, String action, Path input, List<String> javaOptions)
      throws IOException, InterruptedException {
    Path logDirectory = Files.createDirectories(module.getLogDirectory());
    Path logFile = logDirectory.resolve(logName + ".log");
    Path outputFile = Files.createTempFile(logDirectory, logName, ".tmp");
    List<String> command = createJavaCommand(module, javaOptions);
    command.addAll(
        List.of(TestJvmMain.class.getName(), action, input.toString(), outputFile.toString()));
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(module.directory().toFile())
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile());
    builder.environment().putAll(Map.of("AWS_EC2_METADATA_DISABLED", "true", "LC_ALL", "C.UTF-8"));
    String failure = awaitExit(builder.start(), outputFile);
    String output = Files.readString(outputFile);
    Files.move(outputFile, logDirectory.resolve(logName + ".out"), StandardCopyOption.ATOMIC_MOVE);
    // A crash can leave an incomplete last line.
    return new Result(
        output.substring(0, output.lastIndexOf('\n') + 1).lines().toList(), logFile, failure);
  }

  private List<String> createJavaCommand(TestModule module, List<String> javaOptions)
      throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                // A signal to the process group of one test must not reach the others.
                "setsid",
                "--wait",
                System.getProperty("java.home") + "/bin/java",
                "-ea",
                "-Xmx" + HEAP_GIB + "g",
                "-Xss8m",
                "-XX:+UseParallelGC",
                "-XX:ParallelGCThreads=2",
                // A JVM has one core's share of the machine, whatever the number that it sees.
                "-XX:CICompilerCount=2",
                // bin/lineal has these three too, and explains them.
                "-XX:FreqInlineSize=100",
                "-XX:InlineSmallCode=500",
                "-XX:-DontCompileHugeMethods",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "--add-opens=java.base/java.nio=ALL-UNNAMED",
                "-Dlineal.home=" + projectDirectory,
                "-cp",
                module.readClassPath()));
    command.addAll(javaOptions);
    systemProperties.forEach((name, value) -> command.add("-D" + name + "=" + value));
    return command;
  }

  /** Returns the description of an abnormal end, or null. */
  private @Nullable String awaitExit(Process process, Path outputFile)
      throws IOException, InterruptedException {
    while (!process.waitFor(1, TimeUnit.SECONDS)) {
      if (Files.getLastModifiedTime(outputFile).toInstant().plus(timeout).isBefore(Instant.now())) {
        dumpThreads(process);
        process.descendants().forEach(ProcessHandle::destroyForcibly);
        process.destroyForcibly().waitFor();
        return "The JVM was killed after %d s without progress".formatted(timeout.toSeconds());
      }
    }
    return process.exitValue() == 0 ? null : "The JVM exited with code " + process.exitValue();
  }

  /** On SIGQUIT a JVM prints the stacks of its threads to its log. */
  private static void dumpThreads(Process process) throws IOException, InterruptedException {
    new ProcessBuilder("bash", "-c", "kill -QUIT " + process.pid()).start().waitFor();
    Thread.sleep(Duration.ofSeconds(2));
  }
}
