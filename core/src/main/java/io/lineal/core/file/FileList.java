package io.lineal.core.file;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Files in memory. Iteration decodes one block at a time, so that a list of millions is never held
 * as objects.
 *
 * @param deleteGroups what {@link FileDeletes#groupIds} refer to
 */
public record FileList(List<FileBlock> blocks, Map<Integer, DeleteGroup> deleteGroups)
    implements SplitSource {
  public static final FileList EMPTY = new FileList(List.of(), Map.of());

  /** A batch fetches and decodes whole blocks, of about 12 kB in a split manifest. */
  public static final int BLOCK_FILE_COUNT = 256;

  public static FileList encodeFiles(List<InputFile> files) {
    Builder builder = new Builder();
    files.forEach(builder::addFile);
    return builder.buildList();
  }

  @Override
  public int fileCount() {
    return blocks.stream().mapToInt(FileBlock::fileCount).sum();
  }

  @Override
  public long byteCount() {
    return blocks.stream().mapToLong(FileBlock::byteCount).sum();
  }

  public Stream<InputFile> streamFiles() {
    return blocks.stream().flatMap(block -> block.decodeFiles().stream());
  }

  public List<InputFile> decodeFiles() {
    return streamFiles().toList();
  }

  public boolean hasDeletes() {
    return blocks.stream().anyMatch(block -> !block.deletes().isEmpty());
  }

  public FileList withDeleteGroups(Map<Integer, DeleteGroup> groups) {
    return new FileList(blocks, groups);
  }

  public FileList mapFiles(UnaryOperator<InputFile> mapper) {
    return replaceFiles(streamFiles().map(mapper));
  }

  public FileList filterFiles(Predicate<InputFile> isKept) {
    return replaceFiles(streamFiles().filter(isKept));
  }

  private FileList replaceFiles(Stream<InputFile> files) {
    Builder builder = new Builder();
    files.forEachOrdered(builder::addFile);
    return builder.buildList().withDeleteGroups(deleteGroups);
  }

  /** Encodes files as they arrive. */
  public static final class Builder {
    private final List<FileBlock> blocks = new ArrayList<>();
    private final List<InputFile> pendingFiles = new ArrayList<>();

    public void addFile(InputFile file) {
      pendingFiles.add(file);
      if (pendingFiles.size() == BLOCK_FILE_COUNT) {
        finishBlock();
      }
    }

    /** Shares the blocks of {@code files} that are at least half full, and merges the others. */
    public void addFiles(FileList files) {
      for (FileBlock block : files.blocks()) {
        if (block.fileCount() < BLOCK_FILE_COUNT / 2) {
          block.decodeFiles().forEach(this::addFile);
        } else {
          finishBlock();
          blocks.add(block);
        }
      }
    }

    /** Returns the files so far, without delete groups. */
    public FileList buildList() {
      finishBlock();
      return new FileList(List.copyOf(blocks), Map.of());
    }

    private void finishBlock() {
      if (!pendingFiles.isEmpty()) {
        blocks.add(FileBlock.encodeFiles(pendingFiles));
        pendingFiles.clear();
      }
    }
  }
}
