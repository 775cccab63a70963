package io.lineal.connect.translation;

import io.lineal.planner.logical.Lists;
import io.lineal.planner.parser.SqlText;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Converts the names that clients send to quoted SQL identifiers. */
final class Names {
  private static final Pattern PART = Pattern.compile("\\G(?:`((?:[^`]|``)+)`|([^.`]+))(\\.|\\z)");

  private Names() {}

  /** Quotes every name, because it may be a keyword. */
  static String quoteName(String name) {
    return SqlText.escapeParameters(quoteField(name));
  }

  /** Quotes a name for the text of a type, which has no parameters. */
  static String quoteField(String name) {
    return "`" + name.replace("`", "``") + "`";
  }

  /** Splits a name such as {@code a.`b.c`} at the dots outside backticks. */
  static List<String> splitPath(String path) {
    List<String> parts = new ArrayList<>();
    for (Matcher part = PART.matcher(path); part.find(); ) {
      parts.add(part.group(1) != null ? part.group(1).replace("``", "`") : part.group(2));
      if (part.group(3).isEmpty()) {
        return parts;
      }
    }
    throw Refusals.createInvalid(
        "The name '%s' has an empty part or a misplaced backtick".formatted(path));
  }

  static String quotePath(String path) {
    return String.join(".", Lists.map(splitPath(path), Names::quoteName));
  }

  /** Returns {@code expression AS name}. */
  static String addAlias(String expression, String name) {
    return expression + " AS " + quoteName(name);
  }
}
