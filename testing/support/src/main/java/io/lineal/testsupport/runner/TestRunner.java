package io.lineal.testsupport.runner;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Discovers, selects and runs the tests of compiled modules. {@code bin/test} has the usage. */
@Command(name = "bin/test")
public final class TestRunner implements Callable<Integer> {
  @Option(names = "--project-directory")
  Path projectDirectory = Path.of("").toAbsolutePath();

  @Option(names = "--modules", split = ",", required = true)
  List<String> moduleNames = new ArrayList<>();

  @Option(names = "--fast")
  boolean omitsSlowTests;

  @Option(names = "--record")
  boolean recordsDurations;

  @Option(names = "--cores")
  int coreLimit = Runtime.getRuntime().availableProcessors();

  @Option(names = "--memory")
  long memoryLimitGib =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 30;

  @Option(names = "--timeout")
  int timeoutSeconds = 1200;

  @Option(names = "-D", mapFallbackValue = "true")
  Map<String, String> systemProperties = new LinkedHashMap<>();

  @Parameters List<String> selectors = new ArrayList<>();

  private final PrintWriter output;

  private TestRunner(PrintWriter output) {
    this.output = output;
  }

  public static void main(String[] arguments) {
    // The test JVMs have their own sessions, so the terminal's SIGINT does not reach them.
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () ->
                    ProcessHandle.current().descendants().forEach(ProcessHandle::destroyForcibly)));
    System.exit(runCommand(new PrintWriter(System.out, true, StandardCharsets.UTF_8), arguments));
  }

  /** Returns the exit code, which is 0 only if every selected test passed or was skipped. */
  public static int runCommand(PrintWriter output, String... arguments) {
    return new CommandLine(new TestRunner(output))
        .setErr(output)
        .setExecutionExceptionHandler(
            (e, _, _) -> {
              output.println("bin/test: " + e);
              return 2;
            })
        .execute(arguments);
  }

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    Path durationFile = projectDirectory.resolve("testing/support/durations.txt");
    TestDurations durations = TestDurations.readFile(durationFile);
    TestJvm jvm =
        new TestJvm(projectDirectory, systemProperties, Duration.ofSeconds(timeoutSeconds));
    Map<TestModule, List<TestMethod>> methodsByModule = discoverModules(jvm);
    methodsByModule.replaceAll(
        (_, methods) -> methods.stream().filter(method -> isSelected(method, durations)).toList());
    List<TestMethod> methods = methodsByModule.values().stream().flatMap(List::stream).toList();
    checkSelection(methods);

    TestReport report = new TestReport(output, methods);
    runShards(ShardPlanner.planShards(methodsByModule, durations, coreLimit), jvm, report);
    if (recordsDurations) {
      TestDurations.writeFile(durationFile, report.getMillisByMethod());
    }
    return report.finishRun() ? 0 : 1;
  }

  private Map<TestModule, List<TestMethod>> discoverModules(TestJvm jvm)
      throws InterruptedException, ExecutionException {
    Map<TestModule, Future<List<TestMethod>>> discoveries = new LinkedHashMap<>();
    try (ExecutorService executor = Executors.newFixedThreadPool(coreLimit)) {
      for (String moduleName : moduleNames) {
        TestModule module = new TestModule(projectDirectory.resolve(moduleName));
        discoveries.put(module, executor.submit(() -> discoverMethods(jvm, module)));
      }
    }
    Map<TestModule, List<TestMethod>> methodsByModule = new LinkedHashMap<>();
    for (var discovery : discoveries.entrySet()) {
      methodsByModule.put(discovery.getKey(), discovery.getValue().get());
    }
    return methodsByModule;
  }

  private static List<TestMethod> discoverMethods(TestJvm jvm, TestModule module)
      throws IOException, InterruptedException {
    TestJvm.Result result = jvm.discoverMethods(module);
    if (result.failure() != null) {
      throw new IllegalStateException(
          "Test discovery failed in module %s. %s:%n%s"
              .formatted(module.getName(), result.failure(), Files.readString(result.logFile())));
    }
    List<TestMethod> methods = result.outputLines().stream().map(TestMethod::parseLine).toList();
    for (String className : module.listTestClassNames()) {
      if (methods.stream()
          .noneMatch(method -> (method.className() + "$").startsWith(className + "$"))) {
        throw new IllegalStateException("JUnit finds no test in class " + className);
      }
    }
    return methods;
  }

  private boolean isSelected(TestMethod method, TestDurations durations) {
    return !(omitsSlowTests && durations.isSlow(method))
        && (selectors.isEmpty() || selectors.stream().anyMatch(method::matchesSelector));
  }

  private void checkSelection(List<TestMethod> methods) {
    for (String selector : selectors.isEmpty() ? List.of("*") : selectors) {
      if (methods.stream().noneMatch(method -> method.matchesSelector(selector))) {
        throw new IllegalArgumentException(
            "No %s of the modules %s matches '%s'"
                .formatted(omitsSlowTests ? "fast test" : "test", moduleNames, selector));
      }
    }
  }

  private void runShards(List<Shard> shards, TestJvm jvm, TestReport report)
      throws InterruptedException {
    ShardQueue queue = new ShardQueue(shards, coreLimit, memoryLimitGib);
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      if (shards.stream().anyMatch(Shard::hasProcessTests)) {
        executor.execute(() -> buildLauncher(queue, report));
      }
      for (Shard next = queue.takeShard(); next != null; next = queue.takeShard()) {
        Shard shard = next;
        executor.execute(() -> runShard(shard, jvm, queue, report));
      }
    }
  }

  private static void runShard(Shard shard, TestJvm jvm, ShardQueue queue, TestReport report) {
    try {
      report.addResult(shard, jvm.executeShard(shard));
    } catch (IOException | InterruptedException | RuntimeException e) {
      report.addFailure(shard.name(), e.toString());
    } finally {
      queue.releaseShard(shard);
    }
  }

  /** The first call of bin/lineal creates its start-up cache, while the in-process tests run. */
  private void buildLauncher(ShardQueue queue, TestReport report) {
    try {
      String launcher = projectDirectory.resolve("bin/lineal").toString();
      // Linux divides the processors among sessions, and each test JVM has its own.
      int exitCode =
          new ProcessBuilder("setsid", "--wait", launcher, "--version")
              .inheritIO()
              .start()
              .waitFor();
      if (exitCode != 0) {
        report.addFailure("bin/lineal --version", "Exit code " + exitCode);
      }
    } catch (IOException | InterruptedException e) {
      report.addFailure("bin/lineal --version", e.toString());
    } finally {
      queue.allowProcessTests();
    }
  }
}
