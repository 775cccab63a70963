package io.lineal.transaction;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.CatalogChange;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.TableScan;
import io.lineal.core.table.ViewAccess;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.transaction.TransactionDirectory.Decision;
import java.util.List;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A transaction without tables, which stands for a job's replacements and drops of views in the
 * check for write skew. Its decision precedes those changes, and its outcome follows them. Other
 * processes end it like any transaction, after which its job starts another. Thread-safe.
 */
public final class ViewTransaction {
  private static final System.Logger LOGGER = System.getLogger(ViewTransaction.class.getName());

  private final TransactionContext context;
  private final Store store;
  private final JobIdentity job;
  private final List<TableScan> scans;
  private final ViewAccess views;
  private final List<String> announcementRoots;
  private final String handleId = UUID.randomUUID().toString();

  /** The one of {@code announcementRoots} that has the transaction's directory. */
  private volatile @Nullable String rootUri;

  public ViewTransaction(
      TransactionContext context, JobIdentity job, List<TableScan> scans, ViewAccess views) {
    this.context = context;
    this.store = context.store();
    this.job = job;
    this.scans = scans.stream().flatMap(TableScan::streamReads).toList();
    this.views = views;
    this.announcementRoots =
        views.writes().stream()
            .flatMap(write -> write.listAnnouncementRoots(scans).stream())
            .toList();
  }

  /**
   * Runs {@code changes} unless they would be write skew. Repeat it after an outage.
   *
   * @param hasAppliedChange tells whether an earlier attempt has changed a view, after which a
   *     refusal would be too late
   * @throws LinealException COMMIT_CONFLICT, or STORE_UNAVAILABLE while the other job commits
   */
  public void runChanges(BooleanSupplier hasAppliedChange, Runnable changes) {
    if (views.writes().isEmpty() || (scans.isEmpty() && views.reads().isEmpty())) {
      changes.run();
      return;
    }
    if (rootUri == null) {
      rootUri = announcementRoots.stream().filter(this::tryClaimRoot).findFirst().orElse(null);
    }
    int attempt = 0;
    while (hasEnded(attempt)) {
      attempt++;
    }
    if (!tryRequests(getUri(attempt), TransactionDirectory::isDecided)) {
      if (hasAppliedChange.getAsBoolean()) {
        changes.run();
        return;
      }
      decideTransaction(attempt);
    }
    try {
      changes.run();
    } catch (LinealException e) {
      if (isPermanent(e)) {
        if (attempt == 0
            && !String.valueOf(e.getMessage()).contains(CatalogChange.APPLIED_NOTICE)) {
          deleteTransaction(attempt);
        } else {
          writeOutcome(attempt);
        }
      }
      throw e;
    }
    writeOutcome(attempt);
  }

  /** Returns false if the job cannot write {@code root}. */
  private boolean tryClaimRoot(String root) {
    return tryStoreRecord(
        createRecord(JobLayout.getViewTransactionDirectory(root, job.jobId(), 0)));
  }

  /** The redaction of a job does not find this record, so it must have no literal. */
  private boolean tryStoreRecord(TransactionRecord record) {
    return tryRequests(
        record.getUri(),
        directory -> {
          var _ = directory.claimRecord(record.removePredicates());
          return true;
        });
  }

  private boolean hasEnded(int attempt) {
    return tryRequests(getUri(attempt), directory -> directory.findOutcome() != null);
  }

  private void decideTransaction(int attempt) {
    String uri = getUri(attempt);
    TransactionRecord record = createRecord(uri);
    boolean isStored = tryStoreRecord(record);
    try {
      context.catalog().checkWriteSkew(context, record, attempt + "-" + handleId);
    } catch (LinealException e) {
      if (isPermanent(e)) {
        deleteTransaction(attempt);
      }
      throw e;
    }
    if (isStored
        && new TransactionDirectory(store, uri).claimDecision(Decision.COMMIT) != Decision.COMMIT) {
      throw new LinealException(
          ErrorCode.STORE_UNAVAILABLE, "Another process has aborted the transaction " + uri);
    }
  }

  private TransactionRecord createRecord(String uri) {
    List<String> uris = Stream.concat(job.transactionUris().stream(), Stream.of(uri)).toList();
    return new TransactionRecord(
        new JobIdentity(job.jobId(), null, job.requestDigest(), job.stateUri(), uris),
        uris.size() - 1,
        context.clockMillis().getAsLong(),
        "",
        List.of(),
        scans,
        List.of(),
        null,
        views);
  }

  private void writeOutcome(int attempt) {
    var _ =
        tryRequests(
            getUri(attempt),
            directory ->
                directory.hasRecord()
                    && directory
                        .writeOutcome(new Outcome(Outcome.State.COMMITTED, List.of(), List.of()))
                        .isCommitted());
  }

  /** A job that has changed no view leaves no file. */
  private void deleteTransaction(int lastAttempt) {
    for (String root : announcementRoots) {
      deleteFiles(root, job.jobId());
    }
    for (int attempt = lastAttempt; attempt >= 0 && rootUri != null; attempt--) {
      deleteFiles(getUri(attempt), "");
    }
  }

  private void deleteFiles(String directoryUri, String namePart) {
    var _ =
        tryRequests(
            directoryUri,
            _ -> {
              store.deleteObjects(
                  store.listDirectory(directoryUri).objects().stream()
                      .map(Store.ObjectInfo::uri)
                      .filter(uri -> Uris.getFileName(uri).contains(namePart))
                      .toList());
              store.deleteEmptyDirectories(directoryUri);
              return true;
            });
  }

  private String getUri(int attempt) {
    String root = rootUri;
    return root == null ? "" : JobLayout.getViewTransactionDirectory(root, job.jobId(), attempt);
  }

  /**
   * Returns false if the directory is inaccessible, since a catalog can still permit the change.
   */
  private boolean tryRequests(String uri, Predicate<TransactionDirectory> requests) {
    try {
      return !uri.isEmpty() && requests.test(new TransactionDirectory(store, uri));
    } catch (LinealException e) {
      if (TransactionErrors.isOutage(e) || e.getCode() == ErrorCode.STORE_UNSUPPORTED) {
        throw e;
      }
      LOGGER.log(
          System.Logger.Level.WARNING,
          "Job %s cannot announce its changes of views: %s".formatted(job.jobId(), e.getMessage()));
      return false;
    }
  }

  private static boolean isPermanent(LinealException failure) {
    return failure.getCode().getCategory() != ErrorCode.Category.TRANSIENT
        && !(failure instanceof CommitBlockedException);
  }
}
