package io.lineal.format;

import static io.lineal.format.TestFiles.STORE;
import static io.lineal.format.TestFiles.createRow;
import static io.lineal.format.TestFiles.planScan;
import static io.lineal.format.TestFiles.readTask;
import static io.lineal.format.TestFiles.writeText;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.table.TableScan;
import io.lineal.core.task.TaskInput;
import io.lineal.core.task.TaskRange;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows and counts do not depend on how a file with truncated lines is divided among tasks. */
class MalformedSplitTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"json, 80, 1500", "csv, 80, 1500", "json, 60000, 7", "csv, 60000, 7"})
  void truncatedLinesAreDroppedAndCountedOnce(String format, int lineCount, int taskCount) {
    Random random = new Random(lineCount);
    String template = format.equals("csv") ? "%d,\"v,%<d\"" : "{\"n\":%d,\"s\":\"v,%<d\"}";
    List<List<Object>> expected = new ArrayList<>();
    StringBuilder text = new StringBuilder();
    for (long id = 0; id < lineCount; id++) {
      String line = template.formatted(id);
      if (random.nextInt(4) == 0) {
        line = line.substring(0, random.nextInt(line.indexOf('"') + 1, line.length()));
      } else {
        expected.add(createRow(id, "v," + id));
      }
      text.append(line).append(random.nextBoolean() ? "\n" : "\r\n");
    }
    Map<String, String> options =
        new HashMap<>(Map.of("mode", "DROPMALFORMED", "schema", "n BIGINT, s STRING"));
    options.putAll(format.equals("csv") ? Map.of("header", "false") : Map.of());
    TableScan scan =
        planScan(options, writeText(directory.resolve("t." + format), text.toString()));

    for (int batchSize : List.of(1, 3, taskCount)) {
      List<List<Object>> rows = new ArrayList<>();
      long malformedRowCount = 0;
      for (int start = 0; start < taskCount; start += batchSize) {
        TaskRange tasks = new TaskRange(start, Math.min(start + batchSize, taskCount));
        try (TaskInput input = FileScans.open(STORE, scan, taskCount, tasks)) {
          for (int task = tasks.start(); task < tasks.end(); task++) {
            rows.addAll(readTask(input, task, scan.schema()));
          }
          input.finishReading();
          malformedRowCount +=
              input.getMalformedRowCounts().values().stream().mapToLong(count -> count).sum();
        }
      }
      assertThat(rows).isEqualTo(expected);
      assertThat(malformedRowCount).isEqualTo(lineCount - expected.size());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5, 23})
  void textFormatKeepsEveryLine(int taskCount) {
    TableScan scan =
        planScan(writeText(directory.resolve("t.text"), "\uFEFFa,\"b\r\n\r\n c \r\u00E9\n\nlast"));

    assertThat(TestFiles.readRows(scan, taskCount, 2))
        .isEqualTo(
            Stream.of("a,\"b", "", " c ", "\u00E9", "", "last").map(TestFiles::createRow).toList());
  }
}
