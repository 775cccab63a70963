package io.lineal.connect.session;

import java.util.List;

/**
 * The files that a DataFrame reader has listed.
 *
 * @param readerKey identifies the reader's DataFrame
 * @param patterns the paths and globs
 * @param id names the stored listing, so another listing always gets another id
 */
public record ListingEntry(String readerKey, List<String> patterns, String id) {}
