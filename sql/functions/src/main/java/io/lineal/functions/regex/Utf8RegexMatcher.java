package io.lineal.functions.regex;

import io.lineal.core.codec.LittleEndian;
import io.lineal.core.task.Cancellation;
import io.lineal.functions.kernel.Slice;
import io.lineal.functions.string.Utf8;
import java.util.Arrays;

/**
 * A backtracking matcher for UTF-8 text that reads the bytes in place and tests classes by table.
 * Steps never loop, so the recursion depth depends on the pattern and not on the text.
 */
final class Utf8RegexMatcher implements RegexMatcher {
  private static final long SIGN_BITS = 0x8080808080808080L;

  private final RegexStep firstStep;

  /** The first step that is not a capture. */
  private final RegexStep leadingStep;

  /** The start and end of each group. */
  private final int[] boundaries;

  private byte[] bytes = new byte[0];
  private int start;
  private int end;
  private int searchStart;
  private int stepsUntilCheck;

  Utf8RegexMatcher(RegexStep firstStep, int groupCount) {
    this.firstStep = firstStep;
    RegexStep step = firstStep;
    while (step.kind == RegexStep.Kind.CAPTURE) {
      step = step.next;
    }
    leadingStep = step;
    boundaries = new int[2 * groupCount + 2];
  }

  /**
   * Returns false for text that needs java.util.regex: malformed UTF-8, a surrogate pair, or a line
   * terminator outside ASCII.
   */
  static boolean supportsText(Slice text) {
    if (Utf8.isAscii(text)) {
      return true;
    }
    byte[] bytes = text.bytes;
    int index = text.start;
    while (index < text.end) {
      if (index + Long.BYTES <= text.end && (LittleEndian.getLong(bytes, index) & SIGN_BITS) == 0) {
        index += Long.BYTES;
      } else if (bytes[index] >= 0) {
        index++;
      } else if (isSupportedCharacter(bytes, index, text.end)) {
        index += getCharacterLength(bytes[index]);
      } else {
        return false;
      }
    }
    return true;
  }

  private static boolean isSupportedCharacter(byte[] bytes, int index, int end) {
    int first = bytes[index] & 0xFF;
    int length = getCharacterLength(bytes[index]);
    if (first < 0xC2
        || first > 0xEF
        || index + length > end
        || !Utf8.isContinuation(bytes[index + 1])
        || !Utf8.isContinuation(bytes[index + length - 1])) {
      return false;
    }
    int prefix = ((first & 0x1F) << 6) | (bytes[index + 1] & 0x3F);
    if (length == 2) {
      return prefix != 0x85;
    }
    char character = (char) ((prefix << 6) | (bytes[index + 2] & 0x3F));
    return character >= 0x800
        && !Character.isSurrogate(character)
        && character != 0x2028
        && character != 0x2029;
  }

  @Override
  public void resetText(Slice text) {
    bytes = text.bytes;
    start = text.start;
    end = text.end;
    searchStart = start;
  }

  @Override
  public boolean findNext() {
    Arrays.fill(boundaries, -1);
    int lastStart = firstStep.kind == RegexStep.Kind.TEXT_START ? start : end;
    boolean[] firstCharacters = firstStep.firstCharacters;
    byte[] text = bytes;
    for (int index = searchStart; index <= lastStart; index++) {
      while (index < lastStart && !firstCharacters[text[index] & 0xFF]) {
        index++;
      }
      if (tryStep(firstStep, index)) {
        boundaries[0] = index;
        searchStart = Math.max(boundaries[1], index + 1);
        return true;
      }
      // A later start within an unbounded run could only reach the ends that have just failed.
      if (leadingStep.maximum == Integer.MAX_VALUE
          && index < end
          && !Utf8.isContinuation(text[index])) {
        index = Math.max(index, scanRun(leadingStep, index, Integer.MAX_VALUE) - 1);
      }
    }
    return false;
  }

  @Override
  public int getStart(int group) {
    return boundaries[2 * group];
  }

  @Override
  public int getEnd(int group) {
    return boundaries[2 * group + 1];
  }

  /** Follows the steps that have no choice in a loop, and recurses for the others. */
  private boolean matchSteps(RegexStep step, int index) {
    countWork(1);
    for (; step.kind == RegexStep.Kind.POSSESSIVE_RUN; step = step.next) {
      index = scanMinimum(step, index);
      if (index < 0) {
        return false;
      }
      if (step.maximum > step.minimum) {
        index = scanRun(step, index, step.maximum - step.minimum);
      }
    }
    return switch (step.kind) {
      case GREEDY_RUN -> matchGreedyRun(step, index);
      case LAZY_RUN -> matchLazyRun(step, index);
      case CAPTURE -> {
        // Recording only on success leaves nothing to undo.
        boolean isMatch = matchSteps(step.next, index);
        if (isMatch) {
          boundaries[step.boundary] = index;
        }
        yield isMatch;
      }
      case BRANCH -> tryStep(step.next, index) || tryStep(step.alternative, index);
      case TEXT_START -> index == start && matchSteps(step.next, index);
      case TEXT_END -> isAtLastLineEnd(index) && matchSteps(step.next, index);
      default -> {
        boundaries[1] = index;
        yield true;
      }
    };
  }

  private boolean tryStep(RegexStep step, int index) {
    return (index == end
            || (step.firstCharacters[bytes[index] & 0xFF] && !Utf8.isContinuation(bytes[index])))
        && matchSteps(step, index);
  }

  private boolean matchGreedyRun(RegexStep step, int index) {
    int shortestEnd = scanMinimum(step, index);
    if (shortestEnd < 0) {
      return false;
    }
    for (int runEnd = scanRun(step, index, step.maximum); runEnd >= shortestEnd; runEnd--) {
      if (tryStep(step.next, runEnd)) {
        return true;
      }
    }
    return false;
  }

  private boolean matchLazyRun(RegexStep step, int index) {
    int runEnd = scanMinimum(step, index);
    if (runEnd < 0) {
      return false;
    }
    for (int count = step.minimum; !tryStep(step.next, runEnd); count++) {
      if (runEnd == end || count == step.maximum || !step.characters[bytes[runEnd] & 0xFF]) {
        return false;
      }
      runEnd += getCharacterLength(bytes[runEnd]);
      countWork(1);
    }
    return true;
  }

  /** Returns the end of the step's shortest run, or -1 if the text has none at {@code index}. */
  private int scanMinimum(RegexStep step, int index) {
    stepsUntilCheck -= step.minimum;
    for (int count = step.minimum; count > 0; count--) {
      if (index == end || !step.characters[bytes[index] & 0xFF]) {
        return -1;
      }
      index += getCharacterLength(bytes[index]);
    }
    return index;
  }

  /** Returns the end of the longest run of at most {@code maximum} characters. */
  private int scanRun(RegexStep step, int runStart, int maximum) {
    boolean[] characters = step.characters;
    byte[] text = bytes;
    int limit = end;
    int index = runStart;
    if (maximum >= limit - index) {
      while (index < limit && characters[text[index] & 0xFF]) {
        index++;
      }
    } else {
      for (int i = 0; i < maximum && index < limit && characters[text[index] & 0xFF]; i++) {
        index += getCharacterLength(text[index]);
      }
    }
    countWork(index - runStart);
    return index;
  }

  private void countWork(int stepCount) {
    stepsUntilCheck -= stepCount;
    if (stepsUntilCheck < 0) {
      stepsUntilCheck = CANCELLATION_INTERVAL;
      Cancellation.checkCancelled();
    }
  }

  private static int getCharacterLength(byte firstByte) {
    return firstByte >= 0 ? 1 : firstByte < (byte) 0xE0 ? 2 : 3;
  }

  /** $ also matches before a line terminator that ends the text. */
  private boolean isAtLastLineEnd(int index) {
    return switch (end - index) {
      case 0 -> true;
      case 1 ->
          bytes[index] == '\r'
              || (bytes[index] == '\n' && (index == start || bytes[index - 1] != '\r'));
      case 2 -> bytes[index] == '\r' && bytes[index + 1] == '\n';
      default -> false;
    };
  }
}
