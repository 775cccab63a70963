package io.lineal.table.commit;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.ExportFormat;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.TableUpdate;
import io.lineal.storage.BackgroundRequest;
import io.lineal.storage.Store;
import io.lineal.table.files.ExportDirectory;
import io.lineal.table.iceberg.MetadataCatalog;
import io.lineal.table.iceberg.RenamedTables;
import io.lineal.table.iceberg.RestCatalog;
import io.lineal.transaction.CommitBlockedException;
import io.lineal.transaction.LoadedTable;
import io.lineal.transaction.StagedUpdate;
import io.lineal.transaction.TableCatalog;
import io.lineal.transaction.TransactionContext;
import io.lineal.transaction.TransactionRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;

/** Gives transactions access to Iceberg tables, in directories and in REST catalogs. */
public final class IcebergCatalog implements TableCatalog {
  private static final Duration CHECK_TIMEOUT = Duration.ofSeconds(3);

  private final Store store;

  /** A slow check outlasts its attempt, so that the leader's other jobs can commit meanwhile. */
  private final Map<String, BackgroundRequest<Boolean>> checksByHandleId =
      new ConcurrentHashMap<>();

  public IcebergCatalog(Store store) {
    this.store = store;
  }

  @Override
  public LoadedTable loadTable(TableTarget target) {
    MetadataCatalog catalog = MetadataCatalog.openForTarget(store, target);
    try {
      return new IcebergVersion(store, target, catalog, catalog.loadMetadata());
    } catch (LinealException e) {
      throw catalog instanceof RestCatalog ? CommitBlockedException.translateReadFailure(e) : e;
    }
  }

  @Override
  public LoadedTable loadRenamedTable(TableTarget target) {
    LoadedTable table = loadTable(target);
    String uuid = target.base() == null ? null : target.base().uuid();
    if (uuid == null || uuid.equals(table.findUuid()) || target.catalogUrl() == null) {
      return table;
    }
    try {
      RestCatalog renamed = RenamedTables.findTable(new RestCatalog(target.catalogUrl()), uuid);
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
    WriteSkewCheck check = new WriteSkewCheck(context, record, handleId);
    if (!check.isNeeded()) {
      return;
    }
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
  public void prepareDecision(TransactionRecord record, BooleanSupplier isDecided) {
    for (TableUpdate update : record.updates()) {
      TableTarget target = update.target();
      ExportFormat format = ExportFormat.findFormat(target.layout().newProperties());
      if (format != null
          && update instanceof TableUpdate.DataChange change
          && ExportDirectory.isExport(store, target)) {
        ExportDirectory destination = new ExportDirectory(store, target.name());
        ExportPaths.checkDirectoryNames(destination, format, change.files());
        if (format.mode() != ExportFormat.Mode.APPEND) {
          new ReplaceableFiles(destination, record.job().jobId()).recordFiles(isDecided);
        }
      }
    }
  }

  @Override
  public boolean sendTogether(List<StagedUpdate> updates) {
    List<RestCatalog.Change> changes = new ArrayList<>();
    for (StagedUpdate update : updates) {
      RestCatalog.Change change = ((StagedVersion) update).findRestChange();
      if (change == null) {
        return false;
      }
      changes.add(change);
    }
    return RestCatalog.sendTogether(changes);
  }
}
