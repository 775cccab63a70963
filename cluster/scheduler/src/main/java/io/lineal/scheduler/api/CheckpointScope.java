package io.lineal.scheduler.api;

/**
 * The stages of a job that {@code checkpoint=auto} copies, from fewest to most. It never narrows.
 */
public enum CheckpointScope {
  NO_STAGE,
  NONDETERMINISTIC_STAGES,
  ALL_STAGES
}
