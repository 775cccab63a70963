package io.lineal.core.table;

import io.lineal.core.file.DataFile;
import java.util.List;

/**
 * What batches have written to the store.
 *
 * @param resultFiles the files of a query result, in row order
 * @param manifests list the files that a write adds to its table
 * @param removedFileKeys the {@link RowAddresses#FILE_KEY} of each file that it removes
 */
public record OutputFiles(
    List<DataFile> resultFiles, List<OutputManifest> manifests, List<Long> removedFileKeys) {
  public static final OutputFiles NONE = new OutputFiles(List.of(), List.of(), List.of());

  /** The leader keeps one per batch, and the empty lists that a decoder creates are not shared. */
  public OutputFiles {
    resultFiles = List.copyOf(resultFiles);
    manifests = List.copyOf(manifests);
    removedFileKeys = List.copyOf(removedFileKeys);
  }

  public static OutputFiles createForResult(List<DataFile> files) {
    return new OutputFiles(
        files.stream().map(DataFile::withoutMetrics).toList(), List.of(), List.of());
  }

  public static OutputFiles createForTable(
      List<OutputManifest> manifests, List<Long> removedFileKeys) {
    return new OutputFiles(List.of(), manifests, removedFileKeys);
  }

  public static OutputFiles concatenate(List<OutputFiles> parts) {
    return new OutputFiles(
        parts.stream().flatMap(part -> part.resultFiles.stream()).toList(),
        parts.stream().flatMap(part -> part.manifests.stream()).toList(),
        parts.stream().flatMap(part -> part.removedFileKeys.stream()).toList());
  }
}
