package io.lineal.planner.analyzer;

import io.lineal.planner.logical.Lists;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The seeds that a client has inserted into calls whose user gave none. */
final class GeneratedSeeds {
  private final Set<Long> generated = new HashSet<>();
  private final Set<Long> required = new HashSet<>();

  /** Also adds the complement, which seeds the second draw of {@code uuid}. */
  void addSeed(long seed) {
    generated.addAll(List.of(seed, ~seed));
  }

  /** Notes that several jobs must draw the same values with {@code seed}. */
  void requireSeed(long seed) {
    required.add(seed);
  }

  Set<Long> listRemovableSeeds() {
    return Set.copyOf(Lists.filter(generated, seed -> !required.contains(seed)));
  }
}
