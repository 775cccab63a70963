package io.lineal.format.splits;

import io.lineal.core.file.DeleteGroup;
import io.lineal.core.file.FileBlock;
import io.lineal.core.file.FileList;
import io.lineal.core.file.InputFile;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntFunction;

/** One batch's access to the files of a scan. It loads only the blocks that it is asked for. */
public final class SplitCursor {
  /** A file's index in the scan, and the sum of the sizes of the files before it. */
  public record Position(int fileIndex, long byteOffset) {}

  private final BlockOffsets offsets;
  private final IntFunction<FileBlock> blockLoader;
  private final IntFunction<DeleteGroup> groupLoader;
  private final NavigableMap<Integer, List<InputFile>> filesByBlock = new TreeMap<>();

  SplitCursor(
      BlockOffsets offsets,
      IntFunction<FileBlock> blockLoader,
      IntFunction<DeleteGroup> groupLoader) {
    this.offsets = offsets;
    this.blockLoader = blockLoader;
    this.groupLoader = groupLoader;
  }

  public static SplitCursor openList(FileList files) {
    return new SplitCursor(
        BlockOffsets.sumBlocks(files.blocks()),
        files.blocks()::get,
        id -> Objects.requireNonNull(files.deleteGroups().get(id)));
  }

  /** Returns the start of the block that holds {@code byteOffset}. */
  public Position findBlockStart(long byteOffset) {
    int blockIndex = offsets.findBlockOfByte(byteOffset);
    return new Position(offsets.fileIndexes()[blockIndex], offsets.byteOffsets()[blockIndex]);
  }

  public InputFile getFile(int fileIndex) {
    int blockIndex = offsets.findBlockOfFile(fileIndex);
    return filesByBlock
        .computeIfAbsent(blockIndex, index -> blockLoader.apply(index).decodeFiles())
        .get(fileIndex - offsets.fileIndexes()[blockIndex]);
  }

  /** Frees the blocks that end before {@code fileIndex}. */
  public void releaseFilesBefore(int fileIndex) {
    filesByBlock.headMap(offsets.findBlockOfFile(fileIndex)).clear();
  }

  public DeleteGroup getDeleteGroup(int groupId) {
    return groupLoader.apply(groupId);
  }
}
