package io.lineal.storage;

import java.util.OptionalInt;

/**
 * Where a store keeps one URI, whether or not the object exists. A bucket can be sharded over
 * several servers; the defaults describe a store with one.
 */
public interface ObjectLocation {
  ObjectLocation SINGLE_SERVER = new ObjectLocation() {};

  /** Returns the number of servers over which the object's bucket is sharded. */
  default int getServerCount() {
    return 1;
  }

  /** Returns which of those servers stores the object. */
  default int getServerIndex() {
    return 0;
  }

  /** Identifies the object's server, also among those of other buckets. */
  default String getServerName() {
    return "";
  }

  /**
   * Returns the server that should get this process's next large object in the bucket, if recent
   * uploads suggest one.
   */
  default OptionalInt findPreferredServer() {
    return OptionalInt.empty();
  }

  /** Returns whether this process paces its requests near the object, because many were refused. */
  default boolean isThrottled() {
    return false;
  }

  /** Returns a location with only a count and an index, for stores that model sharding. */
  static ObjectLocation createForShard(int serverIndex, int serverCount) {
    return new ObjectLocation() {
      @Override
      public int getServerCount() {
        return serverCount;
      }

      @Override
      public int getServerIndex() {
        return serverIndex;
      }
    };
  }
}
