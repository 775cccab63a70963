package io.lineal.planner.draw;

import com.google.common.collect.Sets;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.session.CacheState.KeyOrigin;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Describes how the row keys of a relation are computed. Equal origins give a row the same key, and
 * origins without a common source give unrelated keys.
 *
 * @param origins one for each input of a union
 */
record KeyOrigins(Set<Origin> origins) {
  /**
   * @param formula a hash of the computation, which does not depend on the rest of the script
   * @param sources the tables, ranges and other relations whose keys the computation reads
   * @param readSources like {@code sources}, but with a cache in place of its own sources
   * @param shapeIds the plans in the computation whose keys depend on more than {@code formula}
   * @param salt like {@code formula}, but 0 for the rows of a write, so that keys may depend on it
   */
  record Origin(
      long formula, Set<Long> sources, Set<Long> readSources, Set<Integer> shapeIds, long salt) {
    /** A write changes the formula of a join, but not its salt. {@link ReplacedRows} checks it. */
    boolean computesSameKeys(Origin other) {
      return equals(other)
          || (salt != 0 && salt == other.salt && shapeIds.isEmpty() && other.shapeIds.isEmpty());
    }
  }

  /** Changing this hash changes all draws. */
  static long hashValues(String label, long... values) {
    Hasher hasher = Hashing.murmur3_128().newHasher().putUnencodedChars(label);
    for (long value : values) {
      hasher.putLong(value);
    }
    return hasher.hash().asLong();
  }

  static KeyOrigins createSource(long sourceId) {
    return createOrigin(sourceId, Set.of(sourceId), Set.of(sourceId), Set.of(), sourceId);
  }

  static KeyOrigins createWrite(long sourceId) {
    return createOrigin(sourceId, Set.of(sourceId), Set.of(sourceId), Set.of(), 0);
  }

  static KeyOrigins decodeOrigins(CachedTable cached, List<KeyOrigin> origins) {
    Set<Long> cacheIds = Set.of(hashValues(cached.location()));
    return new KeyOrigins(
        origins.stream()
            .map(
                stored ->
                    new Origin(
                        stored.formula(), stored.sources(), cacheIds, Set.of(), stored.salt()))
            .collect(Collectors.toUnmodifiableSet()));
  }

  List<KeyOrigin> encodeOrigins() {
    return Lists.map(
        origins, origin -> new KeyOrigin(origin.formula(), origin.sources(), origin.salt()));
  }

  /** No key may depend on this, because a write adds an origin to its table. */
  private long getFormula() {
    return origins.size() == 1
        ? origins.iterator().next().formula()
        : hashValues("union", origins.stream().mapToLong(Origin::formula).sum());
  }

  /** Returns the origin of keys that {@code operation} computes from these. */
  KeyOrigins deriveOrigin(String operation, Set<Integer> shapeIds) {
    return createOrigin(
        hashValues(operation, getFormula()),
        getSources(),
        getReadSources(),
        Sets.union(getShapeIds(), shapeIds),
        hashValues(operation, getSalt()));
  }

  /** Returns the origins of keys that are hashed anew, and so are unrelated to these. */
  KeyOrigins deriveSelection() {
    return new KeyOrigins(
        origins.stream()
            .map(
                origin ->
                    new Origin(
                        hashValues("selection", origin.formula()),
                        deriveSelectionIds(origin.sources()),
                        deriveSelectionIds(origin.readSources()),
                        origin.shapeIds(),
                        origin.salt() == 0 ? 0 : hashValues("selection", origin.salt())))
            .collect(Collectors.toUnmodifiableSet()));
  }

  private static Set<Long> deriveSelectionIds(Set<Long> sources) {
    return Set.copyOf(Lists.map(sources, id -> hashValues("selection", id)));
  }

  /** Returns the origin of these keys, salted to differ from those of {@code other}. */
  KeyOrigins deriveSeparation(KeyOrigins other, int shapeId) {
    return createOrigin(
        hashValues("after", other.getFormula(), getFormula()),
        getSources(),
        getReadSources(),
        Sets.union(getShapeIds(), Set.of(shapeId)),
        hashValues("after", other.getSalt(), getSalt()));
  }

  long getSalt() {
    return origins.stream().mapToLong(Origin::salt).sum();
  }

  /** The result is the same in any order of the joins, like the XOR of the keys. */
  KeyOrigins joinWith(KeyOrigins other) {
    return createOrigin(
        getFormula() + other.getFormula(),
        Sets.union(getSources(), other.getSources()),
        Sets.union(getReadSources(), other.getReadSources()),
        Sets.union(getShapeIds(), other.getShapeIds()),
        getSalt() + other.getSalt());
  }

  KeyOrigins uniteWith(KeyOrigins other) {
    return new KeyOrigins(Set.copyOf(Sets.union(origins, other.origins)));
  }

  /** Records that the rows of {@code source} are joined, but draw with their matches' keys. */
  KeyOrigins addUnusedInput(KeyOrigins source, String operation) {
    Set<Long> otherSources = Sets.difference(source.getSources(), getSources());
    long formula = hashValues(operation, source.getFormula());
    return otherSources.isEmpty()
        ? this
        : uniteWith(
            createOrigin(
                formula,
                otherSources,
                Sets.difference(source.getReadSources(), getReadSources()),
                source.getShapeIds(),
                0));
  }

  /** Returns whether keys other than {@code stored} depend on more than the row of one source. */
  boolean hasDerivedKeysExcept(List<KeyOrigins> stored) {
    return Sets.difference(origins, Set.copyOf(Lists.flatMap(stored, KeyOrigins::origins))).stream()
        .anyMatch(origin -> origin.salt() != 0 && !origin.sources().contains(origin.formula()));
  }

  boolean sharesSourceWith(KeyOrigins other) {
    return !Collections.disjoint(getSources(), other.getSources());
  }

  /**
   * Returns whether each row that is in both relations has the same key in both. The rows of a
   * cache count as other rows than those of its sources.
   */
  boolean agreesWith(KeyOrigins other) {
    return equals(other)
        || Sets.cartesianProduct(List.of(origins, other.origins)).stream()
            .allMatch(
                pair ->
                    pair.getFirst().computesSameKeys(pair.getLast())
                        || Collections.disjoint(
                            pair.getFirst().readSources(), pair.getLast().readSources()));
  }

  /** Like {@link #agreesWith}, for two evaluations of one view, with writes between them. */
  boolean agreesAcrossWrites(KeyOrigins other) {
    return findRelatedSalts(other).equals(other.findRelatedSalts(this));
  }

  private Set<Long> findRelatedSalts(KeyOrigins other) {
    Set<Long> otherSources = other.getSources();
    return origins.stream()
        .filter(
            origin -> origin.salt() != 0 && !Collections.disjoint(origin.sources(), otherSources))
        .map(Origin::salt)
        .collect(Collectors.toSet());
  }

  private Set<Long> getSources() {
    return Set.copyOf(Lists.flatMap(origins, Origin::sources));
  }

  private Set<Long> getReadSources() {
    return Set.copyOf(Lists.flatMap(origins, Origin::readSources));
  }

  private Set<Integer> getShapeIds() {
    return Set.copyOf(Lists.flatMap(origins, Origin::shapeIds));
  }

  private static KeyOrigins createOrigin(
      long formula, Set<Long> sources, Set<Long> readSources, Set<Integer> shapeIds, long salt) {
    return new KeyOrigins(
        Set.of(
            new Origin(
                formula,
                Set.copyOf(sources),
                Set.copyOf(readSources),
                Set.copyOf(shapeIds),
                salt)));
  }
}
