package io.lineal.coordinator.term;

import java.util.List;

/**
 * The tables of a job that a store has kept from its commit.
 *
 * @param isFirstWrite whether all are new and the submit could not even write an identity file, so
 *     that their warehouse may be empty without being unmounted
 */
public record WriteFailure(List<String> tableUris, boolean isFirstWrite, long timeNanos) {}
