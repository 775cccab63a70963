package io.lineal.testing.client;

import static io.lineal.testing.process.LinealCommand.HOME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.lineal.testing.process.LinealCommand;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(300)
class LauncherTest {
  private static final String LAUNCHER = HOME.resolve("bin/lineal").toString();

  @TempDir Path directory;

  @Test
  void startsWithoutHome() {
    List<String> arguments =
        List.of(
            "--unset=HOME",
            "--unset=XDG_CACHE_HOME",
            "JAVA_HOME=" + System.getProperty("java.home"),
            LAUNCHER,
            "--version");

    assertThat(
            LinealCommand.DEFAULT.startProgram("env", arguments).waitForExit().getCheckedOutput())
        .startsWith("Lineal");
  }

  @Test
  void startsWithJobControlInShellOptions() {
    LinealCommand.Result result =
        runInShell(Map.of(), "exec env SHELLOPTS=monitor \"$0\" --version");

    assertThat(result.getCheckedOutput()).startsWith("Lineal");
  }

  @Test
  void runsAJdkWhosePathContainsAnEqualsSign() throws IOException {
    Path javaHome =
        Files.createSymbolicLink(
            directory.resolve("label=linux"), Path.of(System.getProperty("java.home")));

    LinealCommand.Result result =
        runInShell(Map.of("JAVA_HOME", javaHome.toString()), "exec \"$0\" query 'SELECT 6 * 7'");

    assertThat(result.getCheckedOutput()).contains("42");
  }

  @Test
  void doesNotReportAnExhaustedHeapAsCancellation() throws IOException {
    Path script = Files.writeString(directory.resolve("large.sql"), " ".repeat(70 << 20));

    LinealCommand.Result result =
        runInShell(Map.of("LINEAL_JAVA_OPTIONS", "-Xmx64m"), "exec \"$0\" run " + script);

    assertThat(result.errorOutput()).contains("OutOfMemoryError");
    assertThat(result.exitCode()).isEqualTo(137);
  }

  @Test
  void firstProcessOfAContainerExitsWith137WhenItsHeapIsExhausted() throws IOException {
    String unshare = "exec unshare --map-root-user --pid --fork ";
    assumeTrue(runInShell(Map.of(), unshare + "true").exitCode() == 0, "No user namespaces");
    Path script = Files.writeString(directory.resolve("large.sql"), " ".repeat(70 << 20));

    LinealCommand.Result result =
        runInShell(Map.of("LINEAL_JAVA_OPTIONS", "-Xmx64m"), unshare + "\"$0\" run " + script);

    assertThat(result.errorOutput()).contains("OutOfMemoryError");
    assertThat(result.exitCode()).isEqualTo(137);
  }

  @ParameterizedTest
  @CsvSource({
    "--default-signal=INT, INT, 3",
    "--default-signal=INT, TERM, 3",
    "--ignore-signal=INT, TERM, 3",
    "--ignore-signal=INT, INT, 0",
    "--default-signal=INT, KILL, 137"
  })
  void signalWhileTheJvmStartsCancelsTheRun(
      String callerDisposition, String signalName, int expectedExitCode)
      throws InterruptedException {
    assertThat(signalStartingJvm(signalName, callerDisposition, LAUNCHER, "query", "SELECT 1"))
        .isEqualTo(expectedExitCode);
  }

  @Test
  void signalCancelsACommandThatFollowsItsConfiguration() throws InterruptedException {
    assertThat(signalStartingJvm("TERM", LAUNCHER, "--config", "/dev/null", "query", "SELECT 1"))
        .isEqualTo(3);
    assertThat(signalStartingJvm("TERM", LAUNCHER, "--config=/dev/null", "query", "SELECT 1"))
        .isEqualTo(3);
  }

  /** The signal arrives after the program has closed its output, and before it exits. */
  @ParameterizedTest
  @ValueSource(strings = {"INT", "TERM"})
  void signalWhileTheLauncherWaitsForAProgramCancelsTheRun(String signalName) throws IOException {
    Path bin = Files.createDirectories(directory.resolve("bin"));
    Files.writeString(directory.resolve("release"), "");
    Files.copy(Path.of(LAUNCHER), bin.resolve("lineal"));
    writeScript(bin.resolve("java"), "exit 0");
    writeScript(
        bin.resolve("tools"),
        "echo '%s/java'; exec >&-; sleep 0.5; kill -%s $PPID; sleep 0.5"
            .formatted(bin, signalName));

    LinealCommand.Result result =
        new LinealCommand(Map.of("LINEAL_AOT", "off"))
            .startProgram("env", List.of("--default-signal=INT", bin + "/lineal", "run", "a.sql"))
            .waitForExit();

    assertThat(result.exitCode()).as(result.errorOutput()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void signalEndsThePrintingOfRows(boolean resumesReading)
      throws IOException, InterruptedException {
    Process query =
        new ProcessBuilder(
                LAUNCHER,
                "query",
                "SELECT id FROM range(500000)",
                "--format=csv",
                "--worker-cores=1")
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    try (BufferedReader rows = query.inputReader(StandardCharsets.UTF_8)) {
      assertThat(rows.readLine()).isEqualTo("id");

      LinealCommand.sendSignal("TERM", List.of(query.pid()));

      // The command is blocked on its output, so this wait only lets it handle the signal.
      var _ = query.waitFor(Duration.ofSeconds(1));
      if (resumesReading) {
        assertThat(rows.lines().count()).isLessThan(500_000);
      }
      assertThat(query.waitFor()).isEqualTo(3);
    } finally {
      query.destroyForcibly();
    }
  }

  /** Returns the exit code of {@code env} with these arguments. */
  private int signalStartingJvm(String signalName, String... arguments)
      throws InterruptedException {
    Path pauseFile = directory.resolve("pause");
    LinealCommand.Execution run =
        new LinealCommand(
                Map.of(
                    "LINEAL_JAVA_OPTIONS",
                    "-XX:+PauseAtStartup -XX:PauseAtStartupFile=" + pauseFile))
            .startProgram("env", List.of(arguments));
    while (run.process().isAlive() && !Files.exists(pauseFile)) {
      Thread.sleep(20);
    }
    LinealCommand.sendSignal(signalName, List.of(run.process().pid()));
    var _ = pauseFile.toFile().delete();

    return run.waitForExit().exitCode();
  }

  /** The trap of a signal that is not blocked would end at the exec of the JVM. */
  @Test
  void signalsAreBlockedBeforeTheLauncherLooksForTheJvm() throws IOException {
    Path bin = Files.createDirectories(directory.resolve("bin"));
    Files.copy(Path.of(LAUNCHER), bin.resolve("lineal"));
    writeScript(bin.resolve("tools"), "grep SigBlk /proc/$PPID/status >&2; exit 1");

    LinealCommand.Result result =
        LinealCommand.DEFAULT.startProgram(bin + "/lineal", List.of("run", "a.sql")).waitForExit();

    assertThat(result.errorOutput()).containsPattern("SigBlk:\\s*\\p{XDigit}{12}4");
  }

  @Test
  void quitSignalDoesNotEndTheRun() throws InterruptedException {
    assertThat(signalStartingJvm("QUIT", LAUNCHER, "query", "SELECT 1")).isZero();
  }

  @Test
  void trainingOfTheStartUpCacheIgnoresTheConfiguration() throws IOException {
    LinealCommand.Result result = trainWithFakeJdk("echo \"config=$LINEAL_CONFIG.\"; exit 1");

    assertThat(result.errorOutput()).contains("config=.");
  }

  /** A JVM that cannot assemble its cache leaves an empty file, and exits with 0. */
  @Test
  void rejectsAnEmptyStartUpCache() throws IOException {
    LinealCommand.Result result =
        trainWithFakeJdk("for option; do [ -n \"${option##*.new}\" ] || : >\"${option#*=}\"; done");

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(directory.resolve("dist"))
        .isDirectoryContaining("glob:**.aot.new")
        .isDirectoryNotContaining("glob:**.aot");
  }

  @ParameterizedTest
  @CsvSource({
    "run local.sql --warehouse=tables, '', false",
    "query SELECT, '', false",
    "run local.sql --warehouse=s3://bucket, '', true",
    "run remote.sql, '', true",
    "--config lineal.conf run local.sql, '', true",
    "run local.sql, lineal.conf, true",
    "worker, '', true",
    "cluster start, '', true"
  })
  void compilesTheS3ClientEarlyOnlyIfTheCommandMayUseIt(
      String command, String configuration, boolean expectsPatterns) throws IOException {
    Files.writeString(directory.resolve("local.sql"), "SELECT * FROM parquet.`/data`");
    Files.writeString(directory.resolve("remote.sql"), "SELECT * FROM parquet.`s3a://bucket`");
    List<String> arguments =
        Stream.of(command.split(" "))
            .map(word -> word.endsWith(".sql") ? directory.resolve(word).toString() : word)
            .toList();

    String javaArguments =
        runWithFakeJdk("echo \"$@\"", configuration, "off", arguments).getCheckedOutput();

    assertThat(javaArguments).contains("io.lineal.cli.Main");
    assertThat(javaArguments.contains("CompileThresholdScaling")).isEqualTo(expectsPatterns);
  }

  @ParameterizedTest
  @CsvSource({"16, -XX:MaxRAMPercentage=70", "1024, -Xmx256m"})
  void jobInTheCommandsProcessStartsWithAHeapForItsCores(int coreCount, String heapOption)
      throws IOException {
    // The launcher does not know a container's limit.
    String memoryKibibytes =
        Files.readAllLines(Path.of("/proc/meminfo")).getFirst().split(" +", -1)[1];
    String options =
        "%s -XX:MaxRAM=%sk -XX:+PrintFlagsFinal".formatted(heapOption, memoryKibibytes);
    String flags =
        runInShell(
                Map.of("LINEAL_JAVA_OPTIONS", options),
                "exec \"$0\" run --worker-cores=%d --help 2>&1".formatted(coreCount))
            .getCheckedOutput();

    long expectedBytes = Math.min(coreCount * (512L << 20), parseFlag(flags, "MaxHeapSize"));
    assertThat(parseFlag(flags, "InitialHeapSize")).isGreaterThanOrEqualTo(expectedBytes);
    assertThat(parseFlag(flags, "MaxHeapFreeRatio")).isEqualTo(100);
  }

  private static long parseFlag(String flags, String name) {
    Matcher matcher = Pattern.compile(" " + name + " += (\\d+)").matcher(flags);
    assertThat(matcher.find()).as(name).isTrue();
    return Long.parseLong(matcher.group(1));
  }

  private LinealCommand.Result trainWithFakeJdk(String script) throws IOException {
    return runWithFakeJdk(script, "user", "on", List.of("--version"));
  }

  /** Runs {@code script} as the {@code java} command, because a real training takes a minute. */
  private LinealCommand.Result runWithFakeJdk(
      String script, String configuration, String aotMode, List<String> arguments)
      throws IOException {
    Path bin = Files.createDirectories(directory.resolve("bin"));
    Files.createDirectory(directory.resolve("dist"));
    Files.writeString(directory.resolve("release"), "JAVA_VERSION=\"25\"");
    for (String name : List.of("lineal", "tools")) {
      Files.copy(HOME.resolve("bin").resolve(name), bin.resolve(name));
    }
    for (String name : List.of("java", "javac")) {
      writeScript(bin.resolve(name), script);
    }
    Map<String, String> environment =
        Map.of(
            "JAVA_HOME",
            directory.toString(),
            "LINEAL_CONFIG",
            configuration,
            "LINEAL_AOT",
            aotMode);
    return new LinealCommand(environment)
        .startProgram(bin.resolve("lineal").toString(), arguments)
        .waitForExit();
  }

  private static void writeScript(Path file, String script) throws IOException {
    Files.writeString(file, "#!/bin/sh\n" + script);
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rwx------"));
  }

  @Test
  void deploymentExamplesUseTls() throws IOException {
    for (String name :
        List.of(
            "docs/reference/deployment.md", "deploy/kubernetes.yaml", "deploy/airflow_dag.py")) {
      String text = Files.readString(HOME.resolve(name));
      List<String> commands =
          List.of(text.split("(?m)^lineal |- coordinator$|- worker$|lineal run -", -1));

      assertThat(text).as(name).doesNotContain("http://");
      assertThat(commands.subList(1, commands.size()))
          .as(name)
          .isNotEmpty()
          .allMatch(command -> command.contains("--tls-key-store"));
    }
  }

  private static LinealCommand.Result runInShell(Map<String, String> environment, String command) {
    return new LinealCommand(environment)
        .startProgram("sh", List.of("-c", command, LAUNCHER))
        .waitForExit();
  }
}
