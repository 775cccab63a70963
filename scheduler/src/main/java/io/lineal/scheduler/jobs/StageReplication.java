package io.lineal.scheduler.jobs;

/** What {@code checkpoint=auto} has chosen for a stage attempt. A new leader chooses again. */
public final class StageReplication {
  public boolean copied;

  /** Whether one segment is uploaded to measure the cost of a copy. */
  public boolean probed;

  /** Whether the last batches of a nondeterministic stage are accepted before their copies. */
  public boolean acceptsEarly;

  /** The share of the segments that go to peers. */
  public double peerShare;

  /** The sum of {@link #peerShare} over the segments so far, less those that went to peers. */
  public double peerCredit;
}
