package io.lineal.testing;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.testing.process.LinealCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Keeps classes easy to find: by their simple name, or by browsing their package. */
class SourceLayoutTest {
  private static final int MAX_PACKAGE_FILE_COUNT = 45;

  /** Queries and their expressions nest in each other, so their analyzers form one cycle. */
  private static final Map<String, Integer> LARGER_PACKAGES = Map.of("analyzer/query", 85);

  @Test
  void classNamesAreUnique() throws IOException {
    List<Path> files = listSourceFiles("src/main/java");
    files.addAll(listSourceFiles("src/test/java"));

    assertThat(files).hasSizeGreaterThan(1000);
    assertThat(files.stream().map(Path::getFileName).toList()).doesNotHaveDuplicates();
  }

  @Test
  void packagesAreSmall() throws IOException {
    Map<Path, Long> fileCounts =
        listSourceFiles("src/main/java").stream()
            .collect(Collectors.groupingBy(Path::getParent, Collectors.counting()));

    assertThat(fileCounts.entrySet())
        .isNotEmpty()
        .filteredOn(entry -> entry.getValue() > getMaxFileCount(entry.getKey()))
        .isEmpty();
  }

  private static int getMaxFileCount(Path directory) {
    return LARGER_PACKAGES.getOrDefault(
        directory.getParent().getFileName() + "/" + directory.getFileName(),
        MAX_PACKAGE_FILE_COUNT);
  }

  private static List<Path> listSourceFiles(String sourcePath) throws IOException {
    List<Path> result = new ArrayList<>();
    try (Stream<Path> modules = Files.walk(LinealCommand.HOME, 2)) {
      for (Path root :
          modules.map(module -> module.resolve(sourcePath)).filter(Files::isDirectory).toList()) {
        try (Stream<Path> files = Files.walk(root)) {
          files
              .filter(
                  file -> file.toString().endsWith(".java") && !file.endsWith("package-info.java"))
              .forEach(result::add);
        }
      }
    }
    return result;
  }
}
