package io.lineal.format.csv;

/**
 * The syntax of a CSV file.
 *
 * @param escape the character that escapes a quote within quotes; a doubled quote always does
 * @param trims whether spaces around a value are ignored
 */
record CsvDialect(byte delimiter, byte quote, byte escape, boolean trims) {}
