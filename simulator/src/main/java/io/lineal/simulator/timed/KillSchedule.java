package io.lineal.simulator.timed;

/**
 * Kills {@code killCount} random workers every {@code intervalMillis}, from a random phase.
 *
 * @param resetsConnection true for a killed process, false for a machine that vanishes silently
 */
public record KillSchedule(
    int killCount, long intervalMillis, long replacementMillis, boolean resetsConnection) {}
