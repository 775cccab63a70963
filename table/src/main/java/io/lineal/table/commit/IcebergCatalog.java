package io.lineal.table.commit;

import io.lineal.core.error.LinealException;
import io.lineal.core.table.TableTarget;
import io.lineal.storage.Store;
import io.lineal.table.iceberg.MetadataCatalog;
import io.lineal.table.iceberg.RestCatalog;
import io.lineal.transaction.CommitBlockedException;
import io.lineal.transaction.LoadedTable;
import io.lineal.transaction.StagedUpdate;
import io.lineal.transaction.TableCatalog;
import io.lineal.transaction.TransactionContext;
import io.lineal.transaction.TransactionRecord;
import java.util.ArrayList;
import java.util.List;

/** Gives transactions access to Iceberg tables, in directories and in REST catalogs. */
public final class IcebergCatalog implements TableCatalog {
  private final Store store;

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
  public void checkWriteSkew(
      TransactionContext context, TransactionRecord record, String handleId) {
    new WriteSkewCheck(context, record, handleId).checkTransaction();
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
