package io.lineal.table.maintenance;

import io.lineal.core.error.LinealException;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.TableUpdate;
import io.lineal.storage.Store;
import io.lineal.table.export.ExportPublisher;
import io.lineal.table.location.ExportDirectory;
import io.lineal.transaction.Outcome;
import io.lineal.transaction.TransactionDirectory;
import io.lineal.transaction.TransactionRecord;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * Publishes the committed exports of a job that has ended or lost its log. The same transaction may
 * have deleted their rows from a table. Idempotent, and safe beside the job's own leader.
 */
public record DecidedExports(Store store) {
  private static final System.Logger LOGGER = System.getLogger(DecidedExports.class.getName());

  /**
   * Publishes the exports that the transaction has committed. Returns false if it is unfinished,
   * and a later job may still complete it.
   */
  public boolean publishTransaction(String transactionUri) {
    TransactionDirectory directory = new TransactionDirectory(store, transactionUri);
    TransactionRecord record = directory.findRecord();
    if (record == null) {
      return true;
    }
    List<TableTarget> exports =
        filterExports(record.updates().stream().map(TableUpdate::target).toList());
    if (exports.isEmpty()) {
      return true;
    }
    Outcome outcome = directory.findOutcome();
    if (outcome == null) {
      // Only the markers of several tables make other jobs finish a transaction.
      return !record.hasSeveralTables() || !directory.isDecided();
    }
    publishCommits(exports, outcome.commits(), transactionUri);
    if (outcome.isCommitted() && record.job().catalogChanges().size() == exports.size()) {
      writeCatalogMarker(transactionUri);
    }
    return true;
  }

  /** A job that only uses the transaction's tables does not fail because of its exports. */
  public void publishLoggingFailure(String transactionUri) {
    try {
      var _ = publishTransaction(transactionUri);
    } catch (LinealException e) {
      LOGGER.log(
          System.Logger.Level.WARNING,
          "An export of transaction %s stays staged: %s".formatted(transactionUri, e.getMessage()));
    }
  }

  /** Publishes those of {@code exports} that have one of {@code commits}, even if others fail. */
  public void publishCommits(
      List<TableTarget> exports, List<TableCommit> commits, String transactionUri) {
    RuntimeException failure = null;
    for (TableTarget export : exports) {
      try {
        commits.stream()
            .filter(commit -> commit.isTo(export))
            .forEach(
                commit ->
                    new ExportPublisher(store, export, () -> {}, transactionUri)
                        .publishIfCurrent(commit));
      } catch (RuntimeException e) {
        failure = e;
      }
    }
    if (failure != null) {
      throw failure;
    }
  }

  public List<TableTarget> filterExports(List<TableTarget> targets) {
    return targets.stream().filter(target -> ExportDirectory.isExport(store, target)).toList();
  }

  /** Records that nothing remains to be done after the job's last transaction. */
  public void writeCatalogMarker(String transactionUri) {
    store.putObject(
        JobLayout.getCatalogMarkerUri(transactionUri),
        List.of(ByteBuffer.wrap("{}".getBytes(StandardCharsets.UTF_8))));
  }
}
