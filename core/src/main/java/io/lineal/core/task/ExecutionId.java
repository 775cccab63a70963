package io.lineal.core.task;

/** Identifies one execution of one batch, uniquely within a cluster and across its leaders. */
public record ExecutionId(long epoch, long sequence) {
  @Override
  public String toString() {
    return epoch + "-" + sequence;
  }
}
