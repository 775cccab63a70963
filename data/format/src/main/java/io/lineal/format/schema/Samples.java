package io.lineal.format.schema;

import java.util.List;
import java.util.stream.IntStream;

/** Selects the parts of a table to examine. */
public final class Samples {
  private Samples() {}

  /**
   * Selects evenly spaced items, including the last, which usually has the newest columns and
   * values.
   */
  public static <T> List<T> selectEvenly(List<T> items, int count) {
    if (items.size() <= count) {
      return items;
    }
    return IntStream.range(0, count)
        .mapToObj(i -> items.get((int) ((items.size() - 1L) * i / Math.max(count - 1, 1))))
        .toList();
  }
}
