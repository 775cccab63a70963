package io.lineal.functions.json;

import io.lineal.core.text.TextBuffer;
import io.lineal.functions.kernel.Slice;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A path of {@code get_json_object}: {@code $} followed by .name, ['name'], [index] and [*]. */
final class JsonPath {
  private static final Pattern STEP =
      Pattern.compile("\\G(?:\\.([^.\\[]+)|\\['([^'?]+)']|\\[(\\d{1,9}|\\*)])");
  private static final int WILDCARD = -1;

  /** A field name, or an index if the name is null. */
  private record Step(byte @Nullable [] name, int index) {}

  private final List<Step> steps = new ArrayList<>();
  private final boolean isValid;
  private final boolean hasWildcard;

  JsonPath(String text) {
    int position = 1;
    for (Matcher step = STEP.matcher(text).region(Math.min(1, text.length()), text.length());
        step.find();
        position = step.end()) {
      String index = step.group(3);
      steps.add(
          index == null
              ? new Step(
                  Objects.requireNonNullElse(
                          step.group(1),
                          step.group().substring(2, Math.max(2, step.group().length() - 2)))
                      .getBytes(StandardCharsets.UTF_8),
                  0)
              : new Step(null, index.equals("*") ? WILDCARD : Integer.parseInt(index)));
    }
    isValid = text.startsWith("$") && position == text.length();
    hasWildcard = steps.stream().anyMatch(step -> step.index() == WILDCARD);
  }

  /**
   * Writes the selected value of a valid document; returns false if there is none.
   *
   * @param nameOffsets holds the offsets of the document's field names from {@code first} to {@code
   *     end}
   */
  boolean writeMatch(
      JsonScanner scanner,
      Slice document,
      long[] nameOffsets,
      int first,
      int end,
      TextBuffer output) {
    scanner.resetText(document);
    byte[] name = steps.isEmpty() ? null : steps.getFirst().name();
    if (!isValid || name == null) {
      return isValid && writeMatch(scanner, 0, false, output);
    }
    for (int i = first; i < end; i++) {
      int position = document.start + (int) nameOffsets[i];
      byte firstByte = document.bytes[position + 1];
      scanner.setPosition(position);
      if ((firstByte == name[0] || firstByte == '\\') && matchFieldName(scanner, name)) {
        return writeMatch(scanner, 1, false, output);
      }
    }
    return false;
  }

  private boolean writeMatch(
      JsonScanner scanner, int firstStep, boolean isInsideWildcard, TextBuffer output) {
    for (int i = firstStep; i < steps.size(); i++) {
      Step step = steps.get(i);
      if (step.index() == WILDCARD) {
        return scanner.peekByte() == '['
            && writeAllElements(scanner, i + 1, isInsideWildcard, output);
      }
      if (!(step.name() == null
          ? moveToElement(scanner, step.index())
          : moveToField(scanner, step.name()))) {
        return false;
      }
    }
    if (hasWildcard) {
      JsonStrings.writeNormalized(scanner, output);
    } else {
      JsonStrings.writeText(scanner, output);
    }
    return true;
  }

  /** The outermost wildcard gives a single match without brackets. */
  private boolean writeAllElements(
      JsonScanner scanner, int nextStep, boolean isInsideWildcard, TextBuffer output) {
    TextBuffer matches = new TextBuffer(0);
    int matchCount = 0;
    while (scanner.advanceToMember()) {
      int elementStart = scanner.getPosition();
      int previousLength = matches.getLength();
      matches.appendString(matchCount > 0 ? "," : "");
      if (writeMatch(scanner, nextStep, true, matches)) {
        matchCount++;
      } else {
        matches.truncateTo(previousLength);
      }
      scanner.setPosition(elementStart);
      scanner.skipValue();
    }
    boolean hasBrackets = matchCount > 1 || isInsideWildcard;
    output.appendString(hasBrackets ? "[" : "");
    output.appendBytes(matches.getBytes(), 0, matches.getLength());
    output.appendString(hasBrackets ? "]" : "");
    return matchCount > 0;
  }

  private static boolean moveToField(JsonScanner scanner, byte[] name) {
    if (scanner.peekByte() != '{') {
      return false;
    }
    while (scanner.advanceToMember()) {
      if (matchFieldName(scanner, name)) {
        return true;
      }
      scanner.skipValue();
    }
    return false;
  }

  /** Consumes a field name; returns whether it matches and its value is not null. */
  private static boolean matchFieldName(JsonScanner scanner, byte[] name) {
    return scanner.readName().hasSameBytes(name) && scanner.peekByte() != 'n';
  }

  private static boolean moveToElement(JsonScanner scanner, int index) {
    if (scanner.peekByte() != '[') {
      return false;
    }
    for (int i = 0; scanner.advanceToMember(); i++) {
      if (i == index) {
        return true;
      }
      scanner.skipValue();
    }
    return false;
  }
}
