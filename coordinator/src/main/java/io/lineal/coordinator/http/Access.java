package io.lineal.coordinator.http;

/** The credential that a route needs when the coordinator has a client token. */
enum Access {
  /** None: probes and the UI's static files. */
  PUBLIC,
  /** The token, unless anonymous reads are on. */
  STATUS,
  /** The token: the route changes state or reads data. */
  TOKEN
}
