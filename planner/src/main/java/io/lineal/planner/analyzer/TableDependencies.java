package io.lineal.planner.analyzer;

import io.lineal.core.table.Catalog;
import io.lineal.planner.analyzer.DataFlow.Content;
import io.lineal.planner.analyzer.DataFlow.Read;
import io.lineal.planner.analyzer.DataFlow.Reads;
import io.lineal.planner.analyzer.DataFlow.Use;
import io.lineal.planner.analyzer.TableChange.Removal;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Records what each statement reads, for conflicts and the order of commits. The job's plan cannot
 * tell: it has no scan of a table that the script has created, overwritten or pruned away.
 */
final class TableDependencies {
  /** {@code change} is null for a query. */
  private record Access(
      int commitGroup, Set<String> readKeys, @Nullable TableChange change, Set<Read> reads) {}

  /**
   * The reads behind a table's content after the statement {@code writeIndex}.
   *
   * @param replacingGroup the last commit group that has kept none of the stored rows, or -1
   */
  private record Version(
      String key,
      int writeIndex,
      int replacingGroup,
      Set<Read> rowReads,
      Map<String, Set<Read>> readsByColumnName) {
    Content describeContent(Relation relation, Set<Read> rows) {
      return new Content(
          relation.getColumns(),
          new Reads(rows, Lists.map(relation.getNames(), this::getColumnReads)));
    }

    Set<Read> getColumnReads(String name) {
      return readsByColumnName.getOrDefault(name.toLowerCase(Locale.ROOT), Set.of());
    }
  }

  private record VisibleVersion(Version version, Relation relation) {}

  private final Catalog catalog;
  private final List<Access> accesses = new ArrayList<>();
  private final Map<String, Version> versionsByKey = new HashMap<>();
  private final IdentityHashMap<LogicalNode, VisibleVersion> versionsByPlan =
      new IdentityHashMap<>();
  private final IdentityHashMap<LogicalNode, Content> targetsByPlan = new IdentityHashMap<>();

  TableDependencies(Catalog catalog) {
    this.catalog = catalog;
  }

  void addQuery(int commitGroup, Set<String> readKeys) {
    accesses.add(new Access(commitGroup, readKeys, null, Set.of()));
  }

  /** Declares the rows to which the next statement, a DELETE, UPDATE or MERGE, applies. */
  void addTarget(String key, Relation rows) {
    targetsByPlan.put(rows.plan(), getVersion(key).describeContent(rows, Set.of()));
  }

  /**
   * Adds a statement that writes or changes {@code rows}, after which queries see {@code content}.
   */
  void addWrite(
      int commitGroup,
      Set<String> readKeys,
      TableChange change,
      Relation rows,
      @Nullable Relation content) {
    String key = change.getKey();
    Set<String> aliases = findKeys(key);
    boolean replaces = change.removal() == Removal.ALL;
    Reads reads = new DataFlow(plan -> findContent(plan, commitGroup)).findReads(rows);
    // What a rerun of the statement skips because of its own table is still in that table.
    boolean keepsRows =
        !replaces
            || reads.rows().stream()
                .anyMatch(read -> aliases.contains(read.key()) && read.use() == Use.ROWS);
    Set<String> ignoredKeys = keepsRows ? aliases : Set.of();
    Version previous =
        replaces
            ? new Version(key, -1, keepsRows ? -1 : commitGroup, Set.of(), Map.of())
            : getVersion(key);
    Set<Read> allReads = new HashSet<>(reads.rows());
    Map<String, Set<Read>> readsByColumnName = new HashMap<>();
    for (int i = 0; i < change.columnNames().size(); i++) {
      String name = change.columnNames().get(i);
      allReads.addAll(reads.columns().get(i));
      readsByColumnName.put(
          name, mergeReads(previous.getColumnReads(name), reads.columns().get(i), ignoredKeys));
    }
    // The more rows a statement selects for removal, the fewer remain.
    Set<Read> rowReads =
        change.isRowLevel() && change.removal() != Removal.NONE
            ? DataFlow.mapUses(reads.rows(), _ -> Use.CONDITION)
            : reads.rows();
    Version version =
        new Version(
            key,
            accesses.size(),
            previous.replacingGroup(),
            mergeReads(previous.rowReads(), rowReads, ignoredKeys),
            readsByColumnName);
    versionsByKey.put(key, version);
    if (content != null) {
      versionsByPlan.put(content.plan(), new VisibleVersion(version, content));
    }
    accesses.add(new Access(commitGroup, readKeys, change, allReads));
  }

  /** Returns whether the script depends on what the table holds before its commit in the group. */
  boolean isRead(String key, int commitGroup) {
    Set<String> keys = findKeys(key);
    for (Access access : accesses) {
      if (!Collections.disjoint(access.readKeys(), keys)) {
        return true;
      }
      TableChange change = access.change();
      if (change != null
          && key.equals(change.getKey())
          && change.removal() == Removal.ALL
          && access.commitGroup() >= commitGroup) {
        // Later statements see only rows of this commit or a later one.
        return false;
      }
    }
    return false;
  }

  List<String> orderCommits(int commitGroup) {
    List<CommitOrder.Write> writes = new ArrayList<>();
    Map<String, Set<String>> aliasesByKey = new HashMap<>();
    for (int i = 0; i < accesses.size(); i++) {
      Access access = accesses.get(i);
      TableChange change = access.change();
      if (access.commitGroup() == commitGroup && change != null) {
        Set<String> aliases = aliasesByKey.computeIfAbsent(change.getKey(), this::findKeys);
        writes.add(new CommitOrder.Write(i, change, aliases, access.readKeys(), access.reads()));
      }
    }
    return new CommitOrder(writes).sortTables();
  }

  private @Nullable Content findContent(LogicalNode plan, int commitGroup) {
    VisibleVersion visible = versionsByPlan.get(plan);
    if (visible == null) {
      return targetsByPlan.get(plan);
    }
    Version version = visible.version();
    Set<Read> rows = new HashSet<>(version.rowReads());
    if (version.replacingGroup() != commitGroup) {
      rows.add(new Read(version.key(), version.writeIndex(), Use.ROWS));
    }
    return version.describeContent(visible.relation(), rows);
  }

  private Version getVersion(String key) {
    return versionsByKey.getOrDefault(key, new Version(key, -1, -1, Set.of(), Map.of()));
  }

  /** Keeps the earliest read per table and use, which precedes every change that the others do. */
  private static Set<Read> mergeReads(Set<Read> first, Set<Read> second, Set<String> ignoredKeys) {
    Map<Map.Entry<String, Use>, Read> earliestReads = new HashMap<>();
    for (Read read :
        Lists.concat(first, Lists.filter(second, item -> !ignoredKeys.contains(item.key())))) {
      earliestReads.merge(
          Map.entry(read.key(), read.use()),
          read,
          (kept, other) -> kept.writeIndex() <= other.writeIndex() ? kept : other);
    }
    return Set.copyOf(earliestReads.values());
  }

  private Set<String> findKeys(String key) {
    return new HashSet<>(Lists.append(catalog.findAliases(key), key));
  }
}
