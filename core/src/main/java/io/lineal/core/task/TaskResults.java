package io.lineal.core.task;

/** The row count and the order-independent fingerprint of each task of a batch, in task order. */
public record TaskResults(long[] rowCounts, long[] fingerprints) {}
