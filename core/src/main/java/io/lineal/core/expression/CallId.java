package io.lineal.core.expression;

/**
 * Identifies a volatile call in a job, so that two calls such as {@code rand()} are never equal.
 *
 * @param ordinal 0 for a call in SQL text, which its position identifies. It numbers the calls of
 *     syntax that was built without text, whose position is {@link SourcePosition#NONE}
 */
public record CallId(SourcePosition position, int ordinal) {}
