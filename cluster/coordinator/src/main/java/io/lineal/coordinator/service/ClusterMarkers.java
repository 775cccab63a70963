package io.lineal.coordinator.service;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lineal.coordinator.common.CoordinatorConfig;
import io.lineal.core.Digests;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.table.Volume;
import io.lineal.storage.ConditionalWrites;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.table.catalog.CatalogRegistry;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Notices that a local state directory has vanished, on a machine that knows nothing of its mount.
 * A coordinator then starts a new cluster below the empty mount point, which would run each used
 * submission key again.
 *
 * <p>So a job with a key leaves a marker beside its tables. The marker's name has the digest of the
 * state directory's URI, and its lines are the ids that this directory may have. Clusters with
 * other URIs have other markers, and a restore keeps the id.
 */
final class ClusterMarkers {
  private static final System.Logger LOGGER = System.getLogger(ClusterMarkers.class.getName());

  private final Store store;
  private final String stateUri;

  ClusterMarkers(Store store, String stateUri) {
    this.store = store;
    this.stateUri = stateUri;
  }

  /**
   * Creates the missing markers of a job that has a submission key and pinned volumes.
   *
   * @throws LinealException INVALID_ARGUMENT if an earlier directory with this URI has left one
   */
  void claimDirectories(JobPlan plan, @Nullable String warehouse) {
    // A bucket cannot be unmounted, and each standalone run has a new directory.
    if (Uris.isRemote(stateUri) || stateUri.contains(CoordinatorConfig.RUN_DIRECTORY)) {
      return;
    }
    String stateId =
        new String(
            Objects.requireNonNull(store.readObject(ConditionalWrites.getProbeUri(stateUri))),
            UTF_8);
    // A table outside the warehouse was in its parent's volume while it was created.
    plan.volumes().stream()
        .map(volume -> formatMarkerUri(Uris.getParentUri(volume.rootUri())))
        .forEach(uri -> checkMarker(uri, stateId));
    List<String> missingUris =
        streamDirectoryUris(plan, warehouse)
            .distinct()
            .map(this::formatMarkerUri)
            .filter(uri -> !checkMarker(uri, stateId))
            .toList();
    missingUris.forEach(uri -> createMarker(uri, stateId));
  }

  /** In an object store, the credentials of a table outside the warehouse cover only that table. */
  private static Stream<String> streamDirectoryUris(JobPlan plan, @Nullable String warehouse) {
    String warehouseUri =
        warehouse == null || CatalogRegistry.isCatalogUrl(warehouse)
            ? null
            : Uris.normalizeUri(warehouse);
    Stream<String> tableRootUris =
        EarlierTransactions.streamTargets(plan)
            .map(
                target ->
                    warehouseUri != null && target.location().startsWith(warehouseUri + "/")
                        ? warehouseUri
                        : Uris.resolveUri(target.location(), "metadata"));
    return Stream.concat(
        plan.volumes().stream().filter(volume -> volume.id() != null).map(Volume::rootUri),
        Stream.concat(
                tableRootUris,
                Stream.ofNullable(plan.catalogUpdate() == null ? null : warehouseUri))
            .filter(Uris::isRemote));
  }

  /** Returns false if the marker is missing. */
  private boolean checkMarker(String markerUri, String stateId) {
    byte[] content = readMarker(markerUri);
    if (content != null && new String(content, UTF_8).lines().noneMatch(stateId::equals)) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "The job has a submission key, and --state %s is not the directory that has recorded the keys of these tables, so the job may have run already. Mount or restore that directory, and restart the coordinators. If it is lost, delete %s. If another cluster has the same path, add the line %s to that file"
              .formatted(stateUri, markerUri, stateId));
    }
    return content != null;
  }

  /** Credentials for a job's tables need not cover the directory above them. */
  private byte @Nullable [] readMarker(String markerUri) {
    try {
      return store.readObject(markerUri);
    } catch (LinealException e) {
      if (e.getCode() != ErrorCode.ACCESS_DENIED) {
        throw e;
      }
      return null;
    }
  }

  /** A leader that cannot write still accepts the job, whose failure lets a standby take over. */
  private void createMarker(String markerUri, String stateId) {
    try {
      store.putIfAbsent(markerUri, (stateId + "\n").getBytes(UTF_8));
    } catch (LinealException e) {
      LOGGER.log(System.Logger.Level.WARNING, "Cannot create " + markerUri + ": " + e.getMessage());
    }
  }

  private String formatMarkerUri(String directoryUri) {
    return directoryUri + "/" + Volume.CLUSTER_MARKER_PREFIX + Digests.computeDigest(stateUri);
  }
}
