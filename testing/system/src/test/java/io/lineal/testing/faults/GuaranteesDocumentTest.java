package io.lineal.testing.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.testing.process.LinealCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Keeps the pages on guarantees and testing from citing a test that was renamed or removed. */
class GuaranteesDocumentTest {
  private static final Pattern CITATION =
      Pattern.compile("`(\\w+(?:Test|Contract))(?:\\.(\\w+))?`");

  @Test
  void citesOnlyExistingTests() throws IOException {
    Map<String, String> sourcesByFileName = readTestSources();
    List<MatchResult> citations =
        CITATION
            .matcher(
                Files.readString(LinealCommand.HOME.resolve("docs/reference/guarantees.md"))
                    + Files.readString(LinealCommand.HOME.resolve("docs/internals/testing.md")))
            .results()
            .toList();

    assertThat(citations)
        .isNotEmpty()
        .allSatisfy(
            citation ->
                assertThat(
                        sourcesByFileName
                            .getOrDefault(citation.group(1) + ".java", "")
                            .replace("Stream<DynamicTest> ", "void ")
                            .contains(
                                citation.group(2) == null
                                    ? "class " + citation.group(1)
                                    : "void " + citation.group(2) + "("))
                    .as(citation.group())
                    .isTrue());
  }

  private static Map<String, String> readTestSources() throws IOException {
    Map<String, String> sources = new HashMap<>();
    try (Stream<Path> modules = Files.walk(LinealCommand.HOME, 2)) {
      for (Path directory :
          modules
              .map(module -> module.resolve("src/test/java"))
              .filter(Files::isDirectory)
              .toList()) {
        try (Stream<Path> files = Files.walk(directory)) {
          for (Path file : files.filter(Files::isRegularFile).toList()) {
            sources.merge(file.getFileName().toString(), Files.readString(file), String::concat);
          }
        }
      }
    }
    return sources;
  }
}
