package io.lineal.scheduler.policy;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The pairs of nodes that are known not to reach each other, which may be a sample of all such
 * pairs. See journal/partitions.md.
 */
public final class UnreachablePairs<T> {
  private final Map<T, Set<T>> peersByNode = new LinkedHashMap<>();

  public void addPair(T first, T second) {
    peersByNode.computeIfAbsent(first, _ -> new LinkedHashSet<>()).add(second);
    peersByNode.computeIfAbsent(second, _ -> new LinkedHashSet<>()).add(first);
  }

  public void addPairs(UnreachablePairs<T> other) {
    other.peersByNode.forEach((node, peers) -> peers.forEach(peer -> addPair(node, peer)));
  }

  private Set<T> getPeers(T node) {
    return peersByNode.getOrDefault(node, Set.of());
  }

  /**
   * Returns the largest set of nodes that chains of pairs connect to one of {@code nodes}. Nothing
   * shows how the sides of two such sets correspond.
   */
  public Set<T> findLargestComponent(Collection<T> nodes) {
    Set<T> visited = new HashSet<>();
    Set<T> largest = Set.of();
    for (T start : nodes) {
      List<T> component = new ArrayList<>();
      if (visited.add(start)) {
        component.add(start);
      }
      for (int index = 0; index < component.size(); index++) {
        for (T peer : getPeers(component.get(index))) {
          if (visited.add(peer)) {
            component.add(peer);
          }
        }
      }
      largest = component.size() > largest.size() ? new LinkedHashSet<>(component) : largest;
    }
    return largest;
  }

  /**
   * Divides a component into sides that contain no pair.
   *
   * <p>This colors a graph, always next the node whose peers have the most colors (DSATUR). That
   * finds both sides of a bipartite graph, however few of its edges are known.
   */
  public List<List<T>> findSides(Set<T> component) {
    Map<T, BitSet> peerSidesByNode = new LinkedHashMap<>();
    component.forEach(node -> peerSidesByNode.put(node, new BitSet()));
    Comparator<Map.Entry<T, BitSet>> order =
        Comparator.<Map.Entry<T, BitSet>>comparingInt(entry -> entry.getValue().cardinality())
            .thenComparingInt(entry -> getPeers(entry.getKey()).size());

    List<List<T>> sides = new ArrayList<>();
    while (!peerSidesByNode.isEmpty()) {
      Map.Entry<T, BitSet> next = Collections.max(peerSidesByNode.entrySet(), order);
      T node = next.getKey();
      int sideIndex = next.getValue().nextClearBit(0);
      peerSidesByNode.remove(node);
      if (sideIndex == sides.size()) {
        sides.add(new ArrayList<>());
      }
      sides.get(sideIndex).add(node);
      for (T peer : getPeers(node)) {
        BitSet peerSides = peerSidesByNode.get(peer);
        if (peerSides != null) {
          peerSides.set(sideIndex);
        }
      }
    }
    return sides;
  }
}
