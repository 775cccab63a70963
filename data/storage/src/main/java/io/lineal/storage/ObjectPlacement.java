package io.lineal.storage;

import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Chooses among equivalent names of a new object, to control which server stores it. */
public final class ObjectPlacement {
  private static final int MAX_CANDIDATE_COUNT = 4;

  private ObjectPlacement() {}

  /**
   * Returns the lowest index whose candidate URI is stored on a given server.
   *
   * @param serverNumber taken modulo the server count, so consecutive numbers rotate over all
   */
  public static int selectIndex(Store store, long serverNumber, IntFunction<String> candidateUris) {
    int serverIndex =
        Math.floorMod(serverNumber, store.locateObject(candidateUris.apply(0)).getServerCount());
    int index = 0;
    while (store.locateObject(candidateUris.apply(index)).getServerIndex() != serverIndex) {
      index++;
    }
    return index;
  }

  /**
   * Returns the result of {@link #selectUri}, followed by such URIs on some other servers, for
   * {@link Store#putEquivalentObject}.
   */
  public static List<String> listCandidateUris(
      Store store, long serverNumber, String prefix, String extension) {
    int serverCount = store.locateObject(prefix).getServerCount();
    IntStream otherOffsets = new Random(prefix.hashCode()).ints(0, serverCount);
    return IntStream.concat(IntStream.of(0), otherOffsets)
        .distinct()
        .limit(Math.min(serverCount, MAX_CANDIDATE_COUNT))
        .mapToObj(offset -> selectUri(store, serverNumber + offset, prefix, extension))
        .toList();
  }

  /**
   * Returns those of {@code directoryUris} over which to spread objects for S3's request limit per
   * prefix. A sharded bucket spreads them by their keys, and lists each directory on every server,
   * so it gets one.
   */
  public static List<String> selectDirectories(Store store, List<String> directoryUris) {
    return directoryUris.size() > 1
            && store.locateObject(directoryUris.getFirst()).getServerCount() > 1
        ? directoryUris.subList(0, 1)
        : directoryUris;
  }

  /** Selects among {@code prefix + extension} and the same with a number between the two. */
  public static String selectUri(Store store, long serverNumber, String prefix, String extension) {
    IntFunction<String> candidates = index -> prefix + (index == 0 ? "" : "-" + index) + extension;
    return candidates.apply(selectIndex(store, serverNumber, candidates));
  }
}
