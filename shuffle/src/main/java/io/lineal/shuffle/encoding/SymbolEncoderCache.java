package io.lineal.shuffle.encoding;

import io.lineal.core.column.BytesColumn;
import org.jspecify.annotations.Nullable;

/**
 * The symbol table of one string column, shared by all batches of a stage on a worker. Sharing
 * saves training, and keeps the number of distinct tables in a reader's CPU cache small.
 * Thread-safe.
 */
public final class SymbolEncoderCache {
  /**
   * With longer codes, zstd on whole pages is both smaller and faster (journal/shuffle-strings.md).
   */
  private static final double MAX_CODE_LENGTH = 14;

  /** A table is replaced when it compresses this much worse than it did its own sample. */
  private static final double MAX_LENGTH_GROWTH = 1.25;

  private @Nullable SymbolEncoder encoder;
  private double trainedLength;

  /** Returns an encoder that suits {@code sample}, or null if no symbol table does. */
  synchronized @Nullable SymbolEncoder findEncoder(BytesColumn sample) {
    double length =
        encoder == null
            ? Double.POSITIVE_INFINITY
            : SymbolTrainer.measureCodeLength(encoder, sample);
    if (length > trainedLength * MAX_LENGTH_GROWTH) {
      encoder = SymbolTrainer.trainEncoder(sample);
      trainedLength = SymbolTrainer.measureCodeLength(encoder, sample);
      length = trainedLength;
    }
    return length <= MAX_CODE_LENGTH ? encoder : null;
  }
}
