package io.lineal.core.file;

/**
 * The syntax of a CSV file.
 *
 * @param escape the character that escapes a quote within quotes; a doubled quote always does
 * @param trims whether spaces around a value are ignored
 * @param isEscapeUnknown whether {@code escape} may also be ordinary text, which makes each of its
 *     escape sequences an error
 */
public record CsvDialect(
    byte delimiter, byte quote, byte escape, boolean trims, boolean isEscapeUnknown) {}
