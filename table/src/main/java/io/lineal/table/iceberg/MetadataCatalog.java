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
   * After an exception the outcome is unknown, unless that says otherwise. An exception covers only
   * this call, and not earlier ones with the same proposal.
   *
   * @throws CommitRefusedException if the catalog refuses the proposal
   * @throws CommitBlockedException if the table is missing or cannot decide, or access is denied
   */
  boolean applyProposal(Proposal proposal);

  /**
   * Decides a proposal from the table's metadata, and changes nothing.
   *
   * @throws CommitBlockedException if the table or the proposal's base version is missing
   */
  CommitOutcome findOutcome(Proposal proposal);

  /**
   * Tries to make a pending proposal impossible by a change that keeps all rows. It cannot if the
   * proposal creates the table. {@link #findOutcome} then tells which of the two has applied.
   */
  void revokeProposal(Proposal proposal);
}
