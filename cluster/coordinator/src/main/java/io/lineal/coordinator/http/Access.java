package io.lineal.coordinator.http;

/** The credential that a route needs. */
enum Access {
  /** None: probes and static files, which hold no data of a job. */
  PUBLIC,
  /** Any token, unless the port listens only on loopback. */
  METRICS,
  /** Any token; the job service then checks its role. */
  TOKEN
}
