package io.lineal.testsupport.runner;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Prints progress and failures, and fails each selected method that has no result. Thread-safe. */
final class TestReport {
  private static final int SLOWEST_CLASS_COUNT = 10;
  private static final int MAX_DETAIL_LINE_COUNT = 40;
  private static final int MAX_DETAIL_LINE_LENGTH = 1000;
  private static final Pattern FRAMEWORK_FRAME =
      Pattern.compile("\\s+at (org\\.junit|java\\.base/|io\\.lineal\\.testsupport).*");

  private final PrintWriter output;
  private final List<TestMethod> selectedMethods;
  private final long startNanos = System.nanoTime();
  private final Map<TestMethod, Long> millisByMethod = new HashMap<>();
  private final List<String> failedNames = new ArrayList<>();
  private int passedCount;
  private int skippedCount;

  TestReport(PrintWriter output, List<TestMethod> selectedMethods) {
    this.output = output;
    this.selectedMethods = selectedMethods;
  }

  synchronized void addResult(Shard shard, TestJvm.Result result) {
    List<TestEvent> events = result.outputLines().stream().map(TestEvent::parseLine).toList();
    String logLine = "Log: " + result.logFile() + "\n";
    for (TestEvent event : events) {
      switch (event.kind()) {
        case PASSED -> passedCount++;
        case SKIPPED -> skippedCount++;
        case FAILED -> addFailure(event.name(), logLine + event.detail());
        case STARTED, CONTAINER_FINISHED -> {}
      }
    }
    String exitCause = Objects.requireNonNullElse(result.failure(), "The JVM exited with code 0");
    boolean isComplete = true;
    for (TestMethod method : shard.methods()) {
      Optional<TestEvent> end =
          events.stream().filter(event -> event.isResultOf(method)).findFirst();
      millisByMethod.put(method, end.map(TestEvent::elapsedMillis).orElse(0L));
      if (end.isEmpty()) {
        isComplete = false;
        boolean hasStarted =
            events.stream().anyMatch(event -> event.uniqueId().equals(method.uniqueId()));
        addFailure(
            method.getShortName(),
            logLine + exitCause + (hasStarted ? " during" : " before") + " this test");
      }
    }
    if (isComplete && result.failure() != null) {
      addFailure(shard.name(), logLine + exitCause + " after its last test");
    }
    output.printf(
        "[%3d%% %4d s] %s: %s (%d s)%n",
        100 * millisByMethod.size() / selectedMethods.size(),
        (System.nanoTime() - startNanos) / 1_000_000_000,
        shard.module().getName(),
        shard.methods().stream()
            .map(TestMethod::getSimpleClassName)
            .distinct()
            .collect(Collectors.joining(" ")),
        events.stream().mapToLong(TestEvent::elapsedMillis).max().orElse(0) / 1000);
  }

  synchronized void addFailure(String name, String detail) {
    failedNames.add(name);
    output.println("FAILED " + name);
    detail
        .lines()
        .filter(FRAMEWORK_FRAME.asMatchPredicate().negate())
        .limit(MAX_DETAIL_LINE_COUNT)
        .map(line -> line.substring(0, Math.min(line.length(), MAX_DETAIL_LINE_LENGTH)))
        .forEach(line -> output.println("    " + line));
  }

  synchronized Map<TestMethod, Long> getMillisByMethod() {
    return Map.copyOf(millisByMethod);
  }

  /** Prints the summary, and returns whether the run passed. */
  synchronized boolean finishRun() {
    selectedMethods.stream()
        .filter(method -> !millisByMethod.containsKey(method))
        .forEach(method -> addFailure(method.getShortName(), "No JVM ran this test"));
    output.println("\nSlowest classes:");
    Map<String, Long> millisByClass = new HashMap<>();
    millisByMethod.forEach(
        (method, millis) -> millisByClass.merge(method.getSimpleClassName(), millis, Long::sum));
    millisByClass.entrySet().stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .limit(SLOWEST_CLASS_COUNT)
        .forEach(entry -> output.printf("%6d s  %s%n", entry.getValue() / 1000, entry.getKey()));
    if (!failedNames.isEmpty()) {
      output.println("\nFailures, with details above:");
      failedNames.forEach(name -> output.println("  " + name));
    }
    output.printf(
        "%n%d passed, %d failed, %d skipped%n", passedCount, failedNames.size(), skippedCount);
    return failedNames.isEmpty();
  }
}
