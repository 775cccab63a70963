package io.lineal.table.scan;

import io.lineal.core.concurrent.ParallelTasks;
import io.lineal.core.file.FileBlock;
import io.lineal.core.file.FileList;
import io.lineal.core.file.InputFile;
import io.lineal.core.table.DataFileName;
import io.lineal.core.task.Cancellation;
import io.lineal.storage.Store;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;

/**
 * Pins the files that {@code add_files} or {@code migrate} has imported. An Iceberg writer never
 * reuses a name, but the program that wrote an imported file may write it again. Two scans or two
 * tasks of one job could then read different contents.
 */
final class ImportedFiles {
  private static final int MAX_CONCURRENT_REQUESTS = 64;

  private ImportedFiles() {}

  /** Every import gives its table a name mapping, so other tables need no request. */
  static FileList pinVersions(Store store, TableMetadata table, FileList files) {
    if (!table.properties().containsKey(TableProperties.DEFAULT_NAME_MAPPING)) {
      return files;
    }
    FileList.Builder pinned = new FileList.Builder();
    for (FileBlock block : files.blocks()) {
      Cancellation.checkCancelled();
      ParallelTasks.mapAll(
              block.decodeFiles(), MAX_CONCURRENT_REQUESTS, file -> pinFile(store, file))
          .forEach(pinned::addFile);
    }
    return pinned.buildList().withDeleteGroups(files.deleteGroups());
  }

  /** A missing file fails only a task that reads it. */
  private static InputFile pinFile(Store store, InputFile file) {
    Store.ObjectInfo object =
        DataFileName.parseUri(file.uri()) == null ? store.findObject(file.uri()) : null;
    return object == null
        ? file
        : new InputFile(
            file.uri(), file.size(), object.version(), file.partitionValues(), file.deletes());
  }
}
