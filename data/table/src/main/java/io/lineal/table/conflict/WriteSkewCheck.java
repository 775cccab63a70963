package io.lineal.table.conflict;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.TableScan;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.ViewWrite;
import io.lineal.storage.OptionalAccess;
import io.lineal.storage.Store;
import io.lineal.table.conflict.DependencyGraph.Node;
import io.lineal.table.iceberg.MarkerProperties;
import io.lineal.transaction.Marker;
import io.lineal.transaction.Transaction;
import io.lineal.transaction.TransactionContext;
import io.lineal.transaction.TransactionDirectory;
import io.lineal.transaction.TransactionRecord;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a transaction that would close a cycle in the {@link DependencyGraph}. It writes its
 * {@link Announcements} before it searches, so the last transaction of a cycle to do that finds all
 * others, whichever processes own them.
 */
public final class WriteSkewCheck {
  private final TransactionContext context;
  private final Store store;
  private final TransactionRecord record;
  private final List<String> targetUris;
  private final List<String> optionalUris;
  private final Set<String> endedUris = new HashSet<>();

  /** Each handle has its own announcements, because a paused leader may have passed the check. */
  public WriteSkewCheck(TransactionContext context, TransactionRecord record, String handleId) {
    this.context = context;
    this.store = context.store();
    this.record = record;
    this.targetUris = Announcements.listTargetUris(store, record, handleId);
    this.optionalUris = Announcements.listOptionalUris(record, handleId);
  }

  /**
   * @throws LinealException COMMIT_CONFLICT, or STORE_UNAVAILABLE while another job of a possible
   *     cycle commits
   */
  public void checkTransaction() {
    targetUris.forEach(uri -> Announcements.writeAnnouncement(store, uri, record.getUri()));
    var _ =
        NodeLoader.mapConcurrently(
            optionalUris,
            uri -> uri,
            uri -> {
              OptionalAccess.tryRun(
                  () -> Announcements.writeAnnouncement(store, uri, record.getUri()));
              return uri;
            });
    // Each round ends a transaction of the cycle, whose files the next round can compare.
    for (List<Node> cycle = findCycle(); !cycle.isEmpty(); cycle = findCycle()) {
      List<TransactionNode> pending =
          listOtherTransactions(record, cycle).stream()
              .filter(node -> node.outcome == null && !endedUris.contains(node.uri))
              .toList();
      if (pending.isEmpty()) {
        withdrawAnnouncements();
        throw createConflict(record, cycle);
      }
      finishTransaction(pending);
      endedUris.add(pending.getFirst().uri);
    }
  }

  /**
   * A transaction without announcements searches nothing, and can commit to {@code target} after
   * the check of {@code record}. That one then loses the race, and searches again for its new base,
   * {@code table}. Other pending transactions search for themselves.
   */
  public static void recheckTransaction(
      Store store, TransactionRecord record, TableTarget target, TableMetadata table) {
    long knownNumber = target.base() == null ? 0 : target.base().lastSequenceNumber();
    if (Announcements.isAnnounced(record)
        && table.snapshots().stream()
            .anyMatch(
                snapshot ->
                    snapshot.sequenceNumber() > knownNumber && mayCloseCycle(snapshot, target))) {
      List<Node> cycle = new DependencyGraph(store, record, Set.of(), false).findCycle();
      if (!cycle.isEmpty()) {
        throw createConflict(record, cycle);
      }
    }
  }

  /** Two appends commute, unless the earlier one has read or written anything else. */
  private static boolean mayCloseCycle(Snapshot snapshot, TableTarget target) {
    Map<String, String> summary = Objects.requireNonNullElse(snapshot.summary(), Map.of());
    return !summary.containsKey(Announcements.ANNOUNCED_PROPERTY)
        && (target.mode() != TableTarget.WriteMode.APPEND
            || !DataOperations.APPEND.equals(snapshot.operation())
            || summary.containsKey(MarkerProperties.URI_PROPERTY));
  }

  private List<Node> findCycle() {
    return new DependencyGraph(store, record, endedUris, true).findCycle();
  }

  private static List<TransactionNode> listOtherTransactions(
      TransactionRecord record, List<Node> cycle) {
    return cycle.stream()
        .map(WriteSkewCheck::findTransaction)
        .filter(Objects::nonNull)
        .filter(node -> !node.jobId.equals(record.job().jobId()))
        .toList();
  }

  private static @Nullable TransactionNode findTransaction(Node node) {
    return switch (node) {
      case TransactionNode transaction -> transaction;
      case CommitNode commit -> commit.findTransaction();
    };
  }

  /** Throws while the owner of the first of {@code pending} is active. */
  private void finishTransaction(List<TransactionNode> pending) {
    TransactionNode first = pending.getFirst();
    TransactionRecord other = new TransactionDirectory(store, first.uri).findRecord();
    if (other != null
        && new Transaction(context, first.uri)
            .recover(other.createMarker(Marker.State.PUBLISHED, null, null), true)
            .isPending()) {
      if (pending.stream().anyMatch(node -> node.id.compareTo(record.getId()) < 0)) {
        // Each may have found the others, so the later jobs withdraw until their next attempts.
        withdrawAnnouncements();
      }
      throw new LinealException(
          ErrorCode.STORE_UNAVAILABLE,
          "Job %s is committing to a table or a view that this job has read"
              .formatted(first.jobId));
    }
  }

  private void withdrawAnnouncements() {
    store.deleteObjects(targetUris);
    optionalUris.forEach(uri -> OptionalAccess.tryRun(() -> store.deleteObjects(List.of(uri))));
  }

  private static LinealException createConflict(TransactionRecord record, List<Node> cycle) {
    Node first = cycle.getFirst();
    TransactionNode writer = findTransaction(first);
    ViewWrite view = writer == null ? null : writer.views.findMissedWrite(record.views());
    String input =
        first instanceof CommitNode commit
            ? record.inputs().stream()
                .flatMap(TableScan::streamReads)
                .filter(scan -> scan.getTableLocation().equals(commit.history.location))
                .map(scan -> "table " + scan.tableName())
                .findFirst()
                .orElse(commit.history.location)
            : view == null ? "a view" : "view " + view.name();
    return new LinealException(
        ErrorCode.COMMIT_CONFLICT,
        "Cannot commit to %s: %s has changed %s since this job read it, and no serial order of this job and the jobs %s gives their results"
            .formatted(
                record.updates().isEmpty() ? "the views" : "the tables " + record.listTableNames(),
                writer == null ? "another writer" : "job " + writer.jobId,
                input,
                listOtherTransactions(record, cycle).stream()
                    .map(node -> node.jobId)
                    .distinct()
                    .toList()));
  }
}
