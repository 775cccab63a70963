package io.lineal.functions.regex;

import io.lineal.functions.kernel.Slice;

/** Finds the matches of a regular expression in UTF-8 text; positions are byte indexes. */
interface RegexMatcher {
  /** The steps between cancellation checks, since backtracking can take exponential time. */
  int CANCELLATION_INTERVAL = 1 << 16;

  /** Starts a new text, whose bytes must not change while it is searched. */
  void resetText(Slice text);

  /** Finds the next match, as {@link Matcher#find()} does. */
  boolean findNext();

  /** As {@link #findNext}, but no match starts between the two halves of a surrogate pair. */
  default boolean findNextAtCharacter() {
    return findNext();
  }

  /** Returns -1 if the group did not take part in the match. */
  int getStart(int group);

  int getEnd(int group);
}
