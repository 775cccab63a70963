package io.lineal.table.iceberg;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.Store;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.jspecify.annotations.Nullable;

/** Reads the earlier versions of a table, without its catalog. */
public final class MetadataFiles {
  /** The file from which a hadoop catalog reads the current version number. */
  public static final String HINT_NAME = "version-hint.text";

  private MetadataFiles() {}

  /** Returns null for a version that was deleted or emptied, or that only its catalog may read. */
  public static @Nullable TableMetadata readVersion(Store store, String uri) {
    try {
      return IcebergErrors.translateErrors(
          uri, () -> TableMetadataParser.read(new StoreFileIO(store), uri));
    } catch (LinealException e) {
      if (e.getCode() == ErrorCode.STORE_UNAVAILABLE) {
        throw e;
      }
      return null;
    }
  }
}
