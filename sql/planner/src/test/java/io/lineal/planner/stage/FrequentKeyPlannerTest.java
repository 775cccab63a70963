package io.lineal.planner.stage;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.file.FileList;
import io.lineal.core.file.InputFile;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FrequentKeyPlannerTest {
  @ParameterizedTest
  @CsvSource({"5, 16, 5", "400, 16, 25", "10000, 16, 64", "11000, 400, 200", "11000, 6400, 688"})
  void samplesOneFilePerStrideUpToALimitThatFollowsTheSlots(
      int fileCount, int slotCount, int expectedCount) {
    List<InputFile> files =
        IntStream.range(0, fileCount)
            .mapToObj(index -> new InputFile("file:///" + index, 100, "1", Map.of()))
            .toList();

    List<InputFile> sample =
        FrequentKeyPlanner.sampleFiles(FileList.encodeFiles(files), slotCount).decodeFiles();

    int stride = Math.ceilDiv(fileCount, expectedCount);
    assertThat(sample.stream().map(file -> files.indexOf(file) / stride))
        .containsExactlyElementsOf(IntStream.range(0, expectedCount).boxed().toList());
  }

  @ParameterizedTest
  @CsvSource({"200, 27, 200", "8, 100, 25", "200, 512, 800"})
  void dividesOnlyLargeFilesAmongTasks(int fileCount, long fileMebibytes, int expectedCount) {
    double byteCount = (double) fileCount * (fileMebibytes << 20);

    assertThat(new TaskSizing(400).countForSample(byteCount, fileCount)).isEqualTo(expectedCount);
  }
}
