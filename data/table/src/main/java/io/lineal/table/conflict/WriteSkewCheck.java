package io.lineal.table.conflict;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.TableScan;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.TableUpdate;
import io.lineal.core.table.ViewWrite;
import io.lineal.storage.Store;
import io.lineal.table.conflict.WriterGraph.Node;
import io.lineal.table.write.CommitRequest;
import io.lineal.transaction.Marker;
import io.lineal.transaction.Outcome;
import io.lineal.transaction.Transaction;
import io.lineal.transaction.TransactionContext;
import io.lineal.transaction.TransactionDirectory;
import io.lineal.transaction.TransactionRecord;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the last of several transactions that have each read the next one's target, whichever
 * processes own them. A transaction announces itself in its targets, and then follows the writers
 * of its inputs, so the last to announce itself finds all others. See
 * journal/bugs/commits/write-skew.md.
 */
public final class WriteSkewCheck {
  private final TransactionContext context;
  private final Store store;
  private final TransactionRecord record;
  private final List<TableUpdate> updates;
  private final List<String> announcementUris;
  private final List<String> viewAnnouncementUris;
  private final Map<TableUpdate, Predicate<TableScan>> previews = new HashMap<>();

  /** Has only transactions that have ended. */
  private final Map<String, Outcome> outcomesByUri = new HashMap<>();

  private boolean isClockMeasured;

  /** Each handle has its own announcements, because a paused leader may have passed the check. */
  public WriteSkewCheck(TransactionContext context, TransactionRecord record, String handleId) {
    this.context = context;
    this.store = context.store();
    this.record = record;
    this.updates =
        record.updates().stream().filter(update -> update.target().existedAtSubmit()).toList();
    this.announcementUris =
        updates.stream()
            .map(TableUpdate::target)
            .filter(target -> InputWriters.hasOtherReads(record, target.location()))
            .map(target -> InputWriters.formatAnnouncementUri(record, target, handleId))
            .toList();
    this.viewAnnouncementUris = ViewWriters.formatAnnouncementUris(record, handleId);
  }

  public boolean isNeeded() {
    // A job's last commit group is checked for its writes of views, so that it is refused early.
    return !announcementUris.isEmpty()
        || (!record.views().writes().isEmpty() && InputWriters.hasOtherReads(record, ""));
  }

  /**
   * @throws LinealException COMMIT_CONFLICT, or STORE_UNAVAILABLE while the other job commits
   */
  public void checkTransaction() {
    announcementUris.forEach(this::writeAnnouncement);
    forEachViewAnnouncement(this::writeAnnouncement);
    // Each round ends a transaction of the cycle, whose files the next round can compare.
    for (List<Node> cycle = findCycle(); !cycle.isEmpty(); cycle = findCycle()) {
      List<Node> unfinished =
          cycle.stream().filter(node -> !outcomesByUri.containsKey(node.uri)).toList();
      if (unfinished.isEmpty()) {
        throw createConflict(cycle);
      }
      finishWriters(unfinished);
    }
  }

  /** The first announcement also compares this process's clock with the store's. */
  private void writeAnnouncement(String uri) {
    long beforeMillis = context.clockMillis().getAsLong();
    store.putObject(
        uri, List.of(ByteBuffer.wrap(record.getUri().getBytes(StandardCharsets.UTF_8))));
    long afterMillis = context.clockMillis().getAsLong();
    Store.ObjectInfo object = isClockMeasured ? null : store.findObject(uri);
    if (object != null) {
      JobTimes.recordClockLead(
          new TransactionDirectory(store, record.getUri()), object, beforeMillis, afterMillis);
      isClockMeasured = true;
    }
  }

  /** A catalog can permit the change of a view whose location is not writable. */
  private void forEachViewAnnouncement(Consumer<String> request) {
    for (String uri : viewAnnouncementUris) {
      var _ =
          WriterGraph.tryRead(
              true,
              () -> {
                request.accept(uri);
                return uri;
              });
    }
  }

  /** Returns the other transactions of a cycle, starting with the writer of an input, or none. */
  private List<Node> findCycle() {
    WriterGraph graph = new WriterGraph(store, record);
    Set<Node> visited = new HashSet<>();
    Deque<Node> path = new ArrayDeque<>();
    for (Node last : graph.listCycleEnds()) {
      if ((record.views().findMissedWrite(last.views) != null
              || last.scans.stream().anyMatch(this::changesScan))
          && tryExtendPath(graph.root, last, path, visited)) {
        break;
      }
    }
    return List.copyOf(path);
  }

  /** Prepends a chain from {@code root} to {@code writer} in which each has missed the next. */
  private boolean tryExtendPath(Node root, Node writer, Deque<Node> path, Set<Node> visited) {
    if (!visited.add(writer)) {
      return false;
    }
    path.addFirst(writer);
    for (Node reader : writer.readers) {
      if (!visited.contains(reader)
          && WriterGraph.tryRead(reader == root, () -> mayHaveMissed(reader, writer)).orElse(false)
          && (reader == root || tryExtendPath(root, reader, path, visited))) {
        return true;
      }
    }
    path.removeFirst();
    return false;
  }

  private boolean mayHaveMissed(Node reader, Node writer) {
    Outcome outcome = outcomesByUri.computeIfAbsent(writer.uri, this::findOutcome);
    return outcome == null
        || (outcome.isCommitted() && writer.views.findMissedWrite(reader.views) != null)
        || writer.listChangedInputs(reader).stream()
            .anyMatch(
                input ->
                    ReadValidator.hasMissedCommit(store, reader.scans, input, outcome.commits()));
  }

  /** Returns null while the transaction is unfinished. */
  private @Nullable Outcome findOutcome(String transactionUri) {
    return new TransactionDirectory(store, transactionUri).findOutcome();
  }

  private LinealException createConflict(List<Node> cycle) {
    Node writer = cycle.getFirst();
    List<TableTarget> allTargets = record.updates().stream().map(TableUpdate::target).toList();
    ViewWrite view = writer.views.findMissedWrite(record.views());
    if (view != null) {
      return ReadValidator.createSkewConflict(allTargets, writer.jobId, "view " + view.name());
    }
    TableTarget input =
        writer.targets.stream()
            .filter(target -> record.inputs().stream().anyMatch(scan -> scan.isChangedBy(target)))
            .findFirst()
            .orElseThrow();
    return ReadValidator.createSkewConflict(allTargets, writer.jobId, input);
  }

  private boolean changesScan(TableScan scan) {
    return updates.stream()
        .filter(update -> scan.isChangedBy(update.target()))
        .anyMatch(update -> previews.computeIfAbsent(update, this::previewUpdate).test(scan));
  }

  private Predicate<TableScan> previewUpdate(TableUpdate update) {
    return ReadValidator.previewCommit(
        store,
        CommitRequest.describeUpdate(
            record.job().jobId(), update, record.inputs(), record.earlierCommits(), false));
  }

  /** Throws while the owner of the first of {@code writers} is active. */
  private void finishWriters(List<Node> writers) {
    Node first = writers.getFirst();
    TransactionRecord writer = new TransactionDirectory(store, first.uri).findRecord();
    if (writer != null
        && new Transaction(context, first.uri)
            .recover(writer.createMarker(Marker.State.PUBLISHED, null, null), true)
            .isPending()) {
      if (writers.stream().anyMatch(other -> other.id.compareTo(record.getId()) < 0)) {
        // Each may have found the others, so the later jobs withdraw until their next attempts.
        store.deleteObjects(announcementUris);
        forEachViewAnnouncement(uri -> store.deleteObjects(List.of(uri)));
      }
      throw new LinealException(
          ErrorCode.STORE_UNAVAILABLE,
          "Job %s is committing to a table or a view that this job has read"
              .formatted(first.jobId));
    }
    outcomesByUri.put(
        first.uri, Objects.requireNonNullElse(findOutcome(first.uri), Outcome.ABORTED));
  }
}
