package io.lineal.table.conflict;

import com.google.common.base.Suppliers;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableScan;
import io.lineal.core.table.TableTarget;
import io.lineal.storage.Store;
import io.lineal.table.catalog.CatalogRegistry;
import io.lineal.table.conflict.DependencyGraph.Node;
import io.lineal.table.iceberg.DefinitionChanges;
import io.lineal.table.iceberg.IcebergSchemas;
import io.lineal.table.iceberg.MarkerProperties;
import io.lineal.table.iceberg.TableChanges;
import io.lineal.table.location.ExportDirectory;
import io.lineal.table.location.ExportRegistry;
import io.lineal.table.location.TableLocations;
import io.lineal.transaction.TransactionRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/** The commits and the readers of the tables at one location. It loads the current table once. */
final class TableHistory {
  final NodeLoader loader;
  final TransactionRecord rootRecord;
  final String location;
  private final String archiveUri;
  private final List<TransactionNode> writers;
  private final Supplier<Optional<TableMetadata>> table;
  private final Map<String, Store.DirectoryListing> listings = new HashMap<>();
  private final Map<String, Optional<ExportRegistry>> registries = new HashMap<>();

  /** By transaction URI, or else by position. */
  private final Map<String, CommitNode> commits = new LinkedHashMap<>();

  private final Set<String> loadedKeys = new HashSet<>();
  private final Map<String, Set<Long>> ancestorIdsByBranch = new HashMap<>();

  /** A writer's announcement outlasts its commit, so the listing must precede the table's load. */
  TableHistory(
      NodeLoader loader,
      TransactionRecord rootRecord,
      String location,
      @Nullable String catalogUrl) {
    this.loader = loader;
    this.rootRecord = rootRecord;
    this.location = location;
    this.archiveUri = JobLayout.getAnnouncementArchive(location);
    this.writers = loader.listNodes(JobLayout.getAnnouncementRoot(location));
    this.table = Suppliers.memoize(() -> loadTable(catalogUrl));
  }

  private Optional<TableMetadata> loadTable(@Nullable String catalogUrl) {
    return loader
        .<TableMetadata>tryRead(
            () ->
                CatalogRegistry.openTable(
                        loader.store(), Objects.requireNonNullElse(catalogUrl, location))
                    .loadMetadata())
        .filter(metadata -> !DefinitionChanges.isDropped(metadata))
        // After a swap of names, the URL leads to another table.
        .filter(
            metadata ->
                catalogUrl == null
                    || TableLocations.isSameDirectory(location, metadata.location()));
  }

  boolean exists() {
    return table.get().isPresent();
  }

  @Nullable TableMetadata findTable() {
    return table.get().orElse(null);
  }

  /** Returns whether {@code uuid} is that of the current table. Null stands for any table. */
  boolean isCurrent(@Nullable String uuid) {
    return uuid == null || table.get().filter(metadata -> uuid.equals(metadata.uuid())).isPresent();
  }

  /** A scan of a release up to 0.4.1 has only its snapshot. */
  long getSequenceNumber(TableScan scan) {
    Long number = scan.findSequenceNumber();
    Snapshot snapshot = number == null ? findSnapshot(scan.snapshotId()) : null;
    return number != null ? number : snapshot == null ? 0 : snapshot.sequenceNumber();
  }

  @Nullable Snapshot findSnapshot(@Nullable Long snapshotId) {
    return snapshotId == null
        ? null
        : table.get().map(metadata -> metadata.snapshot(snapshotId)).orElse(null);
  }

  List<String> listMetadataTransactions() {
    return table.get().map(MarkerProperties::listMetadataTransactions).orElse(List.of());
  }

  /** Returns the commits that change what {@code scan} has read. */
  List<CommitNode> listMissedCommits(
      TransactionNode reader, TableScan scan, Predicate<Node> isUnvisited) {
    if (table.get().filter(ReadValidator::hasSnapshotIsolation).isPresent()) {
      return List.of();
    }
    long number = getSequenceNumber(scan);
    boolean isComplete = hasAllChanges(scan, number);
    loadCommits(
        scan.findTableUuid(),
        number,
        !isComplete
            || !listMetadataTransactions()
                .equals(Objects.requireNonNullElse(scan.findMetadataTransactions(), List.of())));
    List<CommitNode> missed =
        new ArrayList<>(
            skipPrunedAppends(
                scan,
                commits.values().stream()
                    .filter(commit -> isUnvisited.test(commit) && commit.isMissedBy(scan))
                    .toList()));
    loadTransactions(missed);
    missed.removeIf(commit -> commit.isOfJob(reader.jobId) || !commit.changesScan(scan));
    // The job's own statements can have changed the table, and its commit checks the rest.
    if (!isComplete && !(reader == loader.root() && isWrittenByRootJob(scan))) {
      missed.add(CommitNode.createUnknown(this, scan));
    }
    return missed;
  }

  private boolean isWrittenByRootJob(TableScan scan) {
    return loader.root().findTarget(location) != null
        || rootRecord.earlierCommits().stream()
            .anyMatch(commit -> Objects.equals(commit.tableUuid(), scan.findTableUuid()));
  }

  /** Returns whether the table's later snapshots account for all changes since {@code scan}. */
  private boolean hasAllChanges(TableScan scan, long number) {
    TableMetadata metadata = findTable();
    if (metadata == null || !isCurrent(scan.findTableUuid())) {
      // A directory has no staging table before its first export.
      return scan.findTableUuid() == null && scan.getRead().readsMetadata();
    }
    if (scan.getRead().readsMetadata()) {
      return !hasExpiredSnapshot(metadata, number);
    }
    for (String branch : scan.getRead().branches()) {
      Snapshot head = TableChanges.findLatestSnapshot(metadata, branch);
      Long snapshotId = head == null ? null : head.snapshotId();
      while (head != null && head.sequenceNumber() > number) {
        snapshotId = head.parentId();
        head = findSnapshot(snapshotId);
      }
      if (!Objects.equals(snapshotId, scan.snapshotId())) {
        return false;
      }
    }
    return IcebergSchemas.getFieldIds(metadata.schema()).equals(scan.fieldIds());
  }

  private static boolean hasExpiredSnapshot(TableMetadata metadata, long number) {
    return metadata.snapshots().stream()
            .filter(snapshot -> snapshot.sequenceNumber() > number)
            .count()
        < metadata.lastSequenceNumber() - number;
  }

  /** Appends only add files, so one comparison shows that a run of them leaves a scan alone. */
  private List<CommitNode> skipPrunedAppends(TableScan scan, List<CommitNode> candidates) {
    List<CommitNode> remaining = new ArrayList<>();
    for (int start = 0, end = 1; start < candidates.size(); start = end++) {
      while (end < candidates.size() && candidates.get(end).appendsTo(candidates.get(end - 1))) {
        end++;
      }
      List<CommitNode> run = candidates.subList(start, end);
      if (!run.getFirst().isAppend() || run.getLast().changesFilesSince(run.getFirst(), scan)) {
        remaining.addAll(run);
      }
    }
    return remaining;
  }

  /**
   * Returns the transaction of {@code commit}, its observers, and the writes that depend on it.
   *
   * @param candidates possible observers, for a table in which no reader announces itself
   */
  List<Node> listSuccessors(
      CommitNode commit, Predicate<Node> isUnvisited, Supplier<List<TransactionNode>> candidates) {
    List<Node> successors = new ArrayList<>();
    Optional.ofNullable(commit.findTransaction()).ifPresent(successors::add);
    Set<TransactionNode> readers = new LinkedHashSet<>();
    if (!commit.isPending()) {
      loadCommits(commit.tableUuid, commit.sequenceNumber, true);
      readers.add(loader.root());
      TableMetadata metadata = findTable();
      // Format version 1 has no sequence numbers, so an earlier reader would count as an observer.
      if (metadata != null
          && metadata.formatVersion() > 1
          && MarkerProperties.findMetadataTransactions(metadata) == null) {
        readers.addAll(candidates.get());
      }
      List<String> directoryUris = listReaderDirectories(commit);
      if (loadedKeys.add(String.valueOf(directoryUris.size()))) {
        var _ = NodeLoader.mapConcurrently(directoryUris, uri -> uri, loader::listNodes);
      }
      directoryUris.forEach(uri -> readers.addAll(loader.listNodes(uri)));
    }
    List<CommitNode> laterCommits =
        commits.values().stream()
            .filter(later -> isUnvisited.test(later) && later.mayFollow(commit))
            .toList();
    loadTransactions(laterCommits);
    for (CommitNode later : laterCommits) {
      if (!later.commutesWith(commit)) {
        successors.add(later);
      }
      Optional.ofNullable(later.findTransaction()).ifPresent(readers::add);
    }
    readers.stream()
        .filter(
            reader ->
                isUnvisited.test(reader) && reader.scans.stream().anyMatch(commit::isObservedBy))
        .forEach(successors::add);
    return successors;
  }

  /** Returns the transactions that have written {@code target} since the root's job has read it. */
  List<TransactionNode> listLaterWriters(TableTarget target) {
    loadCommits(null, Long.MAX_VALUE, false);
    long number = target.base() == null ? 0 : target.base().lastSequenceNumber();
    List<CommitNode> later =
        commits.values().stream().filter(commit -> commit.sequenceNumber > number).toList();
    loadTransactions(later);
    return later.stream().map(CommitNode::findTransaction).filter(Objects::nonNull).toList();
  }

  /** The readers of an exported partition's parents announce themselves in those. */
  private List<String> listReaderDirectories(CommitNode commit) {
    long number = isCurrent(commit.tableUuid) ? commit.sequenceNumber : 0;
    List<String> uris =
        new ArrayList<>(
            Announcements.listReaderDirectories(this::listDirectory, archiveUri, number));
    if (ExportDirectory.isStagingUri(location)) {
      ExportDirectory partition = ExportDirectory.openDestination(loader.store(), location);
      long lastNumber = table.get().map(TableMetadata::lastSequenceNumber).orElse(number);
      for (ExportDirectory parent : partition.listParents()) {
        registries
            .computeIfAbsent(parent.uri(), _ -> loader.tryRead(() -> new ExportRegistry(parent)))
            .map(registry -> registry.findEpoch(partition, number, lastNumber))
            .ifPresent(
                epoch ->
                    uris.addAll(
                        Announcements.listReaderDirectories(
                            this::listDirectory,
                            Announcements.getEpochArchive(parent.getStagingUri()),
                            epoch)));
      }
    }
    return uris;
  }

  /** Returns the pending commits whose order relative to the root's commit matters. */
  List<CommitNode> listPendingSuccessors() {
    if (writers.stream().allMatch(writer -> writer.outcome != null || writer == loader.root())) {
      return List.of();
    }
    loadCommits(null, Long.MAX_VALUE, false);
    CommitNode own = commits.get(loader.root().uri);
    return commits.values().stream()
        .filter(other -> other.isPending() && !other.isOfJob(loader.root().jobId))
        .filter(other -> own != null && !other.commutesWith(own))
        .toList();
  }

  /**
   * Returns nothing for a writer that has announced itself after the load, and so checks itself.
   */
  List<CommitNode> listCommits(TransactionNode writer) {
    loadCommits(null, Long.MAX_VALUE, false);
    if (writer.outcome != null) {
      addWriter(writer);
    }
    CommitNode commit = commits.get(writer.uri);
    return commit == null ? List.of() : List.of(commit);
  }

  /** Adds the snapshots, the announced writers, and the archived ones from {@code number} on. */
  private void loadCommits(@Nullable String uuid, long number, boolean includesArchive) {
    TableMetadata metadata = findTable();
    if (loadedKeys.add("")) {
      for (Snapshot snapshot : metadata == null ? List.<Snapshot>of() : metadata.snapshots()) {
        CommitNode commit = CommitNode.describeSnapshot(this, snapshot);
        commits.put(
            Objects.requireNonNullElse(commit.transactionUri, "#" + snapshot.snapshotId()), commit);
      }
      writers.forEach(this::addWriter);
      addWriter(loader.root());
    }
    if (includesArchive && loadedKeys.add(uuid + "/" + number)) {
      addArchivedWriters(archiveUri, number);
      if (metadata == null || !isCurrent(uuid) || hasExpiredSnapshot(metadata, number)) {
        addArchivedWriters(archiveUri + Announcements.WRITES_DIRECTORY, number);
      }
    }
  }

  private void addArchivedWriters(String directoryUri, long minNumber) {
    loader
        .resolveAnnouncements(Announcements.selectWriters(listDirectory(directoryUri), minNumber))
        .forEach(this::addWriter);
  }

  private void addWriter(TransactionNode writer) {
    TableTarget target = writer.findTarget(location);
    if (target == null || commits.containsKey(writer.uri)) {
      return;
    }
    if (writer.outcome == null) {
      commits.put(writer.uri, CommitNode.describePending(this, writer));
      return;
    }
    long lastNumber = table.get().map(TableMetadata::lastSequenceNumber).orElse(Long.MAX_VALUE);
    for (TableCommit commit : writer.outcome.commits()) {
      if (commit.isTo(target)
          && (!isCurrent(commit.tableUuid()) || commit.sequenceNumber() <= lastNumber)) {
        commits.put(writer.uri, CommitNode.describeOutcome(this, writer, commit));
      }
    }
  }

  private Store.DirectoryListing listDirectory(String uri) {
    return listings.computeIfAbsent(uri, loader::listDirectory);
  }

  private void loadTransactions(List<CommitNode> nodes) {
    var _ =
        NodeLoader.mapConcurrently(
            nodes.stream()
                .map(commit -> commit.transactionUri)
                .filter(uri -> uri != null && loadedKeys.add(uri))
                .toList(),
            uri -> uri,
            loader::findNode);
  }

  boolean isAncestor(Snapshot snapshot, String branch) {
    return ancestorIdsByBranch
        .computeIfAbsent(branch, this::collectAncestorIds)
        .contains(snapshot.snapshotId());
  }

  private Set<Long> collectAncestorIds(String branch) {
    Set<Long> ids = new HashSet<>();
    Snapshot snapshot = TableChanges.findLatestSnapshot(findTable(), branch);
    for (; snapshot != null; snapshot = findSnapshot(snapshot.parentId())) {
      ids.add(snapshot.snapshotId());
    }
    return ids;
  }
}
