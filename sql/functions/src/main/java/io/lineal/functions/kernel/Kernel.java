package io.lineal.functions.kernel;

import io.lineal.core.column.Column;

/** Computes a function for a page of flat arguments. */
public interface Kernel {
  /** Returns one value per row, which must be null for each of the arguments' skipped rows. */
  Column computeColumn(Arguments arguments);
}
