package io.lineal.table.catalog;

import io.lineal.core.table.CommitIntent;
import io.lineal.core.table.TableTarget;
import io.lineal.storage.Store;
import io.lineal.table.catalog.directory.DirectoryCatalog;
import io.lineal.table.catalog.rest.RestCatalog;
import java.util.function.Predicate;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/** The authority on the current metadata of one Iceberg table. */
public interface MetadataCatalog {
  static MetadataCatalog openForTarget(Store store, TableTarget target) {
    return target.catalogUrl() == null
        ? new DirectoryCatalog(store, target.location())
        : new RestCatalog(target.catalogUrl());
  }

  /** Returns the directory or URL that identifies the table. */
  String getAddress();

  /** Returns the current metadata, or null if the table does not exist. */
  @Nullable TableMetadata loadMetadata();

  /** Returns the table's directory, after checking that this catalog can commit to the table. */
  String resolveWriteLocation(@Nullable TableMetadata base);

  /**
   * Replaces {@code base}, which is null for a new table, by {@code updated}. Of all such calls
   * with one base, at most one applies. Returns false if the table lacks the change and the request
   * can no longer apply. After any exception but CommitRejectedException, the outcome is unknown.
   *
   * @param hasChange recognizes the change in {@code updated} and in later versions
   */
  boolean tryCommit(
      @Nullable TableMetadata base, TableMetadata updated, Predicate<TableMetadata> hasChange);

  /** Commits a change that is harmless to repeat, such as an expiry. It may apply despite false. */
  boolean tryCommit(TableMetadata base, TableMetadata updated);

  /** Sends a commit that an earlier release has encoded. Only the table shows its result. */
  void sendIntent(CommitIntent intent);
}
