package io.lineal.shuffle.format.encoding;

/** How one run stores a string column. The header chunk starts with the constant's tag. */
final class StringEncoding {
  /** The header holds the entries, and a page the packed ids. */
  static final int DICTIONARY = 0;

  /** A page holds the packed length codes, and then the bytes. */
  static final int PLAIN = 1;

  /**
   * The header holds a pattern, and a page the number of strings that match, their {@link
   * RepeatEncoder references}, the distinct ones' packed values of each field, and a PLAIN page
   * with the other strings.
   */
  static final int PATTERN = 3;

  /** Like {@link #PATTERN} without the references, in the checkpoints of release 0.4.0. */
  static final int PATTERN_WITHOUT_REFERENCES = 2;

  /** Is set in the tag if each page is compressed by {@link ChunkCompressor}. */
  static final int ZSTD_FLAG = 4;

  /** The length code of NULL, which equals its dictionary id. */
  static final int NULL_CODE = StringDictionary.NULL_ID;

  /** The length code of a string that matches the pattern. */
  static final int MATCH_CODE = 1;

  /** The length code of any other string is this plus the number of its stored bytes. */
  static final int EMPTY_CODE = 2;

  private StringEncoding() {}

  /** Returns the number of stored bytes. */
  static int getLength(long lengthCode) {
    return Math.max(0, (int) lengthCode - EMPTY_CODE);
  }

  /** Returns 1 for {@link #MATCH_CODE} and otherwise 0, without a branch. */
  static int isMatch(long lengthCode) {
    return (int) (((lengthCode ^ MATCH_CODE) - 1) >>> 63);
  }
}
