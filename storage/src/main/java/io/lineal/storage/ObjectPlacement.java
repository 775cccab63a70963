package io.lineal.storage;

import java.util.function.IntFunction;

/** Chooses among equivalent names of a new object, to control which server stores it. */
public final class ObjectPlacement {
  private ObjectPlacement() {}

  /**
   * Returns the lowest index whose candidate URI is stored on a given server.
   *
   * @param serverNumber taken modulo the server count, so consecutive numbers rotate over all
   */
  public static int selectIndex(Store store, long serverNumber, IntFunction<String> candidateUris) {
    int serverIndex = Math.floorMod(serverNumber, store.getServerCount(candidateUris.apply(0)));
    int index = 0;
    while (store.getServerIndex(candidateUris.apply(index)) != serverIndex) {
      index++;
    }
    return index;
  }

  /** Selects among {@code prefix + extension} and the same with a number between the two. */
  public static String selectUri(Store store, long serverNumber, String prefix, String extension) {
    IntFunction<String> candidates = index -> prefix + (index == 0 ? "" : "-" + index) + extension;
    return candidates.apply(selectIndex(store, serverNumber, candidates));
  }
}
