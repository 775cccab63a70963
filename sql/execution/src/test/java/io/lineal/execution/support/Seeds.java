package io.lineal.execution.support;

import java.util.stream.IntStream;

/** The seeds of the property tests. {@code -Dlineal.seedFactor=N} runs N times as many. */
public final class Seeds {
  private Seeds() {}

  public static IntStream getSeeds(int count) {
    return IntStream.range(0, count * Integer.getInteger("lineal.seedFactor", 1));
  }
}
