package io.lineal.client;

import java.util.List;

/**
 * The body of {@code /ready}, which needs no credential.
 *
 * @param coordinatorUrls all known coordinators, so that a client given one URL survives its loss
 */
public record Readiness(boolean leader, List<String> coordinatorUrls) {}
