package io.lineal.table.conflict;

import com.google.common.base.Suppliers;
import com.google.common.collect.Sets;
import io.lineal.core.table.DefinitionChange;
import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableScan;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.TableTarget.WriteMode;
import io.lineal.table.iceberg.MarkerProperties;
import io.lineal.table.iceberg.TableChanges;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * One commit in a {@link TableHistory}. Sequence numbers order the commits and the scans of a
 * table. A commit without a snapshot takes no number, so {@link
 * MarkerProperties#listMetadataTransactions} orders those. Whatever cannot be compared counts as a
 * change.
 */
final class CommitNode implements DependencyGraph.Node {
  private static final long PENDING = Long.MAX_VALUE;

  final TableHistory history;
  final @Nullable String tableUuid;
  final long sequenceNumber;
  final @Nullable String transactionUri;

  /** Null if the commit has added none, or if that has expired. */
  private @Nullable Snapshot snapshot;

  private boolean addsSnapshot = true;

  /** Set if this node stands for the unknown commits after that scan, such as expired ones. */
  private @Nullable TableScan precedingScan;

  /** The table after the root's commit. Empty for any other commit. */
  private final Supplier<Optional<TableMetadata>> preview = Suppliers.memoize(this::stageCommit);

  private final Supplier<Optional<Set<String>>> partitions =
      Suppliers.memoize(this::findPartitions);

  /** Each run of a frequent job has another snapshot, but usually the same filter. */
  private final Map<List<?>, Boolean> changesByFilter = new HashMap<>();

  private CommitNode(
      TableHistory history,
      @Nullable String tableUuid,
      long sequenceNumber,
      @Nullable String transactionUri) {
    this.history = history;
    this.tableUuid = tableUuid;
    this.sequenceNumber = sequenceNumber;
    this.transactionUri = transactionUri;
  }

  static CommitNode describeSnapshot(TableHistory history, Snapshot snapshot) {
    Map<String, String> summary = Objects.requireNonNullElse(snapshot.summary(), Map.of());
    CommitNode commit =
        new CommitNode(
            history,
            Objects.requireNonNull(history.findTable()).uuid(),
            snapshot.sequenceNumber(),
            summary.get(MarkerProperties.URI_PROPERTY));
    commit.snapshot = snapshot;
    return commit;
  }

  static CommitNode describeOutcome(
      TableHistory history, TransactionNode writer, TableCommit result) {
    CommitNode commit =
        new CommitNode(history, result.tableUuid(), result.sequenceNumber(), writer.uri);
    commit.addsSnapshot = result.addsSnapshot();
    return commit;
  }

  static CommitNode describePending(TableHistory history, TransactionNode writer) {
    return new CommitNode(history, null, PENDING, writer.uri);
  }

  static CommitNode createUnknown(TableHistory history, TableScan scan) {
    CommitNode commit =
        new CommitNode(history, scan.findTableUuid(), history.getSequenceNumber(scan), null);
    commit.precedingScan = scan;
    return commit;
  }

  boolean isPending() {
    return sequenceNumber == PENDING;
  }

  @Nullable TransactionNode findTransaction() {
    return transactionUri == null ? null : history.loader.findNode(transactionUri).orElse(null);
  }

  boolean isOfJob(String jobId) {
    TransactionNode transaction = findTransaction();
    return transaction != null && transaction.jobId.equals(jobId);
  }

  private @Nullable TableTarget findTarget() {
    TransactionNode transaction = findTransaction();
    return transaction == null ? null : transaction.findTarget(history.location);
  }

  private String getTransactionId() {
    TransactionNode transaction = findTransaction();
    return transaction == null ? "" : transaction.id;
  }

  private boolean isOfTable(@Nullable String uuid) {
    return uuid == null || tableUuid == null || uuid.equals(tableUuid);
  }

  /**
   * Of the tables that one location has had, only the current one is known to follow the others.
   */
  boolean isMissedBy(TableScan scan) {
    if (!isOfTable(scan.findTableUuid())) {
      return history.isCurrent(tableUuid);
    }
    long readNumber = history.getSequenceNumber(scan);
    if (sequenceNumber != readNumber) {
      return sequenceNumber > readNumber;
    }
    if (precedingScan != null) {
      return Objects.equals(scan.snapshotId(), precedingScan.snapshotId())
          && scan.fieldIds().equals(precedingScan.fieldIds());
    }
    // A rename follows its commit, so a scan by the old name has preceded it.
    TableTarget target = addsSnapshot && history.exists() ? null : findTarget();
    if (target != null && scan.getRead().isRenamedBy(target)) {
      return true;
    }
    return !addsSnapshot
        && !Objects.requireNonNullElse(scan.findMetadataTransactions(), List.of())
            .contains(getTransactionId())
        && (!history.isCurrent(tableUuid)
            || history.listMetadataTransactions().contains(getTransactionId()));
  }

  boolean isObservedBy(TableScan scan) {
    return scan.getTableLocation().equals(history.location)
        && (isOfTable(scan.findTableUuid()) || history.isCurrent(scan.findTableUuid()))
        && !isMissedBy(scan)
        && changesScan(scan);
  }

  boolean mayFollow(CommitNode other) {
    if (this == other || isPending() || other.isPending()) {
      return this != other && isPending();
    }
    if (!isOfTable(other.tableUuid)) {
      return history.isCurrent(tableUuid);
    }
    List<String> ids = history.listMetadataTransactions();
    return sequenceNumber != other.sequenceNumber
        ? sequenceNumber > other.sequenceNumber
        : !addsSnapshot
            && other.precedingScan == null
            && (other.addsSnapshot
                || ids.indexOf(getTransactionId()) > ids.indexOf(other.getTransactionId()));
  }

  boolean isAppend() {
    return snapshot != null
        && DataOperations.APPEND.equals(snapshot.operation())
        && snapshot.parentId() != null;
  }

  boolean appendsTo(CommitNode parent) {
    return isAppend()
        && parent.isAppend()
        && Objects.requireNonNull(snapshot).parentId()
            == Objects.requireNonNull(parent.snapshot).snapshotId();
  }

  boolean changesScan(TableScan scan) {
    return changesByFilter.computeIfAbsent(
        Arrays.asList(
            scan.getRead(), scan.schema(), scan.pruningPredicate(), scan.isChangeTarget()),
        _ -> computeChange(scan));
  }

  private boolean computeChange(TableScan scan) {
    TableTarget target = findTarget();
    if (!concernsBranches(scan, target)) {
      return false;
    }
    if (target != null && !ReadValidator.isComparable(scan, target)) {
      return true;
    }
    TableMetadata staged = preview.get().orElse(null);
    if (staged != null) {
      TableMetadata base = Objects.requireNonNull(history.findTable());
      return scan.getRead().branches().stream()
          .anyMatch(
              branch ->
                  (base.ref(branch) != null && staged.ref(branch) == null)
                      || changesFiles(
                          staged,
                          TableChanges.findLatestSnapshot(base, branch),
                          TableChanges.findLatestSnapshot(staged, branch),
                          scan));
    }
    return (target != null && scan.getRead().isChangedByDefinition(target))
        || ((scan.getRead().readsMetadata() || !isCompaction(target))
            && changesFilesSince(this, scan));
  }

  /** A fast-forward also brings a snapshot to other branches than its writer's. */
  private boolean concernsBranches(TableScan scan, @Nullable TableTarget target) {
    Snapshot added = snapshot;
    if (added != null
        && scan.getRead().branches().stream()
            .anyMatch(branch -> history.isAncestor(added, branch))) {
      return true;
    }
    return target != null
        ? scan.isChangedBy(target)
        : added == null
            || scan.getRead().branches().isEmpty()
            || Objects.requireNonNull(history.findTable()).refs().keySet().stream()
                .noneMatch(name -> history.isAncestor(added, name));
  }

  /** Compares this commit's snapshot with the parent of that of {@code first}. */
  boolean changesFilesSince(CommitNode first, TableScan scan) {
    if (snapshot == null || first.snapshot == null || scan.getRead().readsMetadata()) {
      return true;
    }
    Snapshot parent = history.findSnapshot(first.snapshot.parentId());
    return (parent == null && first.snapshot.parentId() != null)
        || changesFiles(Objects.requireNonNull(history.findTable()), parent, snapshot, scan);
  }

  private boolean changesFiles(
      TableMetadata table, @Nullable Snapshot before, @Nullable Snapshot after, TableScan scan) {
    return !history
        .loader
        .<Boolean>tryRead(
            () ->
                new ReadValidator(history.loader.store(), table, before, after).hasSameFiles(scan))
        .orElse(false);
  }

  private boolean isCompaction(@Nullable TableTarget target) {
    return target != null
        ? target.mode() == WriteMode.COMPACT
        : snapshot != null && DataOperations.REPLACE.equals(snapshot.operation());
  }

  /**
   * Returns whether both orders of the two commits leave the same rows. DELETE, UPDATE and MERGE
   * commute like appends, because their scans already order them.
   */
  boolean commutesWith(CommitNode other) {
    TableTarget target = findTarget();
    TableTarget otherTarget = other.findTarget();
    if (!changesRows(target) || !other.changesRows(otherTarget)) {
      return true;
    }
    if (changesDefinition(target) || other.changesDefinition(otherTarget)) {
      return false;
    }
    if (!getBranch(target).equals(getBranch(otherTarget))) {
      return true;
    }
    List<WriteMode> modes = List.of(getMode(target), other.getMode(otherTarget));
    return !modes.contains(WriteMode.OVERWRITE)
        && (!modes.contains(WriteMode.OVERWRITE_PARTITIONS)
            || partitions
                .get()
                .flatMap(
                    own ->
                        other
                            .partitions
                            .get()
                            .map(theirs -> Sets.intersection(own, theirs).isEmpty()))
                .orElse(false));
  }

  private boolean changesRows(@Nullable TableTarget target) {
    return changesDefinition(target)
        || !(isCompaction(target) || getMode(target) == WriteMode.ALTER);
  }

  private boolean changesDefinition(@Nullable TableTarget target) {
    if (target == null) {
      return precedingScan != null;
    }
    DefinitionChange change = target.change();
    return target.mode().definesTable()
        || (change != null && change.changesRows(getBranch(target)));
  }

  private static String getBranch(@Nullable TableTarget target) {
    return target == null ? SnapshotRef.MAIN_BRANCH : target.branch().name();
  }

  private WriteMode getMode(@Nullable TableTarget target) {
    if (target != null) {
      return target.mode();
    }
    return snapshot != null && DataOperations.APPEND.equals(snapshot.operation())
        ? WriteMode.APPEND
        : WriteMode.OVERWRITE_PARTITIONS;
  }

  /** Returns the partitions that the commit writes or clears, if its snapshot shows them. */
  private Optional<Set<String>> findPartitions() {
    TableTarget target = findTarget();
    TableMetadata table = preview.get().orElse(history.findTable());
    Snapshot written =
        preview.get().isPresent()
            ? TableChanges.findLatestSnapshot(table, getBranch(target))
            : snapshot;
    boolean hasWildcard =
        target != null
            && target.clearedPartitions().stream().flatMap(List::stream).anyMatch(Objects::isNull);
    if (table == null || written == null || hasWildcard || table.specs().size() > 1) {
      return Optional.empty();
    }
    return history
        .loader
        .<Set<String>>tryRead(
            () ->
                new ReadValidator(
                        history.loader.store(),
                        table,
                        history.findSnapshot(written.parentId()),
                        written)
                    .collectChangedPartitions())
        .filter(
            paths -> !paths.isEmpty() || target == null || target.clearedPartitions().isEmpty());
  }

  private Optional<TableMetadata> stageCommit() {
    TableMetadata base = history.findTable();
    return base == null || !isPending() || findTransaction() != history.loader.root()
        ? Optional.empty()
        : history.loader.tryRead(
            () ->
                ReadValidator.previewCommit(
                    history.loader.store(), history.rootRecord, history.location, base));
  }
}
