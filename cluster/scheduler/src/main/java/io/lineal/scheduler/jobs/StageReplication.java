package io.lineal.scheduler.jobs;

import io.lineal.core.message.BatchId;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What {@code checkpoint=auto} has chosen for a stage attempt. A new leader chooses again. */
public final class StageReplication {
  public boolean copied;

  /** Whether a full store has ended its copies, which is final for the attempt. */
  public boolean abandoned;

  /** The segments whose objects in the store the leader has asked to delete. */
  public final Set<BatchId> deletedCheckpoints = new HashSet<>();

  /** Since when no task or repair can need a segment or a checkpoint of it. */
  public @Nullable Long obsoleteSinceMillis;

  /** Whether it is copied because that costs little. Only the store then takes its segments. */
  public boolean narrow;

  /** Whether one segment is uploaded to measure the cost of a copy. */
  public boolean probed;

  /** Whether one segment was given to a peer, to measure the cost of a copy there. */
  public boolean peersProbed;

  /** Whether uploads would delay the stage's scan and copies on peers would not. */
  public boolean prefersPeers;

  /** The share of the segments that the store cannot take while the stage runs. */
  public double peerShare;

  /** The sum of the peers' share over the segments so far, less those that went to peers. */
  public double peerCredit;

  /** Returns false for a segment whose copy nothing should wait for. */
  public boolean expectsCopy(BatchId segment) {
    return !isObsolete() && !abandoned && !deletedCheckpoints.contains(segment);
  }

  public boolean isObsolete() {
    return obsoleteSinceMillis != null;
  }
}
