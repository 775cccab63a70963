package io.lineal.testsupport.runner;

import io.lineal.testsupport.runner.TestEvent.Kind;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.engine.support.descriptor.MethodSource;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;

/** Writes each {@link TestEvent} at once, so that it survives a crash of the test JVM. */
final class EventWriter implements TestExecutionListener {
  private final PrintStream output;
  private final Map<String, Long> startNanosById = new ConcurrentHashMap<>();

  EventWriter(PrintStream output) {
    this.output = output;
  }

  @Override
  public void executionStarted(TestIdentifier test) {
    startNanosById.put(test.getUniqueId(), System.nanoTime());
    writeEvent(Kind.STARTED, test, "");
  }

  @Override
  public void executionSkipped(TestIdentifier test, String reason) {
    writeEvent(Kind.SKIPPED, test, reason);
  }

  @Override
  public void executionFinished(TestIdentifier test, TestExecutionResult result) {
    switch (result.getStatus()) {
      case SUCCESSFUL ->
          writeEvent(test.isTest() ? Kind.PASSED : Kind.CONTAINER_FINISHED, test, "");
      case ABORTED ->
          writeEvent(
              Kind.SKIPPED, test, result.getThrowable().map(Throwable::getMessage).orElse(""));
      case FAILED -> {
        StringWriter stackTrace = new StringWriter();
        result.getThrowable().ifPresent(e -> e.printStackTrace(new PrintWriter(stackTrace)));
        System.err.println("FAILED " + formatName(test) + "\n" + stackTrace);
        writeEvent(Kind.FAILED, test, stackTrace.toString());
      }
    }
  }

  private void writeEvent(Kind kind, TestIdentifier test, String detail) {
    long nowNanos = System.nanoTime();
    long elapsedNanos = nowNanos - startNanosById.getOrDefault(test.getUniqueId(), nowNanos);
    output.println(
        new TestEvent(kind, test.getUniqueId(), formatName(test), elapsedNanos / 1_000_000, detail)
            .formatLine());
  }

  private static String formatName(TestIdentifier test) {
    if (!(test.getSource().orElse(null) instanceof MethodSource source)) {
      return test.getDisplayName();
    }
    String name = source.getJavaClass().getSimpleName() + "#" + source.getMethodName();
    return test.getDisplayName().startsWith(source.getMethodName() + "(")
        ? name
        : name + " " + test.getDisplayName();
  }
}
