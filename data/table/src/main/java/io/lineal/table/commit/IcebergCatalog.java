package io.lineal.table.commit;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.file.ExportFormat;
import io.lineal.core.table.OutputFiles;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.TableUpdate;
import io.lineal.storage.BackgroundRequest;
import io.lineal.storage.OptionalAccess;
import io.lineal.storage.Store;
import io.lineal.table.catalog.CatalogCapability;
import io.lineal.table.catalog.CatalogRegistry;
import io.lineal.table.catalog.CatalogTable;
import io.lineal.table.conflict.Announcements;
import io.lineal.table.conflict.WriteSkewCheck;
import io.lineal.table.export.ExportPaths;
import io.lineal.table.export.NestedExports;
import io.lineal.table.export.ReplaceableFiles;
import io.lineal.table.location.ExportDirectory;
import io.lineal.transaction.CommitBlockedException;
import io.lineal.transaction.LoadedTable;
import io.lineal.transaction.StagedUpdate;
import io.lineal.transaction.TableCatalog;
import io.lineal.transaction.Transaction;
import io.lineal.transaction.TransactionContext;
import io.lineal.transaction.TransactionDirectory;
import io.lineal.transaction.TransactionRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;

/** Gives transactions access to Iceberg tables, in any kind of catalog. */
public final class IcebergCatalog implements TableCatalog {
  private static final Duration CHECK_TIMEOUT = Duration.ofSeconds(3);

  private record Export(ExportDirectory destination, ExportFormat format, OutputFiles files) {}

  private final Store store;

  /** A slow check outlasts its attempt, so that the leader's other jobs can commit meanwhile. */
  private final Map<String, BackgroundRequest<Boolean>> checksByHandleId =
      new ConcurrentHashMap<>();

  public IcebergCatalog(Store store) {
    this.store = store;
  }

  @Override
  public LoadedTable loadTable(TableTarget target) {
    CatalogTable catalog = CatalogRegistry.openTable(store, target);
    try {
      return new IcebergVersion(store, target, catalog, catalog.loadMetadata());
    } catch (LinealException e) {
      throw catalog.findCatalogUrl() != null ? CommitBlockedException.translateReadFailure(e) : e;
    }
  }

  @Override
  public LoadedTable loadRenamedTable(TableTarget target) {
    LoadedTable table = loadTable(target);
    String uuid = target.base() == null ? null : target.base().uuid();
    if (uuid == null || uuid.equals(table.findUuid())) {
      return table;
    }
    try {
      CatalogTable renamed = CatalogRegistry.openTable(store, target).findRenamedTable(uuid);
      return renamed == null
          ? table
          : new IcebergVersion(store, target, renamed, renamed.loadMetadata());
    } catch (LinealException e) {
      throw CommitBlockedException.translateReadFailure(e);
    }
  }

  @Override
  public void checkWriteSkew(
      TransactionContext context, TransactionRecord record, String handleId) {
    if (!Announcements.isAnnounced(record)) {
      return;
    }
    WriteSkewCheck check = new WriteSkewCheck(context, record, handleId);
    Duration timeout = checksByHandleId.containsKey(handleId) ? Duration.ZERO : CHECK_TIMEOUT;
    BackgroundRequest<Boolean> request =
        checksByHandleId.computeIfAbsent(
            handleId,
            _ ->
                BackgroundRequest.startOnPlatformThread(
                    "write-skew-check",
                    () -> {
                      check.checkTransaction();
                      return true;
                    }));
    if (!request.awaitEnd(timeout)) {
      throw new LinealException(
          ErrorCode.STORE_UNAVAILABLE,
          "The check for write skew still waits for a table that this job has read");
    }
    checksByHandleId.remove(handleId);
    var _ = request.awaitResult();
  }

  @Override
  public void announceExports(TransactionContext context, TransactionRecord record) {
    for (Export export : listExports(record)) {
      ExportFormat.Mode mode = export.format().mode();
      NestedExports nested = new NestedExports(export.destination(), record.job().jobId());
      nested.announceExport(
          record.getUri(),
          mode,
          mode == ExportFormat.Mode.REPLACE
              ? List.of()
              : ExportPaths.listDirectories(store, export.format(), export.files()),
          uri -> finishIfAbandoned(context, uri));
      // A parent's export may have deleted either, and have ended before the listing.
      if (!export.destination().listParents().isEmpty()
          && !(nested.isAnnounced()
              && new TransactionDirectory(store, record.getUri()).hasRecord())) {
        throw new LinealException(
            ErrorCode.COMMIT_CONFLICT,
            "An export to a parent of %s has deleted the staged files"
                .formatted(export.destination().uri()));
      }
    }
  }

  private void finishIfAbandoned(TransactionContext context, String transactionUri) {
    Transaction transaction = new Transaction(context, transactionUri);
    TransactionRecord record = transaction.findRecord();
    if (record == null || context.isOwnerAlive().test(record.job())) {
      return;
    }
    if (new TransactionDirectory(store, transactionUri).findOutcome() == null) {
      // A blocked transaction stays pending.
      var _ = OptionalAccess.tryRead(transaction::finish);
    } else {
      context.recoveryListener().accept(transactionUri);
    }
  }

  @Override
  public void prepareDecision(TransactionRecord record, BooleanSupplier isDecided) {
    for (Export export : listExports(record)) {
      ExportPaths.checkDirectoryNames(export.destination(), export.format(), export.files());
      if (export.format().mode() != ExportFormat.Mode.APPEND) {
        new ReplaceableFiles(export.destination(), record.job().jobId()).recordFiles(isDecided);
      }
    }
  }

  private List<Export> listExports(TransactionRecord record) {
    List<Export> exports = new ArrayList<>();
    for (TableUpdate update : record.updates()) {
      TableTarget target = update.target();
      ExportFormat format = ExportFormat.findFormat(target.layout().newProperties());
      if (format != null
          && update instanceof TableUpdate.DataChange change
          && ExportDirectory.isExport(store, target)) {
        exports.add(new Export(new ExportDirectory(store, target.name()), format, change.files()));
      }
    }
    return exports;
  }

  @Override
  public boolean canSendTogether(TableTarget target) {
    return CatalogRegistry.openTable(store, target)
        .hasCapability(CatalogCapability.MULTI_TABLE_COMMIT);
  }

  @Override
  public boolean sendTogether(List<StagedUpdate> updates) {
    List<CatalogTable.Change> changes = new ArrayList<>();
    for (StagedUpdate update : updates) {
      CatalogTable.Change change = ((StagedVersion) update).findChange();
      if (change == null) {
        return false;
      }
      changes.add(change);
    }
    return changes.getFirst().table().sendTogether(changes);
  }
}
