package io.lineal.execution.window;

import io.lineal.execution.runtime.CountingSort;

/**
 * Divides a page's frames into chains, in which each frame extends the one before it at its end. A
 * running aggregate then adds each row once, and advances all chains together.
 *
 * <p>The chains are ordered by falling length, so those that have a frame at a step come first.
 */
final class FrameChains {
  /** Longer chains mean fewer full aggregations, but more and smaller steps. */
  private static final int MAX_CHAIN_LENGTH = 32;

  private final RowRanges distinctFrames;
  private final int[] rowFrames;
  private final int[] firstFrames;

  /** Element {@code n} counts the chains that lack fewer than {@code n} frames of the maximum. */
  private final int[] lengthOffsets = new int[MAX_CHAIN_LENGTH + 1];

  private final int frameCount;

  FrameChains(RowRanges frames) {
    distinctFrames = RowRanges.allocateRanges(frames.starts().length);
    rowFrames = new int[frames.starts().length];
    frameCount = removeRepeatedFrames(frames);
    int[] heads = new int[frameCount];
    int[] missingLengths = new int[frameCount];
    int chainCount = 0;
    for (int frame = 0; frame < frameCount; frame++) {
      if (frame == 0 || missingLengths[chainCount - 1] == 0 || !extendsPreviousFrame(frame)) {
        heads[chainCount] = frame;
        missingLengths[chainCount++] = MAX_CHAIN_LENGTH;
      }
      missingLengths[chainCount - 1]--;
    }
    firstFrames = new int[chainCount];
    CountingSort.sortRows(missingLengths, chainCount, MAX_CHAIN_LENGTH, lengthOffsets, firstFrames);
    for (int i = 0; i < chainCount; i++) {
      firstFrames[i] = heads[firstFrames[i]];
    }
  }

  /** Returns the number of chains that have a frame at {@code step}. */
  int getChainCount(int step) {
    return lengthOffsets[MAX_CHAIN_LENGTH - step];
  }

  /** Returns the rows that each chain gains at {@code step}. */
  RowRanges getAddedRows(int step) {
    RowRanges added = RowRanges.allocateRanges(getChainCount(step));
    for (int i = 0; i < added.starts().length; i++) {
      int frame = firstFrames[i] + step;
      added.starts()[i] =
          step == 0 ? distinctFrames.starts()[frame] : distinctFrames.ends()[frame - 1];
      added.ends()[i] = distinctFrames.ends()[frame];
    }
    return added;
  }

  /** Returns the position of each row's frame among all frames, ordered by step and then chain. */
  int[] getResultPositions() {
    int[] framePositions = new int[frameCount];
    int position = 0;
    for (int step = 0; position < frameCount; step++) {
      for (int i = 0; i < getChainCount(step); i++) {
        framePositions[firstFrames[i] + step] = position++;
      }
    }
    int[] positions = new int[rowFrames.length];
    for (int i = 0; i < positions.length; i++) {
      positions[i] = framePositions[rowFrames[i]];
    }
    return positions;
  }

  private int removeRepeatedFrames(RowRanges frames) {
    int count = 0;
    for (int i = 0; i < rowFrames.length; i++) {
      int start = frames.starts()[i];
      int end = Math.max(start, frames.ends()[i]);
      if (i == 0
          || start != distinctFrames.starts()[count - 1]
          || end != distinctFrames.ends()[count - 1]) {
        distinctFrames.starts()[count] = start;
        distinctFrames.ends()[count++] = end;
      }
      rowFrames[i] = count - 1;
    }
    return count;
  }

  private boolean extendsPreviousFrame(int frame) {
    return distinctFrames.starts()[frame] == distinctFrames.starts()[frame - 1]
        && distinctFrames.ends()[frame] > distinctFrames.ends()[frame - 1];
  }
}
