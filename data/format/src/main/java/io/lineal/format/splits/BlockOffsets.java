package io.lineal.format.splits;

import io.lineal.core.file.FileBlock;
import java.util.Arrays;
import java.util.List;

/**
 * Where each block starts in its list. Both arrays end with an entry for the end of the list.
 *
 * @param fileIndexes the number of files before each block
 * @param byteOffsets the sum of those files' sizes
 */
@SuppressWarnings("ArrayRecordComponent")
record BlockOffsets(int[] fileIndexes, long[] byteOffsets) {
  static BlockOffsets sumBlocks(List<FileBlock> blocks) {
    int[] fileIndexes = new int[blocks.size() + 1];
    long[] byteOffsets = new long[blocks.size() + 1];
    for (int index = 0; index < blocks.size(); index++) {
      fileIndexes[index + 1] = fileIndexes[index] + blocks.get(index).fileCount();
      byteOffsets[index + 1] = byteOffsets[index] + blocks.get(index).byteCount();
    }
    return new BlockOffsets(fileIndexes, byteOffsets);
  }

  int findBlockOfFile(int fileIndex) {
    return roundDown(Arrays.binarySearch(fileIndexes, fileIndex));
  }

  /** Blocks of empty files share their offset with the next block; any of them is returned. */
  int findBlockOfByte(long byteOffset) {
    return roundDown(Arrays.binarySearch(byteOffsets, byteOffset));
  }

  private static int roundDown(int searchResult) {
    return searchResult >= 0 ? searchResult : -searchResult - 2;
  }
}
