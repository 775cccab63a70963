package io.lineal.testsupport.runner;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.platform.engine.DiscoverySelector;
import org.junit.platform.engine.TestTag;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.engine.support.descriptor.MethodSource;
import org.junit.platform.launcher.LauncherDiscoveryRequest;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.TestPlan;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;

/**
 * The main class of a {@link TestJvm}. {@code discover CLASS_DIRECTORY OUTPUT_FILE} writes each
 * {@link TestMethod}, and {@code execute UNIQUE_ID_FILE OUTPUT_FILE} each {@link TestEvent}.
 */
public final class TestJvmMain {
  private TestJvmMain() {}

  public static void main(String[] arguments) {
    // Without System.exit, a thread that a test left running would keep the JVM alive.
    try (PrintStream output = new PrintStream(arguments[2], UTF_8)) {
      if (arguments[0].equals("discover")) {
        discoverMethods(Path.of(arguments[1]), output);
      } else {
        executeMethods(Path.of(arguments[1]), output);
      }
    } catch (Throwable e) {
      e.printStackTrace();
      System.exit(1);
    }
    System.exit(0);
  }

  private static void discoverMethods(Path classDirectory, PrintStream output) {
    TestPlan plan =
        LauncherFactory.create()
            .discover(
                createRequest(DiscoverySelectors.selectClasspathRoots(Set.of(classDirectory))));
    for (TestIdentifier engine : plan.getRoots()) {
      for (TestIdentifier test : plan.getDescendants(engine)) {
        if (test.getSource().orElse(null) instanceof MethodSource source) {
          List<String> tags = test.getTags().stream().map(TestTag::getName).toList();
          output.println(
              new TestMethod(
                      source.getClassName(), source.getMethodName(), tags, test.getUniqueId())
                  .formatLine());
        }
      }
    }
  }

  private static void executeMethods(Path uniqueIdFile, PrintStream output) throws IOException {
    List<? extends DiscoverySelector> selectors =
        Files.readAllLines(uniqueIdFile).stream().map(DiscoverySelectors::selectUniqueId).toList();
    LauncherFactory.create().execute(createRequest(selectors), new EventWriter(output));
  }

  private static LauncherDiscoveryRequest createRequest(
      List<? extends DiscoverySelector> selectors) {
    return LauncherDiscoveryRequestBuilder.request()
        .selectors(selectors)
        // By default JUnit only logs a test method that it cannot run, such as a private one.
        .configurationParameter("junit.platform.discovery.issue.severity.critical", "warning")
        .configurationParameter("junit.platform.discovery.issue.failure.phase", "discovery")
        .build();
  }
}
