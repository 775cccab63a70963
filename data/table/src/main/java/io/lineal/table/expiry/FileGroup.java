package io.lineal.table.expiry;

import io.lineal.core.table.DataFileName;
import io.lineal.storage.Uris;
import io.lineal.table.write.ConsistencyRecord;
import org.jspecify.annotations.Nullable;

/** The data files that one job has written for one table. */
public record FileGroup(String directoryUri, String tableTag) {
  /** Returns null for a file that a record can name only by its URI. */
  public static @Nullable FileGroup findForFile(String uri) {
    DataFileName name = DataFileName.parseUri(uri);
    return name == null ? null : new FileGroup(JobRecords.getDirectoryUri(uri), name.tableTag());
  }

  /** Returns null for a record that added no file, or that lists each of its files. */
  public static @Nullable FileGroup findForRecord(ConsistencyRecord record) {
    ConsistencyRecord.Output output = record.output();
    return output == null || output.manifests().isEmpty()
        ? null
        : new FileGroup(output.dataDirectory(), output.tableTag());
  }

  /** Returns what all spellings of the directory have in common. */
  public String getShortName() {
    return Uris.getFileName(directoryUri) + "/" + tableTag;
  }
}
