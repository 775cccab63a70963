package io.lineal.planner.stage;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.file.FileList;
import io.lineal.core.file.InputFile;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileInterleaverTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 5, 70_001})
  void ordersFilesByTheirReversedIndexes(int fileCount) {
    List<InputFile> files =
        IntStream.range(0, fileCount)
            .mapToObj(index -> new InputFile("f" + index, index, null, Map.of()))
            .toList();

    assertThat(FileInterleaver.interleaveFiles(FileList.encodeFiles(files)).decodeFiles())
        .isEqualTo(
            files.stream()
                .sorted(
                    Comparator.comparing(file -> Long.reverse(file.size()), Long::compareUnsigned))
                .toList());
  }
}
