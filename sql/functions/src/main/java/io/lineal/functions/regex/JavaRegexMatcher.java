package io.lineal.functions.regex;

import io.lineal.core.task.Cancellation;
import io.lineal.functions.kernel.RowErrors;
import io.lineal.functions.kernel.Slice;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Runs java.util.regex, which defines the syntax and the results, on the decoded text. */
final class JavaRegexMatcher implements RegexMatcher {
  private final Matcher matcher;
  private final Slice text = new Slice();
  private final CancellableText cancellableText = new CancellableText();
  private String decoded = "";
  private boolean hasOneBytePerCharacter;

  /** The last converted position; conversions move from it, so a scan takes linear time. */
  private int cursorCharacter;

  private int cursorByte;

  JavaRegexMatcher(Pattern pattern) {
    matcher = pattern.matcher("");
  }

  @Override
  public void resetText(Slice newText) {
    text.setRange(newText.bytes, newText.start, newText.end);
    decoded = text.toString();
    hasOneBytePerCharacter = decoded.length() == text.getLength();
    cursorCharacter = 0;
    cursorByte = text.start;
    matcher.reset(cancellableText);
  }

  @Override
  public boolean findNext() {
    return findMatch(false);
  }

  @Override
  public boolean findNextAtCharacter() {
    return findMatch(true);
  }

  private boolean findMatch(boolean keepsPairs) {
    try {
      boolean isFound = matcher.find();
      while (keepsPairs
          && isFound
          && matcher.start() < decoded.length()
          && Character.isLowSurrogate(decoded.charAt(matcher.start()))) {
        isFound = matcher.find(matcher.start() + 1);
      }
      return isFound;
    } catch (StackOverflowError e) {
      throw RowErrors.createInvalidArgument(
          "the pattern repeats a group too often for this text. Use a character class or a possessive quantifier");
    }
  }

  @Override
  public int getStart(int group) {
    return toByteIndex(matcher.start(group));
  }

  @Override
  public int getEnd(int group) {
    return toByteIndex(matcher.end(group));
  }

  private int toByteIndex(int characterIndex) {
    if (characterIndex < 0 || hasOneBytePerCharacter) {
      return characterIndex < 0 ? -1 : text.start + characterIndex;
    }
    while (cursorCharacter < characterIndex) {
      cursorByte += countBytes(decoded.charAt(cursorCharacter++));
    }
    while (cursorCharacter > characterIndex) {
      cursorByte -= countBytes(decoded.charAt(--cursorCharacter));
    }
    return cursorByte;
  }

  /** A surrogate pair's four bytes belong to its first half, so no index splits a character. */
  private static int countBytes(char character) {
    if (Character.isSurrogate(character)) {
      return Character.isHighSurrogate(character) ? 4 : 0;
    }
    return character < 0x80 ? 1 : character < 0x800 ? 2 : 3;
  }

  /** The decoded text. Its reads are the only calls that a search makes to outside code. */
  private final class CancellableText implements CharSequence {
    private int readsUntilCheck;

    @Override
    public char charAt(int index) {
      if (--readsUntilCheck < 0) {
        readsUntilCheck = CANCELLATION_INTERVAL;
        Cancellation.checkCancelled();
      }
      return decoded.charAt(index);
    }

    @Override
    public int length() {
      return decoded.length();
    }

    @Override
    public CharSequence subSequence(int start, int end) {
      return decoded.subSequence(start, end);
    }

    @Override
    public String toString() {
      return decoded;
    }
  }
}
