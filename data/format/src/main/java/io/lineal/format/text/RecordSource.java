package io.lineal.format.text;

/** Divides a {@link TextInput} into records. A record belongs to the offset of its first byte. */
public interface RecordSource {
  /** Returns whether {@link #seekRecord} is supported. */
  boolean isSplittable();

  /** Returns whether {@link #seekRecord} is always right, instead of a guess from nearby text. */
  default boolean isSeekExact() {
    return true;
  }

  /**
   * Moves the input to the first line that starts at or after {@code offset} and outside any
   * record.
   */
  void seekRecord(long offset);

  /**
   * Reads some records that start before {@code endOffset}, and returns their count; 0 if none is
   * left. Reports each to {@link TextInput#markRecord}.
   */
  int readRecords(long endOffset);
}
