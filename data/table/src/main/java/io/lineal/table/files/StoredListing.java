package io.lineal.table.files;

import io.lineal.core.Serialization;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All files of a DataFrame's reader, and the sample from which it has inferred their schema.
 *
 * @param sample null if the files form no table
 */
public record StoredListing(List<DirectoryFiles> groups, @Nullable ReadableSample sample) {
  public static byte[] encodeListing(TableListing files, @Nullable ReadableSample sample) {
    try {
      return Serialization.BINARY.writeValueAsBytes(
          new StoredListing(files.loadFiles(_ -> true), sample));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static StoredListing decodeListing(byte[] content) {
    try {
      return Serialization.BINARY.readValue(content, StoredListing.class);
    } catch (IOException e) {
      throw new LinealException(
          ErrorCode.CORRUPT_INPUT,
          "A DataFrame's list of files is damaged; create the DataFrame again",
          e);
    }
  }

  public TableListing restoreFiles() {
    return new TableListing(groups, null);
  }
}
