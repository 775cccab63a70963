package io.lineal.backup;

import io.lineal.coordinator.common.StateLayout;
import io.lineal.coordinator.common.StoredJson;
import io.lineal.coordinator.history.JobHistory;
import io.lineal.coordinator.history.JobRecord;
import io.lineal.coordinator.history.RestoredJobs;
import io.lineal.coordinator.standalone.OpenCommits;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.TableTarget;
import io.lineal.scheduler.api.JobSubmission;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.scheduler.state.DurableJob;
import io.lineal.scheduler.state.JobTable;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.transaction.TransactionDirectory;
import io.lineal.transaction.TransactionRecord;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Tells a state directory which of its jobs lose a change to the restore of their tables or
 * catalog. An alteration, a drop or a rename leaves no snapshot whose absence would show that.
 */
final class UndoneJobs {
  private final Store store;
  private final String stateUri;
  private final Sources copied;
  private final Sources restored;
  private final Set<String> copiedUris;

  /** Null unless the warehouse returns to its original location. */
  private final @Nullable String warehouse;

  /**
   * @param roots the location of each restored directory
   * @param copiedUris the original URIs of the backup's files
   */
  UndoneJobs(
      Store store,
      String stateUri,
      Sources copied,
      Map<String, String> roots,
      Set<String> copiedUris,
      @Nullable String warehouse) {
    this.store = store;
    this.stateUri = stateUri;
    this.copied = copied;
    this.restored = copied.selectRestoredInPlace(roots);
    this.copiedUris = copiedUris;
    this.warehouse = warehouse == null ? null : CatalogJobs.resolveWarehouse(warehouse);
  }

  /** {@code copyUri} is the backup's copy of the state. */
  void markJobs(String copyUri) {
    if (warehouse == null && Sources.selectTableRoots(restored.roots()).isEmpty()) {
      return;
    }
    try {
      JobTable presentJobs = OpenCommits.replayLog(store, stateUri);
      JobTable copiedJobs = OpenCommits.replayLog(store, copyUri);
      Set<String> earlierIds = listEndedJobIds(copyUri, copiedJobs);
      Set<String> laterIds = listEndedJobIds(stateUri, presentJobs);
      laterIds.removeAll(earlierIds);
      JobHistory history = new JobHistory(store, new StateLayout(stateUri));
      RestoredJobs marks = new RestoredJobs(store, new StateLayout(stateUri));
      var _ =
          ObjectCopier.mapConcurrently(
              List.copyOf(laterIds),
              jobId -> {
                DurableJob pending = copiedJobs.findRunningJob(jobId);
                JobRecord job = findJob(history, presentJobs, jobId);
                boolean isUndone = job != null && isUndone(job, pending);
                if (isUndone) {
                  marks.addMark(jobId, RestoredJobs.Mark.UNDONE);
                }
                return isUndone;
              });
      // This backup may return what the restore of an older one has undone.
      RestoredJobs copiedMarks = new RestoredJobs(store, new StateLayout(copyUri));
      for (DurableJob job : presentJobs.getRunningJobs()) {
        DurableJob copiedJob = copiedJobs.findRunningJob(job.getId());
        if (!earlierIds.contains(job.getId()) && hasLostProgress(job, copiedJob)) {
          marks.addMark(job.getId(), RestoredJobs.Mark.UNDONE);
        } else if (copiedJob != null) {
          deleteCatalogSteps(job);
          if (!copiedMarks.hasMark(job.getId(), RestoredJobs.Mark.UNDONE)
              && restoresAllChanges(job)) {
            marks.deleteMark(job.getId(), RestoredJobs.Mark.UNDONE);
          }
        }
      }
      for (String jobId : marks.listJobIds(RestoredJobs.Mark.UNDONE)) {
        JobRecord job = earlierIds.contains(jobId) ? findJob(history, presentJobs, jobId) : null;
        if (job != null
            && !copiedMarks.hasMark(jobId, RestoredJobs.Mark.UNDONE)
            && changesRestoredObject(job, _ -> true)) {
          marks.deleteMark(jobId, RestoredJobs.Mark.UNDONE);
        }
      }
    } catch (LinealException e) {
      // The state may be damaged, and about to be restored too.
      System.getLogger(UndoneJobs.class.getName())
          .log(
              System.Logger.Level.WARNING,
              "The keys in %s may report changes that this restore undoes: %s"
                  .formatted(stateUri, e.getMessage()));
    }
  }

  /** A backup of release 0.4.0 can have a transaction that its log lacks. */
  private boolean isUndone(JobRecord job, @Nullable DurableJob pending) {
    return changesRestoredObject(
        job,
        index ->
            !LaterJobs.hasBegun(pending, index)
                && !copiedUris.contains(
                    job.transactionUris().get(index) + LaterJobs.RECORD_SUFFIX));
  }

  /** Returns whether a pending job loses a commit, or the start of its catalog update. */
  private boolean hasLostProgress(DurableJob job, @Nullable DurableJob copiedJob) {
    return listCommittedUris(job).stream()
            .skip(copiedJob == null ? 0 : copiedJob.getTransactionIndex())
            .filter(
                uri -> !copiedUris.contains(new TransactionDirectory(store, uri).getOutcomeUri()))
            .anyMatch(this::changesRestoredTable)
        || (job.isUpdatingCatalog()
            && changesRestoredWarehouse(job.getSubmission().attachment())
            && (copiedJob == null || !copiedJob.isUpdatingCatalog()));
  }

  private boolean restoresAllChanges(DurableJob job) {
    String attachment = job.getSubmission().attachment();
    return listCommittedUris(job).stream().allMatch(this::changesRestoredTable)
        && (CatalogJobs.findChangedWarehouse(attachment) == null
            || changesRestoredWarehouse(attachment));
  }

  private static List<String> listCommittedUris(DurableJob job) {
    return List.copyOf(job.getSubmission().listTransactionUris().values())
        .subList(0, job.getTransactionIndex());
  }

  /** A backup has no records of steps either, so the job looks for its changes in the catalog. */
  private void deleteCatalogSteps(DurableJob job) {
    JobSubmission submission = job.getSubmission();
    if (job.isUpdatingCatalog() && changesRestoredWarehouse(submission.attachment())) {
      store.deleteObjects(
          JobLayout.listCheckpointDirectories(submission.rootUri(), job.getId()).stream()
              .flatMap(uri -> store.listObjects(uri + JobLayout.CATALOG_PROGRESS).stream())
              .map(Store.ObjectInfo::uri)
              .toList());
    }
  }

  private boolean changesRestoredWarehouse(String attachment) {
    return warehouse != null && warehouse.equals(CatalogJobs.findChangedWarehouse(attachment));
  }

  private boolean changesRestoredObject(JobRecord job, IntPredicate includesTransaction) {
    return changesRestoredWarehouse(job.attachment())
        || IntStream.range(0, job.transactionUris().size())
            .filter(includesTransaction)
            .mapToObj(job.transactionUris()::get)
            .anyMatch(this::changesRestoredTable);
  }

  private boolean changesRestoredTable(String transactionUri) {
    if (restored.containsFile(transactionUri)) {
      return true;
    }
    TransactionRecord record = new TransactionDirectory(store, transactionUri).findRecord();
    return record != null
        && record.updates().stream().anyMatch(update -> isRestored(update.target()));
  }

  /** One server can have several catalogs, so a table must also be in the backup's directories. */
  private boolean isRestored(TableTarget target) {
    String url = target.catalogUrl();
    return restored.containsFile(target.location())
        || (url != null
            && warehouse != null
            && Sources.isInDirectory(url, warehouse)
            && copied.containsFile(target.location()));
  }

  private static @Nullable JobRecord findJob(JobHistory history, JobTable jobs, String jobId) {
    JobRecord stored = history.findUndamagedJob(jobId);
    LogRecord.JobEnded ended = jobs.findEndedJob(jobId);
    return stored != null || ended == null
        ? stored
        : new JobRecord(
            ended.job().status(),
            ended.job().attachment(),
            List.of(),
            ended.job().transactionUris());
  }

  private Set<String> listEndedJobIds(String uri, JobTable jobs) {
    Set<String> jobIds = new HashSet<>();
    for (Store.ObjectInfo object : store.listObjects(new StateLayout(uri).getHistoryDirectory())) {
      String name = Uris.getFileName(object.uri());
      if (name.endsWith(StoredJson.SUFFIX)) {
        jobIds.add(name.replace(StoredJson.SUFFIX, ""));
      }
    }
    jobs.getEndedJobs().forEach(ended -> jobIds.add(ended.jobId()));
    return jobIds;
  }
}
