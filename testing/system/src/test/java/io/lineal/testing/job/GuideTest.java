package io.lineal.testing.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.fixtures.MinioServer;
import io.lineal.fixtures.RestCatalogServer;
import io.lineal.testing.process.LinealCommand;
import io.lineal.testing.process.SparkClients;
import io.lineal.testsupport.Slow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the {@code sh} and {@code python} blocks of the guide and the README in one shell. A {@code
 * text} block has lines that the block before it must print, in which "..." matches any text.
 */
@Slow
class GuideTest {
  /** The first page starts a cluster, and the last stops it. */
  private static final List<String> PAGES =
      List.of(
          "docs/guide/first-job.md",
          "docs/guide/moving-from-spark.md",
          "docs/guide/nightly-runs.md",
          "docs/guide/diagnosis.md",
          "README.md",
          "docs/guide/spot-clusters.md");

  private static final Pattern CODE_BLOCK = Pattern.compile("(?ms)^```(\\w*)\n(.*?)^```$");
  private static final String OUTPUT_SEPARATOR = "=== End of a block ===\n";

  private record Step(String command, List<String> expectedLines) {}

  @Test
  void commandsSucceedAndPrintTheDocumentedLines(@TempDir Path directory) throws Exception {
    try (Stream<Path> pages = Files.list(LinealCommand.HOME.resolve("docs/guide"))) {
      assertThat(pages.map(page -> "docs/guide/" + page.getFileName())).isSubsetOf(PAGES);
    }
    List<Step> steps = readSteps();

    String[] outputs = runSteps(steps, directory).split(OUTPUT_SEPARATOR, -1);

    assertThat(outputs).hasSize(steps.size() + 1);
    for (int index = 0; index < steps.size(); index++) {
      for (String line : steps.get(index).expectedLines()) {
        assertThat(normalizeSpaces(outputs[index]))
            .as(steps.get(index).command())
            .containsPattern(
                "(?m)^" + Pattern.quote(normalizeSpaces(line)).replace("...", "\\E.*\\Q") + "$");
      }
    }
  }

  private static List<Step> readSteps() throws IOException {
    List<Step> steps = new ArrayList<>();
    for (String page : PAGES) {
      CODE_BLOCK
          .matcher(Files.readString(LinealCommand.HOME.resolve(page)))
          .results()
          // The README's first block runs the demo and this test suite.
          .skip(page.equals("README.md") ? 1 : 0)
          .forEach(block -> addBlock(steps, block.group(1), block.group(2)));
    }
    return steps;
  }

  private static void addBlock(List<Step> steps, String language, String code) {
    switch (language) {
      case "sh" -> steps.add(new Step(code, new ArrayList<>()));
      case "python" ->
          steps.add(new Step("\"$PYTHON\" - <<'END'\n" + code + "END\n", new ArrayList<>()));
      case "text" -> steps.getLast().expectedLines().addAll(code.lines().toList());
      default -> throw new AssertionError("A block has the unknown language '" + language + "'");
    }
  }

  /** Returns the standard output and error of all steps, or throws if a command fails. */
  private static String runSteps(List<Step> steps, Path directory) throws Exception {
    for (String name : List.of("bin", "examples")) {
      Files.createSymbolicLink(directory.resolve(name), LinealCommand.HOME.resolve(name));
    }
    String script =
        "set -euo pipefail; exec 2>&1; cd \"$1\"\n"
            + steps.stream()
                .map(step -> step.command() + "printf '" + OUTPUT_SEPARATOR + "'\n")
                .collect(Collectors.joining());
    try (MinioServer minio = MinioServer.startServer(directory.resolve("minio"), "lake");
        RestCatalogServer catalog = new RestCatalogServer("s3://lake/warehouse")) {
      Map<String, String> environment = minio.getEnvironment();
      environment.put("LINEAL_CATALOG_URL", catalog.getUrl());
      environment.put("PATH", LinealCommand.HOME.resolve("bin") + ":" + System.getenv("PATH"));
      environment.put("PYTHON", SparkClients.installPython());
      return new LinealCommand(environment)
          .startProgram("bash", List.of("-c", script, "guide", directory.toString()))
          .waitForExit()
          .getCheckedOutput();
    } finally {
      LinealCommand.DEFAULT.runCommand(
          "cluster", "stop", "--directory=" + directory.resolve("cluster"));
    }
  }

  private static String normalizeSpaces(String text) {
    return text.replaceAll(" +", " ").replaceAll("(?m) $", "");
  }
}
