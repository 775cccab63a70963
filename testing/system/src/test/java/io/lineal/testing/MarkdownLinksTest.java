package io.lineal.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks that relative links and anchors resolve, in a checkout and in the release archive. */
class MarkdownLinksTest {
  private static final Path PROJECT_DIRECTORY =
      Path.of(System.getProperty("lineal.home")).toAbsolutePath().normalize();
  private static final Set<String> SKIPPED_DIRECTORY_NAMES =
      Set.of(".git", "dist", "src", "target");
  private static final Pattern CODE_BLOCK = Pattern.compile("(?ms)^ *```.*?^ *```");
  private static final Pattern CODE_SPAN = Pattern.compile("``.+?``|`[^`\n]*`");
  private static final Pattern RELATIVE_LINK =
      Pattern.compile("]\\((?![a-z]+:)([^)#\\s]*)(?:#([^)\\s]*))?\\)");
  private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.*)");

  private record Link(Path page, Path target, String anchor) {
    boolean isResolvable() {
      return Files.exists(target) && (anchor.isEmpty() || readAnchors(target).contains(anchor));
    }
  }

  @Test
  void everyLinkResolves() throws IOException {
    assertThat(findLinks(PROJECT_DIRECTORY))
        .hasSizeGreaterThan(100)
        .filteredOn(link -> !link.isResolvable())
        .isEmpty();
  }

  @Test
  void archivedPagesLinkOnlyToArchivedFiles() throws IOException {
    Matcher copyCommand =
        Pattern.compile("cp -r --parents ([^\"]*)\"")
            .matcher(Files.readString(PROJECT_DIRECTORY.resolve("bin/package")));
    assertThat(copyCommand.find()).isTrue();
    List<Path> archivedPaths =
        Stream.of(copyCommand.group(1).split("[\\s\\\\]+"))
            .map(PROJECT_DIRECTORY::resolve)
            .toList();
    assertThat(findLinks(PROJECT_DIRECTORY))
        .filteredOn(link -> archivedPaths.stream().anyMatch(link.page()::startsWith))
        .isNotEmpty()
        .filteredOn(link -> archivedPaths.stream().noneMatch(link.target()::startsWith))
        .isEmpty();
  }

  @Test
  void missingFilesAndAnchorsAreDetected(@TempDir Path directory) throws IOException {
    Files.writeString(
        directory.resolve("page.md"),
        """
        # `MERGE`, part 2
        [a](#merge-part-2) [b](page.md#comment) [c](missing.md) `array[0](x)` [d](https://host/x)
        ```sh
        # Comment
        ```
        """);
    assertThat(findLinks(directory)).map(Link::isResolvable).containsExactly(true, false, false);
  }

  private static List<Link> findLinks(Path path) throws IOException {
    String name = path.getFileName().toString();
    List<Link> links = new ArrayList<>();
    if (name.endsWith(".md")) {
      Matcher matcher = RELATIVE_LINK.matcher(CODE_SPAN.matcher(readProse(path)).replaceAll(""));
      while (matcher.find()) {
        Path target = matcher.group(1).isEmpty() ? path : path.resolveSibling(matcher.group(1));
        String anchor = matcher.group(2);
        links.add(new Link(path, target.normalize(), anchor == null ? "" : anchor));
      }
    } else if (Files.isDirectory(path)) {
      try (Stream<Path> children = Files.list(path)) {
        for (Path child : children.toList()) {
          if (!SKIPPED_DIRECTORY_NAMES.contains(child.getFileName().toString())) {
            links.addAll(findLinks(child));
          }
        }
      }
    }
    return links;
  }

  /** Returns the anchors by GitHub's rule, in which a repeated heading gets the suffix "-1". */
  private static Set<String> readAnchors(Path page) {
    Set<String> anchors = new HashSet<>();
    Matcher matcher = HEADING.matcher(readProse(page));
    while (matcher.find()) {
      String baseAnchor =
          matcher.group(1).toLowerCase(Locale.ROOT).replaceAll("[^\\w -]", "").replace(' ', '-');
      String anchor = baseAnchor;
      for (int suffix = 1; !anchors.add(anchor); suffix++) {
        anchor = baseAnchor + "-" + suffix;
      }
    }
    return anchors;
  }

  private static String readProse(Path page) {
    try {
      return CODE_BLOCK.matcher(Files.readString(page)).replaceAll("");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
