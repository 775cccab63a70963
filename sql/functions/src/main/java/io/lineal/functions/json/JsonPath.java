package io.lineal.functions.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A path of {@code get_json_object}: {@code $} followed by .name, ['name'], [index] and [*]. */
record JsonPath(List<Step> steps) {
  /** A field name, or an index if the name is null. */
  record Step(@Nullable String name, long index) {}

  /** How the matches below a step are written. */
  private enum Style {
    /** A string has no quotes. */
    UNQUOTED,
    QUOTED,
    /** An array is replaced by its elements, recursively. */
    FLATTENED
  }

  private static final long WILDCARD = -1;

  /** Spark accepts the name {@code *} as a wildcard, which then matches nothing. */
  private static final Pattern STEP =
      Pattern.compile(
          "\\.(?!\\*)\\s*+([^.\\[]+)|\\s*\\['(?!\\*'])\\s*+([^']+)']|\\[(?:\\*|\\s*(\\d{1,18}))]");

  /** Returns null for a malformed path. */
  static @Nullable JsonPath parsePath(String text) {
    if (!text.startsWith("$")) {
      return null;
    }
    List<Step> steps = new ArrayList<>();
    Matcher step = STEP.matcher(text);
    for (int start = 1; !text.substring(start).isBlank(); start = step.end()) {
      if (!step.region(start, text.length()).lookingAt()) {
        return null;
      }
      steps.add(
          new Step(
              step.group(1) == null ? step.group(2) : step.group(1),
              step.group(3) == null ? WILDCARD : Long.parseLong(step.group(3))));
    }
    return new JsonPath(steps);
  }

  static JsonPath createField(String name) {
    return new JsonPath(List.of(new Step(name, 0)));
  }

  /** Returns null if the step is an index or is past the end. */
  @Nullable String findName(int step) {
    return step < steps.size() ? steps.get(step).name() : null;
  }

  /** Consumes the current value; returns what the steps from {@code step} on select in it. */
  @Nullable String selectText(JsonParser parser, int step) throws IOException {
    List<String> matches = new ArrayList<>(1);
    return collectMatches(parser, step, Style.UNQUOTED, true, matches)
            && !hasUnpairedSurrogate(matches.getLast())
        ? matches.getLast()
        : null;
  }

  /** UTF-8 cannot encode such text. */
  private static boolean hasUnpairedSurrogate(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (Character.isSurrogate(text.charAt(i))) {
        return !StandardCharsets.UTF_8.newEncoder().canEncode(text);
      }
    }
    return false;
  }

  private boolean collectMatches(
      JsonParser parser, int step, Style style, boolean escapesSurrogates, List<String> matches)
      throws IOException {
    JsonToken token = parser.currentToken();
    boolean isFound = false;
    if (step == steps.size() && style == Style.FLATTENED && token == JsonToken.START_ARRAY) {
      isFound = collectElements(parser, step, style, escapesSurrogates, matches) > 0;
    } else if (step == steps.size()) {
      matches.add(
          token == JsonToken.VALUE_STRING && style == Style.UNQUOTED
              ? parser.getText()
              : JsonText.copyValue(parser, escapesSurrogates));
      isFound = true;
    } else if (token != (findName(step) == null ? JsonToken.START_ARRAY : JsonToken.START_OBJECT)) {
      parser.skipChildren();
    } else if (token == JsonToken.START_OBJECT) {
      for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
        if (parser.nextToken() != JsonToken.VALUE_NULL && !isFound && name.equals(findName(step))) {
          isFound = collectMatches(parser, step + 1, style, escapesSurrogates, matches);
        }
        parser.skipChildren();
      }
    } else if (isWildcard(step)) {
      isFound = collectWildcard(parser, step, style, escapesSurrogates, matches);
    } else {
      Style nextStyle = isWildcard(step + 1) ? Style.QUOTED : style;
      for (long index = 0; parser.nextToken() != JsonToken.END_ARRAY; index++) {
        if (index == steps.get(step).index()) {
          isFound = collectMatches(parser, step + 1, nextStyle, escapesSurrogates, matches);
        }
        parser.skipChildren();
      }
    }
    return isFound;
  }

  /** Follows Hive: two wildcards flatten, and the outermost gives one match without brackets. */
  private boolean collectWildcard(
      JsonParser parser, int step, Style style, boolean escapesSurrogates, List<String> matches)
      throws IOException {
    boolean isDouble = isWildcard(step + 1);
    boolean requiresBrackets = isDouble || style == Style.QUOTED;
    List<String> elements = new ArrayList<>();
    int matchCount =
        collectElements(
            parser,
            step + (isDouble ? 2 : 1),
            isDouble || style == Style.FLATTENED ? Style.FLATTENED : Style.QUOTED,
            escapesSurrogates && requiresBrackets,
            elements);
    String text = String.join(",", elements);
    if (requiresBrackets || matchCount > 0) {
      matches.add(requiresBrackets || matchCount > 1 ? "[" + text + "]" : text);
    }
    return matchCount > 0;
  }

  /** Consumes the current array; returns the number of elements that have a match. */
  private int collectElements(
      JsonParser parser, int step, Style style, boolean escapesSurrogates, List<String> matches)
      throws IOException {
    int matchCount = 0;
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      matchCount += collectMatches(parser, step, style, escapesSurrogates, matches) ? 1 : 0;
    }
    return matchCount;
  }

  private boolean isWildcard(int step) {
    return step < steps.size() && findName(step) == null && steps.get(step).index() == WILDCARD;
  }
}
