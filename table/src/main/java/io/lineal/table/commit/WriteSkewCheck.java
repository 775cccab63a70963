package io.lineal.table.commit;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.TableScan;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.TableUpdate;
import io.lineal.storage.BackgroundRequest;
import io.lineal.storage.Store;
import io.lineal.table.CommitRequest;
import io.lineal.transaction.Marker;
import io.lineal.transaction.Outcome;
import io.lineal.transaction.Transaction;
import io.lineal.transaction.TransactionContext;
import io.lineal.transaction.TransactionDirectory;
import io.lineal.transaction.TransactionRecord;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the second of two transactions that have each read the other's target, whichever
 * processes own them. A transaction announces itself in its targets, and then looks for the writers
 * of its inputs, so at least one of the two finds the other. See
 * journal/bugs/commits/write-skew.md.
 */
final class WriteSkewCheck {
  private final TransactionContext context;
  private final Store store;
  private final TransactionRecord record;
  private final List<TableUpdate> updates;
  private final List<TableTarget> targets;
  private final List<TableScan> scans;
  private final List<String> announcementUris;
  private final Map<TableUpdate, Predicate<TableScan>> previews = new HashMap<>();

  /** Each handle has its own announcements, because a paused leader may have passed the check. */
  WriteSkewCheck(TransactionContext context, TransactionRecord record, String handleId) {
    this.context = context;
    this.store = context.store();
    this.record = record;
    this.updates =
        record.updates().stream()
            .filter(update -> update.target().existedAtSubmit() && update.target().changesAnyRows())
            .toList();
    this.targets = updates.stream().map(TableUpdate::target).toList();
    this.scans =
        record.inputs().stream()
            .filter(scan -> scan.dependsOnSnapshot() && !scan.getBranch().isEmpty())
            .toList();
    this.announcementUris =
        targets.stream()
            .filter(
                target ->
                    scans.stream().anyMatch(scan -> !scan.location().equals(target.location())))
            .map(
                target ->
                    JobLayout.getAnnouncementDirectory(target, record.job().jobId())
                        + "/"
                        + handleId)
            .toList();
  }

  /**
   * @throws LinealException COMMIT_CONFLICT, or STORE_UNAVAILABLE while the other job commits
   */
  void checkTransaction() {
    if (announcementUris.isEmpty()) {
      return;
    }
    byte[] content = record.getUri().getBytes(StandardCharsets.UTF_8);
    announcementUris.forEach(uri -> store.putObject(uri, List.of(ByteBuffer.wrap(content))));
    Map<List<String>, BackgroundRequest<Set<String>>> requestsByBranch = new HashMap<>();
    for (TableScan scan : scans) {
      // The commit to a table checks the reads of that table.
      if (record.updates().stream()
          .noneMatch(update -> update.target().location().equals(scan.location()))) {
        requestsByBranch.computeIfAbsent(
            List.of(scan.location(), scan.getBranch()),
            _ ->
                BackgroundRequest.start(
                    scan.location(), () -> InputWriters.listTransactionUris(store, scan, targets)));
      }
    }
    requestsByBranch.values().stream()
        .flatMap(request -> request.awaitResult().stream())
        .distinct()
        .forEach(this::checkWriter);
  }

  private void checkWriter(String transactionUri) {
    TransactionDirectory directory = new TransactionDirectory(store, transactionUri);
    TransactionRecord writer = findRecord(directory);
    if (writer == null || writer.job().jobId().equals(record.job().jobId())) {
      return;
    }
    List<TableTarget> inputs =
        writer.updates().stream()
            .map(TableUpdate::target)
            .filter(input -> scans.stream().anyMatch(scan -> scan.isChangedBy(input)))
            .toList();
    if (inputs.isEmpty() || writer.inputs().stream().noneMatch(this::changesScan)) {
      return;
    }
    Outcome outcome = directory.findOutcome();
    if (outcome == null) {
      finishWriter(writer);
      outcome = directory.findOutcome();
    }
    for (TableTarget input : inputs) {
      ReadValidator.checkInput(
          store,
          targets,
          scans,
          writer.job().jobId(),
          input,
          outcome == null ? List.of() : outcome.commits());
    }
  }

  /** The record is beside the writer's first table, for which this job may have no credentials. */
  private static @Nullable TransactionRecord findRecord(TransactionDirectory directory) {
    try {
      return directory.findRecord();
    } catch (LinealException e) {
      if (e.getCode().getCategory() == ErrorCode.Category.TRANSIENT) {
        throw e;
      }
      return null;
    }
  }

  private boolean changesScan(TableScan scan) {
    return scan.dependsOnSnapshot()
        && updates.stream()
            .filter(update -> scan.isChangedBy(update.target()))
            .anyMatch(update -> previews.computeIfAbsent(update, this::previewUpdate).test(scan));
  }

  private Predicate<TableScan> previewUpdate(TableUpdate update) {
    return ReadValidator.previewCommit(
        store,
        CommitRequest.describeUpdate(
            record.job().jobId(), update, record.inputs(), record.earlierCommits(), false));
  }

  /** Throws while the owner of {@code writer} is active. */
  private void finishWriter(TransactionRecord writer) {
    Marker marker = writer.createMarker(Marker.State.PUBLISHED, null, null);
    if (new Transaction(context, writer.getUri()).recover(marker, true).isPending()) {
      if (writer.getId().compareTo(record.getId()) < 0) {
        // Each may have found the other, so the later job withdraws until its next attempt.
        store.deleteObjects(announcementUris);
      }
      throw new LinealException(
          ErrorCode.STORE_UNAVAILABLE,
          "Job %s is committing to a table that this job has read".formatted(writer.job().jobId()));
    }
  }
}
