package io.lineal.table.commit;

import io.lineal.core.table.JobLayout;
import io.lineal.core.table.OutputFiles;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.TableUpdate;
import io.lineal.storage.MemoryStore;
import io.lineal.storage.Store;
import io.lineal.table.write.BatchManifests;
import io.lineal.transaction.JobIdentity;
import io.lineal.transaction.Transaction;
import io.lineal.transaction.TransactionContext;
import io.lineal.transaction.TransactionRecord;
import java.util.List;
import java.util.Map;

/** Loads the classes of a commit while the first job runs; see journal/cold-start.md. */
public final class CommitWarmup {
  private CommitWarmup() {}

  /** Commits twice to a table in memory, so that metadata and manifests are also read. */
  public static void preloadClasses() {
    Store store = new MemoryStore();
    TransactionContext context =
        new TransactionContext(store, new IcebergCatalog(store), _ -> false, () -> 0);
    TableTarget target = BatchManifests.SAMPLE_TARGET;
    for (String jobId : List.of("first", "second")) {
      String uri = JobLayout.getTransactionDirectory(target, jobId, 0);
      TableUpdate update =
          new TableUpdate.DataChange(
              target,
              OutputFiles.createForTable(BatchManifests.writeSample(store, jobId), List.of()),
              Map.of(1, 1L));
      new Transaction(context, uri)
          .commit(
              new TransactionRecord(
                  new JobIdentity(jobId, null, "", "", List.of(uri)),
                  0,
                  0,
                  "",
                  List.of(update),
                  List.of(),
                  List.of()));
    }
  }
}
