package io.lineal.testsupport.runner;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.net.URLEncoder;

/**
 * One line of the file in which a test JVM reports to the runner.
 *
 * @param uniqueId JUnit's id of a class, a method or one invocation of a method
 * @param detail the stack trace of a failure, or the reason for a skip
 */
record TestEvent(Kind kind, String uniqueId, String name, long elapsedMillis, String detail) {
  enum Kind {
    STARTED,
    PASSED,
    FAILED,
    SKIPPED,
    /** The end of a class or parameterized method, which does not count as a test. */
    CONTAINER_FINISHED
  }

  static TestEvent parseLine(String line) {
    String[] fields = line.split("\t", -1);
    return new TestEvent(
        Kind.valueOf(fields[0]),
        fields[1],
        URLDecoder.decode(fields[2], UTF_8),
        Long.parseLong(fields[3]),
        URLDecoder.decode(fields[4], UTF_8));
  }

  String formatLine() {
    return String.join(
        "\t",
        kind.name(),
        uniqueId,
        URLEncoder.encode(name, UTF_8),
        String.valueOf(elapsedMillis),
        URLEncoder.encode(detail, UTF_8));
  }

  /** The methods of a class that is skipped, or fails in its set-up, have no events. */
  boolean isResultOf(TestMethod method) {
    return uniqueId.equals(method.uniqueId())
        ? kind != Kind.STARTED
        : (kind == Kind.FAILED || kind == Kind.SKIPPED)
            && method.uniqueId().startsWith(uniqueId + "/");
  }
}
