package io.lineal.table.maintenance;

import java.util.List;

/**
 * The result of checking a snapshot against its consistency records. It passed if {@code problems}
 * is empty.
 *
 * @param unrecordedFileCount files of other engines, of which only the size is checked
 */
public record Verification(
    SnapshotInfo snapshot,
    long rowCount,
    int fileCount,
    int unrecordedFileCount,
    List<String> problems) {}
