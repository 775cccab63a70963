package io.lineal.testing;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.testsupport.KnownIssue.Category;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Checks the lists of known issues against the tests. {@code -Dupdate.docs} rewrites them. */
class KnownIssuesTest {
  private static final Path PROJECT_DIRECTORY = Path.of(System.getProperty("lineal.home"));
  private static final String START_MARKER = "<!-- KnownIssuesTest generates this part. -->\n";
  private static final String END_MARKER = "<!-- End of the generated part. -->\n";
  private static final String ISSUE = "KnownIssue";
  private static final String SAME_ISSUE = "KnownIssue.SameAs";
  private static final String EXPECTED_FAILURE = "ExpectedToFail";

  private static final List<AnnotatedMethod> METHODS = new ArrayList<>();

  @BeforeAll
  static void parseTestSources() throws IOException {
    try (Stream<Path> modules = Files.walk(PROJECT_DIRECTORY, 2)) {
      for (Path sourceDirectory :
          modules
              .map(module -> module.resolve("src/test/java"))
              .filter(Files::exists)
              .sorted()
              .toList()) {
        try (Stream<Path> files = Files.walk(sourceDirectory)) {
          for (Path file :
              files.filter(path -> path.toString().endsWith(".java")).sorted().toList()) {
            String source = Files.readString(file);
            if (source.contains("@" + ISSUE) || source.contains("@" + EXPECTED_FAILURE)) {
              METHODS.addAll(AnnotatedMethod.parseFile(file));
            }
          }
        }
      }
    }
  }

  @Test
  void exactlyTheExpectedFailuresDescribeAnIssue() {
    assertThat(METHODS)
        .filteredOn(
            method ->
                method.hasAnnotation(EXPECTED_FAILURE)
                    != (method.hasAnnotation(ISSUE) || method.hasAnnotation(SAME_ISSUE)))
        .as("Methods with only one of the annotations %s and %s", EXPECTED_FAILURE, ISSUE)
        .isEmpty();
  }

  @Test
  void furtherReproductionsNameAnIssueOfTheirClass() {
    List<String> issueNames =
        streamIssues().map(issue -> issue.className() + "#" + issue.methodName()).toList();
    assertThat(METHODS)
        .filteredOn(method -> method.hasAnnotation(SAME_ISSUE))
        .map(method -> method.className() + "#" + method.getAttribute(SAME_ISSUE, "value"))
        .isSubsetOf(issueNames);
  }

  @Test
  void pageListsEveryIssue() throws IOException {
    checkGeneratedPart("docs/reference/known-issues.md", formatSections(Category.values()));
  }

  @Test
  void readmeListsLostDataAndWrongResults() throws IOException {
    String sections = formatSections(Category.LOST_DATA, Category.WRONG_RESULT);
    checkGeneratedPart(
        "README.md",
        sections.isEmpty()
            ? "\nNo known issue loses data or gives a wrong result.\n"
            : sections.replace("\n## ", "\n### ").replace("](", "](docs/reference/"));
  }

  private static void checkGeneratedPart(String pageName, String expectedPart) throws IOException {
    Path page = PROJECT_DIRECTORY.resolve(pageName);
    String text = Files.readString(page);
    assertThat(text).as(pageName).containsSubsequence(START_MARKER, END_MARKER);
    int start = text.indexOf(START_MARKER) + START_MARKER.length();
    int end = text.indexOf(END_MARKER);
    if (Boolean.getBoolean("update.docs")) {
      Files.writeString(page, text.substring(0, start) + expectedPart + "\n" + text.substring(end));
    } else {
      assertThat(text.substring(start, end))
          .as("%s is stale. Run: bin/test KnownIssuesTest -Dupdate.docs", pageName)
          .isEqualTo(expectedPart + "\n");
    }
  }

  private static Stream<AnnotatedMethod> streamIssues() {
    return METHODS.stream().filter(method -> method.hasAnnotation(ISSUE));
  }

  private static String formatSections(Category... categories) {
    return Stream.of(categories).map(KnownIssuesTest::formatSection).collect(Collectors.joining());
  }

  private static String formatSection(Category category) {
    boolean hasSpark = category == Category.PROTOCOL_LIMIT;
    String rows =
        streamIssues()
            .filter(issue -> Category.valueOf(issue.getAttribute(ISSUE, "category")) == category)
            .map(
                issue ->
                    "| %s | %s |%s `%s` |\n"
                        .formatted(
                            issue.getAttribute(ISSUE, "trigger"),
                            issue.getAttribute(ISSUE, "effect"),
                            hasSpark ? " " + issue.getAttribute(ISSUE, "spark") + " |" : "",
                            issue.className()))
            .collect(Collectors.joining());
    return rows.isEmpty()
        ? ""
        : "\n## "
            + getTitle(category)
            + (hasSpark
                ? "\n\nThese lose data or give a wrong result when another writer acts within one request. No precondition of the protocol can express that.\n\n| Trigger | Effect | Spark with Iceberg | Test |\n| --- | --- | --- | --- |\n"
                : "\n\n| Trigger | Effect | Test |\n| --- | --- | --- |\n")
            + rows;
  }

  private static String getTitle(Category category) {
    return switch (category) {
      case LOST_DATA -> "Lost data";
      case WRONG_RESULT -> "Wrong results";
      case PROTOCOL_LIMIT -> "Limits of the protocols";
      case FAILURE -> "Failures and outages";
      case SLOW_RECOVERY -> "Slow recovery, in the timed model";
      case STRAY_FILES -> "Invisible files stay over 10 minutes";
    };
  }
}
