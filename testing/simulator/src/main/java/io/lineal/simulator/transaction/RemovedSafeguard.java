package io.lineal.simulator.transaction;

/**
 * A part of the transaction protocol that a simulation can lack, to show that its checks then fail.
 */
public enum RemovedSafeguard {
  NONE,
  /** The store ignores put-if-absent for decisions. */
  SINGLE_DECISION,
  /** The store ignores put-if-absent for the handover, so a withdrawal overlooks other senders. */
  HANDOVER,
  /** A process does not recognize a table that is already published. */
  PUBLISHED_MARKER,
  /** A commit removes the markers of other transactions, although they have no outcome. */
  MARKER_RETENTION,
  /** A revocation commits nothing, so a request in flight can still apply. */
  REVOKED_MARKER,
  /** No job finishes the transactions of others before it reads their tables. */
  RECOVERY,
  /** A revocation leaves the transit table, so a delayed rename finds its source. */
  TRANSIT_DROP,
  /** An attempt to create a table does not check whether its transaction has ended. */
  CREATION_OUTCOME_CHECK,
  /** A table is dropped although a direct request to create it may be in flight. */
  NAME_RESERVATION
}
