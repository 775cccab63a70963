package io.lineal.planner.analyzer;

import com.google.common.collect.Comparators;
import com.google.common.graph.GraphBuilder;
import com.google.common.graph.MutableGraph;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.planner.analyzer.DataFlow.Read;
import io.lineal.planner.analyzer.DataFlow.Use;
import io.lineal.planner.analyzer.TableChange.Addition;
import io.lineal.planner.analyzer.TableChange.Removal;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.parser.SqlErrors;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;

/**
 * Orders the commits of the tables that a script writes between two COMMIT statements.
 *
 * <p>Tables keep the script's order if their statements do not interleave, so a failure leaves a
 * prefix of the script. Otherwise a table precedes each table that it has read, directly or not,
 * and that the script then changes in a way that can reduce what the read gives. A rerun then finds
 * at least the rows that it would find after a prefix.
 */
final class CommitOrder {
  /**
   * The statement {@code index} of the script.
   *
   * @param aliases all keys of its table
   * @param namedKeys the tables that it names, also through views
   * @param reads on which its effect depends, also through tables that the script has written
   */
  record Write(
      int index, TableChange change, Set<String> aliases, Set<String> namedKeys, Set<Read> reads) {
    String getKey() {
      return change.getKey();
    }
  }

  /** What the opposite order puts at risk, worst first. In a cycle, only ROWS does not yield. */
  private enum Risk {
    ROWS,
    SKIPPED_INPUT,
    DELETION_BOUND,
    LOG_ENTRY,
    NONE
  }

  private record Edge(String earlierKey, String laterKey, Risk risk) {}

  private final List<Write> writes;

  /** In the order of the tables' last statements, which is the default order. */
  private final SequencedMap<String, List<Write>> writesByKey = new LinkedHashMap<>();

  private final Map<String, List<Write>> writesByAlias = new HashMap<>();
  private final Set<Edge> edges = new LinkedHashSet<>();
  private final MutableGraph<String> graph = GraphBuilder.directed().build();

  /** By the index of a table's last statement, those of the table and its transitive successors. */
  private final Map<Integer, BitSet> reachableIndexes = new HashMap<>();

  /** By a statement's index, the earlier writes whose rows it reads, directly or not. */
  private final Map<Integer, Set<Write>> sourceWrites = new HashMap<>();

  CommitOrder(List<Write> writes) {
    this.writes = writes;
    for (Write write : writes) {
      sourceWrites.put(write.index(), findSourceWrites(write));
      String key = write.getKey();
      writesByKey.putLast(key, Lists.append(writesByKey.getOrDefault(key, List.of()), write));
      for (String alias : write.aliases()) {
        writesByAlias.computeIfAbsent(alias, _ -> new ArrayList<>()).add(write);
      }
      graph.addNode(key);
    }
    for (String key : writesByKey.keySet()) {
      getReachableIndexes(key).set(getLastIndex(key));
    }
  }

  private Set<Write> findSourceWrites(Write reader) {
    Set<Write> sources = new TreeSet<>(Comparator.comparingInt(Write::index));
    for (String key : reader.namedKeys()) {
      for (Write source : writesByAlias.getOrDefault(key, List.of()).reversed()) {
        if (sources.add(source)) {
          sources.addAll(getSourceWrites(source));
        }
        if (source.change().removal() == Removal.ALL) {
          break;
        }
      }
    }
    return sources;
  }

  List<String> sortTables() {
    for (List<Write> tableWrites : writesByKey.values()) {
      for (Write write : tableWrites.reversed()) {
        write.reads().stream()
            .sorted(Comparator.comparing(Read::key))
            .forEach(read -> collectReadEdges(write, read));
        collectLoadEdges(write);
        if (write.change().removal() == Removal.ALL) {
          // The commit has nothing else of the earlier statements.
          break;
        }
      }
    }
    List<Edge> cyclicEdges = addEdges(Risk.ROWS);
    if (!cyclicEdges.isEmpty()) {
      throw createCycleError(cyclicEdges.getFirst(), findInterleavedWrites());
    }
    addEdges(Risk.SKIPPED_INPUT);
    addEdges(Risk.DELETION_BOUND);
    addEdges(Risk.LOG_ENTRY);
    Set<String> order = new LinkedHashSet<>();
    writesByKey.keySet().forEach(key -> addInOrder(key, order));
    return List.copyOf(order);
  }

  private void collectReadEdges(Write reader, Read read) {
    for (Write later : writesByAlias.getOrDefault(read.key(), List.of())) {
      if (later.index() > read.writeIndex() && !later.getKey().equals(reader.getKey())) {
        Risk risk = findRisk(reader, read.use(), later);
        if (risk != Risk.NONE && reader.index() > getLastIndex(later.getKey())) {
          risk = Comparators.max(risk, findStagingRisk(reader, read, later));
        }
        edges.add(new Edge(reader.getKey(), later.getKey(), risk));
      }
    }
  }

  /**
   * Bounds the risk of a {@code reader} that follows all statements on the table of {@code later}.
   * It has {@code read} from a staging table, and overtakes only if that is not yet published.
   */
  private Risk findStagingRisk(Write reader, Read read, Write later) {
    int commitIndex = getLastIndex(later.getKey());
    // The staged rows are unpublished from commitIndex up to this statement.
    int pendingIndex = commitIndex;
    for (Write staging : getSourceWrites(reader)) {
      int lastIndex = getLastIndex(staging.getKey());
      if (staging.index() <= pendingIndex
          && lastIndex > pendingIndex
          && staging.reads().stream().anyMatch(item -> item.key().equals(read.key()))
          && (staging.getKey().equals(reader.getKey()) || !loadsReplacedRows(later, staging))) {
        pendingIndex = lastIndex;
      }
    }
    if (pendingIndex < reader.index()) {
      return Risk.NONE;
    }
    boolean isInterleaved = getWrites(reader.getKey()).getFirst().index() < commitIndex;
    return isInterleaved || read.use() == Use.ROWS ? Risk.ROWS : Risk.SKIPPED_INPUT;
  }

  /** If a rerun first replaces the staged rows, it is irrelevant whether they were published. */
  private boolean loadsReplacedRows(Write load, Write staging) {
    return getWrites(staging.getKey()).getFirst().change().removal() == Removal.ALL
        && isLoad(load)
        && (load.change().removal() == Removal.NONE || load.change().isRowLevel())
        && getSourceWrites(load).contains(staging);
  }

  /** Returns what {@code reader} can lose if its rerun sees the effect of {@code later}. */
  private Risk findRisk(Write reader, Use use, Write later) {
    boolean removes = later.change().removal() != Removal.NONE;
    boolean adds = later.change().addition() != Addition.NONE;
    boolean readerDeletes = reader.change().addition() == Addition.NONE;
    return switch (use) {
      // The rerun of a move copies the rows again, and then deletes them.
      case ROWS ->
          removes && !(readerDeletes && (followsCopy(reader, later) || isMove(reader, later)))
              ? Risk.ROWS
              : Risk.NONE;
      // The rerun of a move skips only rows that it would delete.
      case EXCLUDED_KEYS -> adds && !isMove(reader, later) ? Risk.ROWS : Risk.NONE;
      case CONDITION -> readerDeletes && !removes ? Risk.DELETION_BOUND : Risk.ROWS;
      // A log with entries before and after a load must not precede it.
      case VALUE_CONDITION ->
          !reader.change().isRowLevel() && addsRowsAfter(reader.getKey(), later)
              ? Risk.LOG_ENTRY
              : Risk.SKIPPED_INPUT;
      case STATISTIC -> !removes ? Risk.NONE : isMove(later, reader) ? Risk.ROWS : Risk.LOG_ENTRY;
    };
  }

  private boolean addsRowsAfter(String key, Write other) {
    return getWrites(key).stream()
        .anyMatch(
            write -> write.index() > other.index() && write.change().addition() != Addition.NONE);
  }

  private static boolean isLoad(Write write) {
    return write.change().addition() == Addition.NEW_ROWS
        && write.reads().stream()
            .filter(read -> read.use() != Use.STATISTIC && read.use() != Use.VALUE_CONDITION)
            .anyMatch(read -> !write.aliases().contains(read.key()));
  }

  /** Any later statement may record a load for a reader outside the script. */
  private void collectLoadEdges(Write write) {
    if (isLoad(write)) {
      for (String key : writesByKey.keySet()) {
        if (getLastIndex(key) > write.index() && !key.equals(write.getKey())) {
          edges.add(new Edge(write.getKey(), key, Risk.LOG_ENTRY));
        }
      }
    }
  }

  /**
   * Returns whether the script copies whole rows from the table of {@code source} to that of {@code
   * destination}, and then deletes all of the latter's keys from the former.
   */
  private boolean isMove(Write source, Write destination) {
    return getWrites(source.getKey()).stream()
        .filter(delete -> delete.index() >= source.index())
        .filter(delete -> destination.getKey().equals(delete.change().matchedKey()))
        .anyMatch(delete -> followsCopy(delete, destination));
  }

  /** Returns whether the table of {@code destination} gets whole rows before {@code delete}. */
  private boolean followsCopy(Write delete, Write destination) {
    return destination.change().columnNames().containsAll(delete.change().columnNames())
        && getWrites(destination.getKey()).stream()
            .filter(copy -> copy.index() < delete.index())
            .filter(copy -> copy.change().addition() == Addition.NEW_ROWS)
            .flatMap(copy -> copy.reads().stream())
            .anyMatch(read -> delete.aliases().contains(read.key()));
  }

  /** Returns the edges that would close a cycle. Those in the default order take precedence. */
  private List<Edge> addEdges(Risk risk) {
    List<Edge> cyclicEdges = new ArrayList<>();
    for (boolean backward : List.of(false, true)) {
      for (Edge edge : edges) {
        if (edge.risk() != risk || isBackward(edge.earlierKey(), edge.laterKey()) != backward) {
          continue;
        }
        if (getReachableIndexes(edge.laterKey()).get(getLastIndex(edge.earlierKey()))) {
          cyclicEdges.add(edge);
        } else {
          addEdge(edge);
        }
      }
    }
    return cyclicEdges;
  }

  private void addEdge(Edge edge) {
    graph.putEdge(edge.earlierKey(), edge.laterKey());
    int earlierIndex = getLastIndex(edge.earlierKey());
    int laterIndex = getLastIndex(edge.laterKey());
    BitSet successors = getReachableIndexes(edge.laterKey());
    for (BitSet reachable : reachableIndexes.values()) {
      if (reachable.get(earlierIndex) && !reachable.get(laterIndex)) {
        reachable.or(successors);
      }
    }
  }

  private boolean isBackward(String earlierKey, String laterKey) {
    return getLastIndex(earlierKey) > getLastIndex(laterKey);
  }

  /** Tables move only forward: one that waited would fall behind a log that records its change. */
  private void addInOrder(String key, Set<String> order) {
    if (!order.contains(key)) {
      for (String other : writesByKey.keySet()) {
        if (graph.hasEdgeConnecting(other, key)) {
          addInOrder(other, order);
        }
      }
      order.add(key);
    }
  }

  /**
   * Returns the statements before which to split the script so that each table's statements are
   * consecutive in each part. A table that nothing reads cannot be in a cycle, and does not count.
   */
  private List<Write> findInterleavedWrites() {
    Set<String> readKeys = new HashSet<>();
    for (Write write : writes) {
      readKeys.addAll(write.namedKeys());
      write.reads().forEach(read -> readKeys.add(read.key()));
    }
    List<Write> interleaved = new ArrayList<>();
    List<String> partKeys = new ArrayList<>();
    for (Write write : writes) {
      if (!Collections.disjoint(write.aliases(), readKeys)) {
        if (partKeys.contains(write.getKey()) && !partKeys.getLast().equals(write.getKey())) {
          interleaved.add(write);
          partKeys.clear();
        }
        partKeys.add(write.getKey());
      }
    }
    return interleaved;
  }

  private LinealException createCycleError(Edge edge, List<Write> interleaved) {
    // DELETE, UPDATE and MERGE cannot follow a COMMIT of their table.
    boolean needsJobs = false;
    for (Write write : Lists.filter(writes, item -> item.change().isRowLevel())) {
      int firstIndex = getWrites(write.getKey()).getFirst().index();
      needsJobs |=
          interleaved.stream()
              .anyMatch(split -> firstIndex < split.index() && split.index() <= write.index());
    }
    var positions = Lists.map(interleaved, write -> SqlErrors.getPosition(write.change().name()));
    return SqlErrors.create(
        ErrorCode.SQL_UNSUPPORTED,
        positions.getFirst(),
        "Tables '%s' and '%s' depend on each other's earlier rows in a cycle, so a failure between their commits could lose rows in either order; %s before the statement at %s"
            .formatted(
                edge.laterKey(),
                edge.earlierKey(),
                needsJobs ? "start a separate job" : "add COMMIT",
                String.join(
                    " and at ",
                    Lists.map(
                        positions,
                        position ->
                            "line %d, column %d".formatted(position.line(), position.column())))));
  }

  private BitSet getReachableIndexes(String key) {
    return reachableIndexes.computeIfAbsent(getLastIndex(key), _ -> new BitSet());
  }

  private Set<Write> getSourceWrites(Write reader) {
    return Objects.requireNonNull(sourceWrites.get(reader.index()));
  }

  private List<Write> getWrites(String key) {
    return Objects.requireNonNull(writesByKey.get(key));
  }

  private int getLastIndex(String key) {
    return getWrites(key).getLast().index();
  }
}
