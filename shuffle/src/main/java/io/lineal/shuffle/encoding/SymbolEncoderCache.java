package io.lineal.shuffle.encoding;

import io.lineal.core.column.BytesColumn;
import org.jspecify.annotations.Nullable;

/**
 * The symbol table of one string column, shared by all batches of a stage on a worker. Sharing
 * saves training, and keeps the number of distinct tables in a reader's CPU cache small.
 * Thread-safe.
 */
public final class SymbolEncoderCache {
  /** Compression that saves less than this is not worth its CPU time. */
  private static final double MAX_USEFUL_RATIO = 0.85;

  /** A table is replaced when it compresses this much worse than it did its own sample. */
  private static final double MAX_RATIO_GROWTH = 1.25;

  private @Nullable SymbolEncoder encoder;
  private double trainedRatio;

  /** Returns an encoder that suits {@code sample}, or null if such strings are best left plain. */
  synchronized @Nullable SymbolEncoder findEncoder(BytesColumn sample) {
    double ratio =
        encoder == null ? Double.POSITIVE_INFINITY : SymbolTrainer.measureRatio(encoder, sample);
    if (ratio > trainedRatio * MAX_RATIO_GROWTH) {
      encoder = SymbolTrainer.trainEncoder(sample);
      trainedRatio = SymbolTrainer.measureRatio(encoder, sample);
      ratio = trainedRatio;
    }
    return ratio <= MAX_USEFUL_RATIO ? encoder : null;
  }
}
