package io.lineal.core.file;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The deletes that apply to one data file.
 *
 * @param location the file's path as position deletes spell it; null if that is its URI
 * @param sequenceNumber the data file's
 * @param positionFiles the position deletes, or the deletion vector, of this file alone
 * @param groupIds keys of {@link FileList#deleteGroups}
 */
public record FileDeletes(
    @Nullable String location,
    long sequenceNumber,
    List<DeleteFile> positionFiles,
    List<Integer> groupIds) {}
