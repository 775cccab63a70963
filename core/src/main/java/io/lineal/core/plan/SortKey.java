package io.lineal.core.plan;

/** One ordering column. NaN sorts above every other double, and -0.0 equals 0.0. */
public record SortKey(int column, boolean descending, boolean nullsFirst) {}
