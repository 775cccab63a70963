package io.lineal.coordinator.http;

import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.client.JobStatus;
import io.lineal.client.Readiness;
import io.lineal.coordinator.access.Caller;
import org.jspecify.annotations.Nullable;

/** What the HTTP server needs from its coordinator. */
public interface ApiBackend {
  /** Returns a service whose methods fail with NOT_LEADER on a standby. */
  JobService getJobService(Caller caller);

  /** All requests with one key and one {@code submitId} get the same job, whatever its end. */
  JobStatus submitJob(Caller caller, JobRequest request, @Nullable Long submitId);

  Readiness getReadiness();

  /** Returns the URL of another coordinator that leads, or null if none is known to. */
  @Nullable String findLeaderUrl();

  /** Returns the metrics in Prometheus's text format. */
  String formatMetrics();
}
