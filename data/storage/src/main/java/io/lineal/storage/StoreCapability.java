package io.lineal.storage;

/** A property that only some stores have. Ask {@link Uris#hasCapability} instead of the scheme. */
public enum StoreCapability {
  /**
   * Objects are files of this machine, which {@link Uris#convertToPath} finds. There are
   * directories, permissions, links and mounts, and a request is a system call: it is not worth
   * caching or prefetching, and cannot arrive after its failure was reported.
   */
  LOCAL_FILES,

  /** One request lists a page of keys at any depth, so a listing costs nothing per directory. */
  RECURSIVE_LISTING,

  /** {@link Store#putIfVersion} compares and replaces in one atomic step. */
  ATOMIC_REPLACEMENT,

  /** Requests use the credentials of {@link DelegatedAccess} where a catalog has given some. */
  DELEGATED_CREDENTIALS,

  /** A server may truncate modification times to whole seconds. */
  TRUNCATED_TIMES
}
