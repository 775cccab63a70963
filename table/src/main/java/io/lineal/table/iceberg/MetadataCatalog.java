package io.lineal.table.iceberg;

import io.lineal.core.table.TableTarget;
import io.lineal.storage.Store;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/** The authority on the current metadata of one Iceberg table. */
public interface MetadataCatalog {
  /** One atomic change, as the exact bytes for one key. */
  record Proposal(String key, byte[] content) {}

  static MetadataCatalog openForTarget(Store store, TableTarget target) {
    return target.catalogUrl() == null
        ? new DirectoryCatalog(store, target.location())
        : new RestCatalog(store, target.catalogUrl());
  }

  /** Returns the directory or URL that identifies the table. */
  String getAddress();

  /** Returns the current metadata, or null if the table does not exist. */
  @Nullable TableMetadata loadMetadata();

  /** Returns the table's directory, after checking that this catalog can commit to the table. */
  String resolveWriteLocation(@Nullable TableMetadata base);

  /** Describes the change from {@code base}, which is null for a new table. */
  Proposal proposeChange(@Nullable TableMetadata base, TableMetadata updated);

  /**
   * Applies a proposal, idempotently. Returns true if it is applied, and false if it never can be.
   * After an exception other than {@link CommitRefusedException} the outcome is unknown.
   */
  boolean applyProposal(Proposal proposal);
}
