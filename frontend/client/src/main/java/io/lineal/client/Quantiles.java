package io.lineal.client;

/** The distribution of a measurement over the completed tasks of a stage. */
public record Quantiles(double min, double p50, double p90, double p99, double max) {}
