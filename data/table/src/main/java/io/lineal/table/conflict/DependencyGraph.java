package io.lineal.table.conflict;

import com.google.common.base.Suppliers;
import io.lineal.core.table.ExportScanOptions;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.TableScan;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.ViewRead;
import io.lineal.core.table.ViewWrite;
import io.lineal.storage.Store;
import io.lineal.table.catalog.CatalogNames;
import io.lineal.table.catalog.CatalogRegistry;
import io.lineal.table.catalog.IcebergViews;
import io.lineal.table.location.ExportVersions;
import io.lineal.table.location.SharedLoads;
import io.lineal.transaction.TransactionRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Searches the transactions that must follow one transaction, the root, in every serial order. The
 * root can commit unless it must follow one of them. B must follow A in three cases:
 *
 * <ul>
 *   <li>A has missed B's write: it has scanned an earlier version, and the write changes that scan.
 *   <li>B has observed A's write.
 *   <li>B has written a table after A, and the other order would leave other rows.
 * </ul>
 *
 * <p>Only the first leads from a pending transaction to a committed one, so nothing is searched
 * while the root's inputs are unchanged. See journal/write-skew.md.
 */
final class DependencyGraph {
  /** A commit is a node of its own, because that of another engine has no transaction. */
  sealed interface Node permits TransactionNode, CommitNode {}

  private final TransactionRecord record;
  private final TransactionNode root;
  private final Set<String> endedUris;
  private final NodeLoader loader;
  private final Set<String> rootLocations = new HashSet<>();
  private final SharedLoads<TableHistory> histories = new SharedLoads<>();
  private final Map<String, Store.DirectoryListing> viewListings = new HashMap<>();
  private final SharedLoads<List<String>> stagingUris = new SharedLoads<>();
  private final Supplier<List<TransactionNode>> laterWriters =
      Suppliers.memoize(this::listLaterWriters);
  private final Map<Node, Node> predecessors = new HashMap<>();

  /**
   * @param endedUris the transactions that the root has just ended, whose owners may only be paused
   * @param isFirstCheck false ignores outages and pending transactions, so that the caller never
   *     waits
   */
  DependencyGraph(
      Store store, TransactionRecord record, Set<String> endedUris, boolean isFirstCheck) {
    this.endedUris = endedUris;
    this.record = record;
    this.root = new TransactionNode(record, record.inputs(), record.views(), null);
    this.loader =
        new NodeLoader(
            store, root, isFirstCheck, isFirstCheck, new SharedLoads<>(), new SharedLoads<>());
    root.scans.forEach(scan -> rootLocations.add(scan.getTableLocation()));
    root.targets.forEach(target -> rootLocations.add(target.location()));
  }

  /** Returns the other nodes of a cycle, starting with the root's successor, or no node. */
  List<Node> findCycle() {
    var _ =
        NodeLoader.mapConcurrently(
            root.scans, TableScan::getTableLocation, scan -> getHistory(scan).exists());
    List<Node> cycle = searchFrom(listMissedWrites(root), true);
    if (!cycle.isEmpty()) {
      return cycle;
    }
    // A pending writer of a target may publish after the root, but then not also before it.
    List<Node> writers = new ArrayList<>();
    for (TableTarget target : Announcements.listAnnouncedTargets(loader.store(), record)) {
      writers.addAll(getHistory(target).listPendingSuccessors());
    }
    return searchFrom(writers, false);
  }

  private List<Node> searchFrom(List<Node> successors, boolean ordersPendingWrites) {
    Deque<Node> queue = new ArrayDeque<>();
    successors.stream().filter(node -> tryVisit(node, root)).forEach(queue::add);
    for (Node node = queue.poll(); node != null; node = queue.poll()) {
      for (Node successor : listSuccessors(node, ordersPendingWrites)) {
        // The job's earlier transactions precede the root.
        if (successor instanceof TransactionNode other && other.jobId.equals(root.jobId)) {
          return tracePath(node);
        }
        if (tryVisit(successor, node)) {
          queue.add(successor);
        }
      }
    }
    return List.of();
  }

  private boolean tryVisit(Node node, Node predecessor) {
    return predecessors.putIfAbsent(node, predecessor) == null;
  }

  private List<Node> tracePath(Node last) {
    List<Node> path = new ArrayList<>();
    for (Node node = last; node != root; node = Objects.requireNonNull(predecessors.get(node))) {
      path.add(node);
    }
    return path.reversed();
  }

  private List<Node> listSuccessors(Node node, boolean ordersPendingWrites) {
    return switch (node) {
      case CommitNode commit ->
          commit.isPending() && !ordersPendingWrites
              ? List.of(Objects.requireNonNull(commit.findTransaction()))
              : commit.history.listSuccessors(commit, this::isUnvisited, laterWriters);
      case TransactionNode transaction -> {
        List<Node> successors = listMissedWrites(transaction);
        for (TableTarget target : transaction.targets) {
          successors.addAll(getHistory(target).listCommits(transaction));
        }
        for (ViewWrite write : transaction.views.writes()) {
          successors.addAll(listViewSuccessors(transaction, write));
        }
        for (String uri : transaction.laterUris) {
          // A pending one may have withdrawn, and is otherwise found by its announcements.
          loader
              .ignoreOutages()
              .findNode(uri)
              .filter(later -> later.outcome != null)
              .ifPresent(successors::add);
        }
        yield successors;
      }
    };
  }

  private List<TransactionNode> listLaterWriters() {
    return Announcements.listAnnouncedTargets(loader.store(), record).stream()
        .flatMap(target -> getHistory(target).listLaterWriters(target).stream())
        .toList();
  }

  private boolean isUnvisited(Node node) {
    return !predecessors.containsKey(node);
  }

  private List<Node> listMissedWrites(TransactionNode reader) {
    List<Node> writes = new ArrayList<>();
    for (TableScan scan : listScans(reader)) {
      writes.addAll(getHistory(scan).listMissedCommits(reader, scan, this::isUnvisited));
    }
    for (ViewRead read : reader.views.reads()) {
      // A reader of a later query stands for a replacement that has no transaction.
      writes.addAll(
          listViewUsers(
              reader,
              read,
              write -> write.changesRead(read),
              later -> !later.queryDigest().equals(read.queryDigest())));
    }
    return writes;
  }

  /** Adds the scanned partitions and siblings that have got their first export since. */
  private List<TableScan> listScans(TransactionNode reader) {
    List<TableScan> scans = new ArrayList<>(reader.scans);
    NodeLoader searchLoader = reader == root ? loader : loader.ignoreOutages();
    for (TableScan scan : reader.fileScans) {
      Map<String, String> options = scan.options();
      for (List<String> uris :
          NodeLoader.mapConcurrently(
              options.entrySet().stream()
                  .filter(
                      option ->
                          option.getKey().startsWith(ExportScanOptions.EPOCH_PREFIX)
                              || option.getKey().startsWith(ExportScanOptions.SIBLINGS_PREFIX))
                  .toList(),
              _ -> scan.location(),
              option -> listStagingUris(searchLoader, option.getKey(), option.getValue()))) {
        uris.stream()
            .filter(uri -> !options.containsKey(ExportScanOptions.NUMBER_PREFIX + uri))
            .filter(uri -> !options.containsKey(ExportScanOptions.PARTITION_PREFIX + uri))
            .forEach(uri -> scans.add(scan.describeExportRead(uri, 0, false)));
      }
    }
    return scans;
  }

  private List<String> listStagingUris(NodeLoader searchLoader, String key, String value) {
    // Each run of a job has another epoch.
    return stagingUris.loadOnce(
        key.startsWith(ExportScanOptions.EPOCH_PREFIX) ? key : key + value,
        () ->
            searchLoader
                .<List<String>>tryRead(
                    () -> ExportVersions.listStagingUris(loader.store(), key, value))
                .orElse(List.of()));
  }

  private NodeLoader getLoader(String location) {
    return rootLocations.contains(location) ? loader : loader.ignoreOutages();
  }

  private List<TransactionNode> listViewSuccessors(TransactionNode writer, ViewWrite write) {
    return listViewUsers(
        writer,
        new ViewRead(write.base(), "", write.announcementRoot()),
        later -> later.base().versionId() > write.base().versionId(),
        _ -> true);
  }

  /** Returns the selected writers of {@code version} or a later one, and readers of a later one. */
  private List<TransactionNode> listViewUsers(
      TransactionNode node,
      ViewRead version,
      Predicate<ViewWrite> isSelectedWrite,
      Predicate<ViewRead> isSelectedRead) {
    String uuid = version.version().uuid();
    int versionId = version.version().versionId();
    NodeLoader viewLoader = node == root ? loader : loader.ignoreOutages();
    List<TransactionNode> users = new ArrayList<>(List.of(root));
    for (String rootUri : listViewRoots(uuid, version.announcementRoot())) {
      Store.DirectoryListing listing =
          viewListings.computeIfAbsent(rootUri, viewLoader::listDirectory);
      users.addAll(
          viewLoader.resolveAnnouncements(Announcements.selectWriters(listing, versionId)));
      Announcements.listReaderDirectories(
              uri -> viewListings.computeIfAbsent(uri, viewLoader::listDirectory),
              rootUri,
              versionId + 1L)
          .forEach(uri -> users.addAll(viewLoader.listNodes(uri)));
    }
    Predicate<ViewWrite> isWrite = write -> write.base().uuid().equals(uuid);
    Predicate<ViewRead> isLaterRead =
        read -> read.version().uuid().equals(uuid) && read.version().versionId() > versionId;
    return users.stream()
        .filter(user -> !user.jobId.equals(node.jobId))
        .filter(
            user ->
                user.views.writes().stream()
                        .anyMatch(
                            isWrite.and(isSelectedWrite).and(write -> !isUnapplied(user, write)))
                    || user.views.reads().stream().anyMatch(isLaterRead.and(isSelectedRead)))
        .toList();
  }

  /** A writer that is killed after its decision counts as committed, but leaves the old version. */
  private boolean isUnapplied(TransactionNode writer, ViewWrite write) {
    ViewWrite.Address address = write.address();
    return address != null
        && writer.outcome != null
        && !endedUris.contains(writer.uri)
        && loader
            .ignoreOutages()
            .tryRead(
                () ->
                    IcebergViews.findVersion(
                        CatalogRegistry.openCatalog(loader.store(), address.warehouse())
                            .loadView(CatalogNames.createIdentifier(address.identifier()))))
            .equals(Optional.of(write.base()));
  }

  /** See {@link ViewWrite#listAnnouncementRoots}. */
  private List<String> listViewRoots(String uuid, @Nullable String announcementRoot) {
    List<String> uris = new ArrayList<>();
    if (announcementRoot != null) {
      uris.add(announcementRoot);
    }
    root.targets.stream()
        .filter(target -> target.catalogUrl() != null)
        .forEach(target -> uris.add(JobLayout.getViewAnnouncementCopy(target.location(), uuid)));
    return uris;
  }

  private TableHistory getHistory(TableScan scan) {
    return getHistory(scan.getTableLocation(), scan.getRead().catalogUrl());
  }

  private TableHistory getHistory(TableTarget target) {
    return getHistory(target.location(), target.catalogUrl());
  }

  private TableHistory getHistory(String location, @Nullable String catalogUrl) {
    return histories.loadOnce(
        location, () -> new TableHistory(getLoader(location), record, location, catalogUrl));
  }
}
