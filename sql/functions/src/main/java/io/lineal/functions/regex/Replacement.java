package io.lineal.functions.regex;

import io.lineal.core.text.TextBuffer;
import io.lineal.functions.kernel.RowErrors;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A replacement text in the syntax of {@link Matcher#appendReplacement}. */
record Replacement(List<byte[]> literals, List<String> references) {
  private static final Pattern TOKEN =
      Pattern.compile("\\\\(.)|\\$(\\d+|\\{\\w+})|([^\\\\$]+)|(.)", Pattern.DOTALL);

  /** There is one more literal than references, and they alternate. */
  static Replacement parse(String text) {
    List<byte[]> literals = new ArrayList<>();
    List<String> references = new ArrayList<>();
    StringBuilder literal = new StringBuilder();
    for (Matcher token = TOKEN.matcher(text); token.find(); ) {
      if (token.group(4) != null) {
        throw RowErrors.createInvalidArgument(
            "in the replacement, '$' must precede a group number and '\\' a character");
      }
      if (token.group(2) == null) {
        literal.append(Objects.requireNonNullElse(token.group(1), token.group()));
      } else {
        literals.add(literal.toString().getBytes(StandardCharsets.UTF_8));
        references.add(token.group(2));
        literal.setLength(0);
      }
    }
    literals.add(literal.toString().getBytes(StandardCharsets.UTF_8));
    return new Replacement(literals, references);
  }

  void writeReplacement(Regex matcher, byte[] text, TextBuffer output) {
    for (int i = 0; i < references.size(); i++) {
      output.appendBytes(literals.get(i));
      // A numeric reference takes as many digits as still name a group; the rest is literal text.
      String reference = references.get(i);
      boolean isNamed = reference.charAt(0) == '{';
      int group =
          isNamed
              ? matcher.getGroupIndex(reference.substring(1, reference.length() - 1))
              : reference.charAt(0) - '0';
      int index = isNamed ? reference.length() : 1;
      while (index < reference.length()
          && group * 10 + reference.charAt(index) - '0' <= matcher.getGroupCount()) {
        group = group * 10 + reference.charAt(index++) - '0';
      }
      matcher.requireGroup(group);
      if (matcher.getStart(group) >= 0) {
        output.appendBytes(text, matcher.getStart(group), matcher.getEnd(group));
      }
      while (index < reference.length()) {
        output.appendByte(reference.charAt(index++));
      }
    }
    output.appendBytes(literals.getLast());
  }
}
