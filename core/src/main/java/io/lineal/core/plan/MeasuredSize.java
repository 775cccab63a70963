package io.lineal.core.plan;

/** The row count of a sealed stage, with the signature of its {@link SizeCheck}. */
public record MeasuredSize(int stageId, long signature, long rowCount) {}
