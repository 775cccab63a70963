package io.lineal.functions.regex;

import io.lineal.functions.kernel.Slice;
import java.util.Arrays;

/**
 * A backtracking matcher for ASCII text that reads the bytes in place and tests classes by table.
 * Steps never loop, so the recursion depth depends on the pattern and not on the text.
 */
final class AsciiRegexMatcher implements RegexMatcher {
  private final RegexStep firstStep;

  /** The start and end of each group. */
  private final int[] boundaries;

  private byte[] bytes = new byte[0];
  private int start;
  private int end;
  private int searchStart;

  AsciiRegexMatcher(RegexStep firstStep, int groupCount) {
    this.firstStep = firstStep;
    boundaries = new int[2 * groupCount + 2];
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
    boolean[] firstCharacters = firstStep.firstCharacters;
    int lastStart = firstStep.kind == RegexStep.Kind.TEXT_START ? start : end;
    for (int index = searchStart; index <= lastStart; index++) {
      if ((index == end || firstCharacters[bytes[index]]) && matchSteps(firstStep, index)) {
        boundaries[0] = index;
        searchStart = Math.max(boundaries[1], index + 1);
        return true;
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
    for (; step.kind == RegexStep.Kind.POSSESSIVE_RUN; step = step.next) {
      int runEnd = scanRun(step, index, step.maximum);
      if (runEnd - index < step.minimum) {
        return false;
      }
      index = runEnd;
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
    return (index == end || step.firstCharacters[bytes[index]]) && matchSteps(step, index);
  }

  private boolean matchGreedyRun(RegexStep step, int index) {
    for (int runEnd = scanRun(step, index, step.maximum);
        runEnd - index >= step.minimum;
        runEnd--) {
      if (tryStep(step.next, runEnd)) {
        return true;
      }
    }
    return false;
  }

  private boolean matchLazyRun(RegexStep step, int index) {
    int runEnd = scanRun(step, index, step.minimum);
    if (runEnd - index < step.minimum) {
      return false;
    }
    for (; !tryStep(step.next, runEnd); runEnd++) {
      if (runEnd == end || runEnd - index == step.maximum || !step.characters[bytes[runEnd]]) {
        return false;
      }
    }
    return true;
  }

  private int scanRun(RegexStep step, int index, int maximum) {
    boolean[] characters = step.characters;
    byte[] text = bytes;
    int limit = index + Math.min(maximum, end - index);
    while (index < limit && characters[text[index]]) {
      index++;
    }
    return index;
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
