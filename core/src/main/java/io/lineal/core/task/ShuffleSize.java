package io.lineal.core.task;

/**
 * The size of a batch's shuffle input.
 *
 * @param sliceCount the sorted runs of the producers from which its rows are merged
 */
public record ShuffleSize(long byteCount, long sliceCount) {
  public ShuffleSize add(ShuffleSize other) {
    return new ShuffleSize(byteCount + other.byteCount, sliceCount + other.sliceCount);
  }
}
