package io.lineal.functions.regex;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One step of a compiled pattern, linked to the steps that follow it. */
final class RegexStep {
  enum Kind {
    /** Between {@code minimum} and {@code maximum} characters of a class, longest first. */
    GREEDY_RUN,
    LAZY_RUN,
    /** The longest run only. */
    POSSESSIVE_RUN,
    /** Records the position as a group boundary. */
    CAPTURE,
    /** Tries {@code next}, then {@code alternative}. */
    BRANCH,
    TEXT_START,
    TEXT_END,
    ACCEPT
  }

  /** Tables are indexed by byte. A class contains all bytes above 127, or none. */
  static final int ALPHABET_SIZE = 256;

  final Kind kind;
  final RegexStep next;
  RegexStep alternative = this;
  boolean[] characters = new boolean[ALPHABET_SIZE];
  int minimum;
  int maximum;
  int boundary;

  /** The characters at which this step and its successors can match. */
  final boolean[] firstCharacters = new boolean[ALPHABET_SIZE];

  private RegexStep(Kind kind, @Nullable RegexStep next) {
    this.kind = kind;
    this.next = next == null ? this : next;
  }

  static RegexStep createAccept() {
    RegexStep step = new RegexStep(Kind.ACCEPT, null);
    Arrays.fill(step.firstCharacters, true);
    return step;
  }

  static RegexStep createAssertion(Kind kind, RegexStep next) {
    return new RegexStep(kind, next).addFirstCharacters(next.firstCharacters);
  }

  static RegexStep createCapture(int boundary, RegexStep next) {
    RegexStep step = createAssertion(Kind.CAPTURE, next);
    step.boundary = boundary;
    return step;
  }

  static RegexStep createBranch(RegexStep preferred, RegexStep alternative) {
    RegexStep step =
        createAssertion(Kind.BRANCH, preferred).addFirstCharacters(alternative.firstCharacters);
    step.alternative = alternative;
    return step;
  }

  static RegexStep createRun(
      Kind kind, boolean[] characters, int minimum, int maximum, RegexStep next) {
    // Giving characters back cannot help if the next step cannot start with one of them.
    boolean overlapsNext =
        IntStream.range(0, ALPHABET_SIZE).anyMatch(i -> characters[i] && next.firstCharacters[i]);
    boolean needsBacktracking = minimum < maximum && overlapsNext;
    RegexStep step =
        new RegexStep(needsBacktracking ? kind : Kind.POSSESSIVE_RUN, next)
            .addFirstCharacters(characters);
    step.characters = characters;
    step.minimum = minimum;
    step.maximum = maximum;
    return minimum == 0 ? step.addFirstCharacters(next.firstCharacters) : step;
  }

  private RegexStep addFirstCharacters(boolean[] added) {
    for (int i = 0; i < ALPHABET_SIZE; i++) {
      firstCharacters[i] |= added[i];
    }
    return this;
  }
}
