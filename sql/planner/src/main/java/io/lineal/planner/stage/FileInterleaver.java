package io.lineal.planner.stage;

import io.lineal.core.file.FileBlock;
import io.lineal.core.file.FileList;
import io.lineal.core.file.InputFile;
import io.lineal.planner.logical.Lists;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Orders files by their bit-reversed indexes, such as 0 4 2 6 1 5 3 7, which spreads every range of
 * them evenly.
 */
final class FileInterleaver {
  private static final int BUCKET_BITS = 6;
  private static final int BUCKET_COUNT = 1 << BUCKET_BITS;
  private static final int MAX_DECODED_FILE_COUNT = 1 << 16;

  private FileInterleaver() {}

  static FileList interleaveFiles(FileList files) {
    FileList.Builder output = new FileList.Builder();
    addInterleavedFiles(files, output);
    return output.buildList().withDeleteGroups(files.deleteGroups());
  }

  /**
   * Divides a long list by the lowest bits of the index, so that only a part is decoded at once.
   */
  private static void addInterleavedFiles(FileList files, FileList.Builder output) {
    if (files.fileCount() <= MAX_DECODED_FILE_COUNT) {
      sortByReversedIndex(files.decodeFiles()).forEach(output::addFile);
      return;
    }
    List<FileList.Builder> buckets =
        Stream.generate(FileList.Builder::new).limit(BUCKET_COUNT).toList();
    int fileIndex = 0;
    for (FileBlock block : files.blocks()) {
      for (InputFile file : block.decodeFiles()) {
        buckets.get(fileIndex++ % BUCKET_COUNT).addFile(file);
      }
    }
    sortByReversedIndex(buckets).forEach(bucket -> addInterleavedFiles(bucket.buildList(), output));
  }

  private static <T> List<T> sortByReversedIndex(List<T> elements) {
    List<Integer> indexes = Lists.findIndexes(elements, _ -> true);
    indexes.sort(Comparator.comparing(Integer::reverse, Integer::compareUnsigned));
    return Lists.select(elements, indexes);
  }
}
