package io.lineal.storage;

import java.util.function.LongFunction;

/** Finds the end of a gapless series of objects without a listing, which is not atomic. */
public final class NumberedObjects {
  private NumberedObjects() {}

  /** Returns the highest existing number, by exponential search upward from {@code knownNumber}. */
  public static long findLastNumber(Store store, LongFunction<String> formatUri, long knownNumber) {
    long lastNumber = knownNumber;
    long step = 1;
    while (true) {
      if (store.findObject(formatUri.apply(lastNumber + step)) != null) {
        lastNumber += step;
        step *= 2;
      } else if (step > 1) {
        step = 1;
      } else {
        return lastNumber;
      }
    }
  }
}
