package io.lineal.core.plan;

import io.lineal.core.expression.SourcePosition;
import java.util.List;

/**
 * An expression or operator whose result varies between runs.
 *
 * @param stageId the stage that evaluates it
 * @param path the column names through which it reaches the labelled stage, nearest first
 */
public record Origin(
    String expression,
    SourcePosition position,
    Determinism determinism,
    int stageId,
    List<String> path) {}
