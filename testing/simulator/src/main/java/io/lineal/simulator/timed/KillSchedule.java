package io.lineal.simulator.timed;

/**
 * Kills {@code killCount} random workers every {@code intervalMillis}, from a random phase and
 * without a connection reset.
 */
public record KillSchedule(int killCount, long intervalMillis, long replacementMillis) {}
