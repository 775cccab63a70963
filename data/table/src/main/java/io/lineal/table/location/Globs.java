package io.lineal.table.location;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Glob syntax: {@code * ? [a-z] {a,b}}, a segment of two asterisks, and backslash escapes. */
public final class Globs {
  private static final Pattern SPECIAL_CHARACTER = Pattern.compile("[\\\\*?\\[\\]{},]");
  private static final Pattern ESCAPED_CHARACTER = Pattern.compile("\\\\(.)");
  private static final Pattern WILDCARD = Pattern.compile("[*?\\[{]");
  private static final Pattern JAVA_DIFFERENCE = Pattern.compile("\\\\.|\\[[^\\]]*\\]|\\*+");

  private Globs() {}

  public static boolean hasWildcard(String pattern) {
    return WILDCARD.matcher(ESCAPED_CHARACTER.matcher(pattern).replaceAll("")).find();
  }

  /**
   * Returns the directory before the first segment that may have a wildcard, or {@code pattern}.
   */
  public static String removeWildcardSegments(String pattern) {
    return pattern.replaceFirst("/[^/]*[*?\\[{].*", "");
  }

  public static String escapeText(String text) {
    return SPECIAL_CHARACTER.matcher(text).replaceAll("\\\\$0");
  }

  public static String unescapeText(String pattern) {
    return ESCAPED_CHARACTER.matcher(pattern).replaceAll("$1");
  }

  /**
   * Returns whether {@code location} can denote {@code directory} or something below it. It is a
   * pattern, or a literal path that may contain special characters.
   */
  public static boolean mayBeWithin(String location, String directory) {
    String[] segments = location.split("/", -1);
    String[] names = directory.replaceFirst("/+$", "").split("/", -1);
    for (int i = 0; i < names.length; i++) {
      if (i == segments.length || !matchesSegment(segments[i], names[i])) {
        return false;
      }
      if (segments[i].equals("**")) {
        break;
      }
    }
    return true;
  }

  /** Returns whether {@code pattern} can denote something in {@code directory}, or a parent. */
  static boolean mayOverlap(String pattern, String directory) {
    int segmentCount = pattern.split("/", -1).length;
    return mayBeWithin(
        pattern,
        Stream.of(directory.split("/", -1)).limit(segmentCount).collect(Collectors.joining("/")));
  }

  private static boolean matchesSegment(String segment, String name) {
    try {
      return segment.equals(name)
          || (hasWildcard(segment)
              ? compileSegment(segment).test(name)
              : unescapeText(segment).equals(name));
    } catch (LinealException _) {
      // An invalid glob is a literal name.
      return false;
    }
  }

  /** Compiles a pattern for one path segment. */
  public static Predicate<String> compileSegment(String segment) {
    // Java's glob takes the ^ of [^a] literally, and its ** matches no line terminator.
    String glob =
        JAVA_DIFFERENCE
            .matcher(segment)
            .replaceAll(
                match ->
                    switch (match.group()) {
                      case String text when text.startsWith("[^") ->
                          Matcher.quoteReplacement("[!" + text.substring(2));
                      case String text when text.startsWith("*") -> "*";
                      default -> "$0";
                    });
    try {
      PathMatcher matcher = FileSystems.getDefault().getPathMatcher("glob:" + glob);
      return name -> matcher.matches(Path.of(name));
    } catch (PatternSyntaxException e) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "Invalid glob segment '%s': %s; put a backslash before a literal character"
              .formatted(segment, e.getDescription()),
          e);
    }
  }
}
