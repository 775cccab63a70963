package io.lineal.testsupport.runner;

import io.lineal.testsupport.Slow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The recorded seconds of the slow test methods. They order and divide the work, so a missing or
 * stale entry costs only time.
 */
record TestDurations(Map<String, Long> secondsByMethod) {
  private static final String HEADER =
      "# Seconds of each slow test method. Update with: bin/test --record\n";
  private static final long SLOW_MILLIS = 2000;
  private static final double DEFAULT_SECONDS = 0.2;
  private static final double DEFAULT_PROCESS_TEST_SECONDS = 2;

  static TestDurations readFile(Path file) throws IOException {
    List<String> lines = Files.exists(file) ? Files.readAllLines(file) : List.of();
    return new TestDurations(
        lines.stream()
            .filter(line -> !line.startsWith("#"))
            .map(line -> line.split(" ", 2))
            .collect(Collectors.toMap(fields -> fields[0], fields -> Long.valueOf(fields[1]))));
  }

  static void writeFile(Path file, Map<TestMethod, Long> millisByMethod) throws IOException {
    Map<String, Long> millisByName = new TreeMap<>();
    millisByMethod.forEach(
        (method, millis) -> millisByName.merge(method.getQualifiedName(), millis, Long::sum));
    Files.writeString(
        file,
        millisByName.entrySet().stream()
            .filter(entry -> entry.getValue() >= SLOW_MILLIS)
            .map(entry -> entry.getKey() + " " + Math.round(entry.getValue() / 1000.0) + "\n")
            .collect(Collectors.joining("", HEADER, "")));
  }

  boolean isSlow(TestMethod method) {
    return method.tags().contains(Slow.TAG)
        || method.isProcessTest()
        || secondsByMethod.containsKey(method.getQualifiedName());
  }

  double estimateSeconds(TestMethod method) {
    Long seconds = secondsByMethod.get(method.getQualifiedName());
    if (seconds != null) {
      return seconds.doubleValue();
    }
    return method.isProcessTest() ? DEFAULT_PROCESS_TEST_SECONDS : DEFAULT_SECONDS;
  }

  double estimateSeconds(List<TestMethod> methods) {
    return methods.stream().mapToDouble(this::estimateSeconds).sum();
  }
}
