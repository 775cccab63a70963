package io.lineal.testing;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.testsupport.Slow;
import io.lineal.testsupport.runner.TestRunner;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the runner of bin/test on a module with one generated class. */
@Slow
class TestRunnerTest {
  private final StringWriter output = new StringWriter();

  @TempDir Path projectDirectory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          @Test void a() {} @Test @Disabled void b() {}                | --cores=1    | 0 | 1 passed, 0 failed, 1 skipped
          @RepeatedTest(2) void a() {} @Test void b() { assert false; } | --cores=1   | 1 | 2 passed, 1 failed, 0 skipped
          @Test void a() {} @Test void b() { assert false; }           | Sample*#a    | 0 | 1 passed, 0 failed, 0 skipped
          @Test void a() {} @Test @Slow void b() { assert false; }     | --fast       | 0 | 1 passed, 0 failed, 0 skipped
          @Test void a() {} @BeforeAll static void b() { assert false; } | --cores=1  | 1 | FAILED SampleTest
          @Test void a() {} @AfterAll static void b() { assert false; } | --cores=1   | 1 | FAILED SampleTest
          @Test void a() { System.exit(0); }                           | --cores=1    | 1 | exited with code 0 during this test
          @Test void a() { Runtime.getRuntime().halt(9); } @Test void b() {} | --cores=1 | 1 | exited with code 9 before this test
          @Test void a() throws Exception { Thread.currentThread().join(); } | --timeout=20 | 1 | without progress during this test
          @Test void a() {} @Test private void b() {}                  | --cores=1    | 2 | must not be private
          void a() {}                                                  | --cores=1    | 2 | no test in class SampleTest
          @Test void a() {}                                            | SampleTest#b | 2 | No test of the modules [sample]
          """)
  void reportsOutcome(String members, String argument, int expectedExitCode, String expectedText)
      throws IOException {
    int exitCode = runSample("", members, argument);

    assertThat(output.toString()).contains(expectedText);
    assertThat(exitCode).isEqualTo(expectedExitCode);
  }

  @ParameterizedTest
  @CsvSource({"'', 2", "@SingleJvm, 1"})
  void splitsALongClassUnlessItNeedsOneJvm(String annotation, int expectedShardCount)
      throws IOException {
    Files.writeString(
        Files.createDirectories(projectDirectory.resolve("testing/support"))
            .resolve("durations.txt"),
        "SampleTest#a 100\nSampleTest#b 100\nSampleTest#removed 100\n");

    assertThat(runSample(annotation, "@Test void a() {} @Test void b() {}", "--cores=1")).isZero();
    assertThat(output.toString().lines().filter(line -> line.contains("sample: SampleTest")))
        .hasSize(expectedShardCount);
    assertThat(output.toString()).endsWith("2 passed, 0 failed, 0 skipped\n");
  }

  private int runSample(String annotation, String members, String argument) throws IOException {
    Path sourceFile =
        Files.writeString(
            Files.createDirectories(projectDirectory.resolve("sample/src/test/java"))
                .resolve("SampleTest.java"),
            "import io.lineal.testsupport.*; import org.junit.jupiter.api.*; %s class SampleTest { %s }"
                .formatted(annotation, members));
    Path classDirectory =
        Files.createDirectories(projectDirectory.resolve("sample/target/test-classes"));
    String classPath = System.getProperty("java.class.path");
    Files.writeString(classDirectory.resolveSibling("test-class-path"), classPath);
    String[] compilerArguments = {
      "-cp", classPath, "-d", classDirectory.toString(), sourceFile.toString()
    };
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, compilerArguments))
        .isZero();
    return TestRunner.runCommand(
        new PrintWriter(output),
        "--project-directory=" + projectDirectory,
        "--modules=sample",
        argument);
  }
}
