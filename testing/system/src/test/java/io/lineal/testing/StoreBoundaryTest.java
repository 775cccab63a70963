package io.lineal.testing;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.assignableTo;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import io.lineal.storage.Store;
import io.lineal.storage.StoreProvider;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.ServiceLoader;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Only the module {@code storage} knows which stores exist. Others ask for capabilities. */
class StoreBoundaryTest {
  private static final Path HOME = Path.of(System.getProperty("lineal.home"));

  /**
   * The scheduler may not depend on {@code storage}. Its test only decides whether to prefetch, and
   * is right for every new store. Never add an entry.
   */
  private static final List<String> TOLERATED_LITERALS = List.of("OwnerPlanner.java: \"file:\"");

  /** Comments and characters are matched too, so that a quote in them starts no string. */
  private static final Pattern TOKEN =
      Pattern.compile(
          "(?s)//[^\n]*+|/\\*.*?\\*/|\"\"\".*?\"\"\"|'(?:[^'\\\\]|\\\\.)++'|\"(?:[^\"\\\\]++|\\\\.)*+\"");

  /** A scheme, perhaps followed by a pattern for its aliases, and a colon. */
  private static final Pattern SCHEME =
      Pattern.compile(
          ServiceLoader.load(StoreProvider.class).stream()
              .flatMap(provider -> provider.get().getSchemes().stream())
              .map(Pattern::quote)
              .collect(Collectors.joining("|", "(?i)(?<![\\w-])(", ")[\\w\\[\\]?]{0,5}:")));

  @Test
  void noOtherModuleHasASchemeInItsLogic() throws IOException {
    List<String> literals = new ArrayList<>();
    for (Path module : listOtherModules()) {
      try (Stream<Path> files = Files.walk(module.resolve("src/main/java"))) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          findSchemeLiterals(Files.readString(file))
              .forEach(literal -> literals.add(file.getFileName() + ": " + literal));
        }
      }
    }

    assertThat(literals)
        .as("Use Uris.isLocal or Uris.hasCapability instead")
        .containsExactlyInAnyOrderElementsOf(TOLERATED_LITERALS);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "uri.startsWith(\"s3://\")|1",
        "uri.matches(\"^s3[an]?://.*\")|1",
        "f('\"', \"file:/\")|1",
        "help(\"A directory; local or s3://.\")|0",
        "x = 1; // as in \"file:///a\"|0",
        "f(\"profile:\")|0"
      })
  void ruleAcceptsOnlyCommentsAndSentences(String source, int expectedCount) {
    assertThat(findSchemeLiterals(source)).hasSize(expectedCount);
  }

  @Test
  void noOtherModuleNamesTheClassOfAStore() throws IOException {
    noClasses()
        .should()
        .dependOnClassesThat(
            resideInAPackage("io.lineal.storage.*..")
                .and(assignableTo(Store.class).or(assignableTo(StoreProvider.class))))
        .check(
            new ClassFileImporter()
                .importPaths(
                    listOtherModules().stream()
                        .map(module -> module.resolve("target/classes"))
                        .toList()));
  }

  /** A literal with a space is a help text or a message, in which a scheme is an example. */
  private static List<String> findSchemeLiterals(String source) {
    return TOKEN
        .matcher(source)
        .results()
        .map(MatchResult::group)
        .filter(token -> token.startsWith("\"") && !token.contains(" "))
        .filter(literal -> SCHEME.matcher(literal).find())
        .toList();
  }

  private static List<Path> listOtherModules() throws IOException {
    try (Stream<Path> directories = Files.walk(HOME, 2)) {
      return directories
          .filter(directory -> Files.isDirectory(directory.resolve("src/main/java")))
          .filter(module -> !module.startsWith(HOME.resolve("testing")))
          .filter(module -> !module.startsWith(HOME.resolve("benchmarks")))
          .filter(module -> !module.equals(HOME.resolve("data/storage")))
          .toList();
    }
  }
}
