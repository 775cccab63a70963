package io.lineal.coordinator.common;

import io.lineal.storage.Uris;
import io.lineal.table.planning.SharedInputs;
import java.util.List;

/** The directories below a coordinator's state URI, apart from those of {@code JobLayout}. */
public record StateLayout(String rootUri) {
  public List<String> listDirectories() {
    return List.of(
        getLogDirectory(),
        getPresenceDirectory(),
        getHistoryDirectory(),
        getSubmissionKeyDirectory(),
        getSplitOwnerDirectory(),
        getCatalogRequestDirectory(),
        getRestoredJobDirectory(),
        getCounterDirectory(),
        getPlanningMarkerDirectory(),
        getSessionDirectory(),
        getSessionCacheDirectory(),
        getJarDirectory());
  }

  public String getLogDirectory() {
    return Uris.resolveUri(rootUri, "log");
  }

  public String getPresenceDirectory() {
    return Uris.resolveUri(rootUri, "coordinators-v1");
  }

  public String getPresenceUri(String coordinatorId) {
    return Uris.resolveUri(getPresenceDirectory(), coordinatorId + StoredJson.SUFFIX);
  }

  public String getHistoryDirectory() {
    return Uris.resolveUri(rootUri, "history-v1");
  }

  public String getSubmissionKeyDirectory() {
    return Uris.resolveUri(rootUri, "submission-keys-v1");
  }

  public String getSplitOwnerDirectory() {
    return Uris.resolveUri(rootUri, "split-owners-v1");
  }

  public String getCatalogRequestDirectory() {
    return Uris.resolveUri(rootUri, "catalog-requests-v1");
  }

  public String getRestoredJobDirectory() {
    return Uris.resolveUri(rootUri, "restored-jobs-v1");
  }

  public String getCounterDirectory() {
    return Uris.resolveUri(rootUri, "counters-v1");
  }

  public String getPlanningMarkerDirectory() {
    return Uris.resolveUri(rootUri, "planning-markers-v1");
  }

  public String getSessionDirectory() {
    return Uris.resolveUri(rootUri, "sessions-v1");
  }

  public String getSessionCacheDirectory() {
    return Uris.resolveUri(rootUri, SharedInputs.SESSION_CACHE_DIRECTORY);
  }

  public String getJarDirectory() {
    return Uris.resolveUri(rootUri, "jars-v1");
  }

  /** Only a standalone run has this object. */
  public String getHeartbeatUri() {
    return Uris.resolveUri(rootUri, "heartbeat");
  }

  /** Has the keyed jobs of standalone runs, until history has their outcomes. */
  public String getPendingJobDirectory() {
    return Uris.resolveUri(rootUri, "pending-jobs-v1");
  }
}
