package io.lineal.table.conflict;

import io.lineal.core.table.TableScan;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.TableUpdate;
import io.lineal.core.table.ViewAccess;
import io.lineal.storage.Store;
import io.lineal.transaction.Outcome;
import io.lineal.transaction.TransactionDirectory;
import io.lineal.transaction.TransactionRecord;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A committed or pending transaction in the {@link DependencyGraph}. Its scans lack their files.
 */
final class TransactionNode implements DependencyGraph.Node {
  final String uri;
  final String id;
  final String jobId;
  final List<String> laterUris;
  final List<TableTarget> targets;
  final List<TableScan> scans;
  final ViewAccess views;

  /** The scans of plain files, whose options lead to further exports. */
  final List<TableScan> fileScans;

  /** Null while the transaction is pending. */
  final @Nullable Outcome outcome;

  TransactionNode(
      TransactionRecord record,
      List<TableScan> inputs,
      ViewAccess views,
      @Nullable Outcome outcome) {
    List<String> uris = record.job().transactionUris();
    this.uri = record.getUri();
    this.id = record.getId();
    this.jobId = record.job().jobId();
    this.laterUris = uris.subList(record.index() + 1, uris.size());
    this.targets = record.updates().stream().map(TableUpdate::target).toList();
    this.scans = inputs.stream().flatMap(TableScan::streamReads).toList();
    this.fileScans =
        inputs.stream()
            .filter(scan -> scan.fieldIds().isEmpty())
            .map(TableScan::removeFiles)
            .toList();
    this.views = views;
    this.outcome = outcome;
  }

  /** Returns null if the transaction at {@code uri} is aborted or deleted. */
  static @Nullable TransactionNode loadNode(Store store, String uri) {
    TransactionDirectory directory = new TransactionDirectory(store, uri);
    TransactionRecord record = directory.findRecord();
    Outcome outcome = record == null ? null : directory.findOutcome();
    if (record == null || (outcome != null && outcome.state() == Outcome.State.ABORTED)) {
      return null;
    }
    if (!record.updates().isEmpty()) {
      // The job changes its views later, in a ViewTransaction.
      return new TransactionNode(record, record.inputs(), record.views().removeWrites(), outcome);
    }
    // The record of a ViewTransaction has no filters, but the job's first record does.
    TransactionRecord first =
        new TransactionDirectory(store, record.job().transactionUris().getFirst()).findRecord();
    return new TransactionNode(
        record, Objects.requireNonNullElse(first, record).inputs(), record.views(), outcome);
  }

  @Nullable TableTarget findTarget(String location) {
    return targets.stream()
        .filter(target -> target.location().equals(location))
        .findFirst()
        .orElse(null);
  }
}
