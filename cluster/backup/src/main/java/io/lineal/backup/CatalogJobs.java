package io.lineal.backup;

import io.lineal.coordinator.history.JobAttachment;
import io.lineal.coordinator.standalone.OpenCommits;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.JobLayout;
import io.lineal.scheduler.api.JobSubmission;
import io.lineal.scheduler.state.DurableJob;
import io.lineal.storage.Store;
import io.lineal.table.location.TableDefinition;
import io.lineal.table.location.TableLocations;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the pending catalog changes of a state that is restored with only some other parts. */
final class CatalogJobs {
  private final Store store;
  private final String stateUri;

  CatalogJobs(Store store, String stateUri) {
    this.store = store;
    this.stateUri = stateUri;
  }

  /** Returns the pending jobs that change {@code warehouse}. */
  List<JobSubmission> listChangingJobs(String warehouse) {
    String resolvedWarehouse = resolveWarehouse(warehouse);
    try {
      return OpenCommits.readRunningJobs(store, stateUri).stream()
          .map(DurableJob::getSubmission)
          .filter(job -> resolvedWarehouse.equals(findChangedWarehouse(job.attachment())))
          .toList();
    } catch (LinealException e) {
      logKeptMarker(e);
      return List.of();
    }
  }

  /**
   * A pending job's transaction can be in a directory that is not restored. Its marker would then
   * claim the changes that the restore of the warehouse removes.
   *
   * @param copiedUris the original URIs of the backup's files
   */
  void deleteLaterMarkers(List<JobSubmission> jobs, Set<String> copiedUris) {
    jobs.stream()
        .flatMap(job -> Stream.ofNullable(job.listTransactionUris().lastEntry()))
        .map(transaction -> JobLayout.getCatalogMarkerUri(transaction.getValue()))
        .filter(uri -> !copiedUris.contains(uri))
        .forEach(this::deleteMarker);
  }

  private void deleteMarker(String uri) {
    try {
      if (store.findObject(uri) != null) {
        store.deleteObjects(List.of(uri));
      }
    } catch (LinealException e) {
      logKeptMarker(e);
    }
  }

  /** A backup has no records of steps, so the job then looks for its changes in the catalog. */
  void deleteCatalogSteps(String warehouse) {
    for (JobSubmission job : listChangingJobs(warehouse)) {
      store.deleteObjects(
          JobLayout.listCheckpointDirectories(job.rootUri(), job.jobId()).stream()
              .flatMap(uri -> store.listObjects(uri + JobLayout.CATALOG_PROGRESS).stream())
              .map(Store.ObjectInfo::uri)
              .toList());
    }
  }

  /** A damaged log or an unreachable table must not prevent the restore of the warehouse. */
  private static void logKeptMarker(LinealException failure) {
    System.getLogger(CatalogJobs.class.getName())
        .log(
            System.Logger.Level.WARNING,
            "A pending job may omit its changes of the catalog: " + failure.getMessage());
  }

  static @Nullable String findChangedWarehouse(String attachment) {
    JobAttachment.ViewChanges changes = JobAttachment.decodeText(attachment).viewChanges();
    return changes == null ? null : resolveWarehouse(changes.warehouse());
  }

  static String resolveWarehouse(String warehouse) {
    // A catalog's URL may end with a slash.
    return TableLocations.resolveLinks(TableDefinition.parseDefinition(warehouse).path())
        .replaceFirst("/+$", "");
  }
}
