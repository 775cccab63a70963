package io.lineal.format;

import static io.lineal.format.TestFiles.assertFailure;
import static io.lineal.format.TestFiles.createRow;
import static io.lineal.format.TestFiles.planScan;
import static io.lineal.format.TestFiles.readRows;
import static io.lineal.format.TestFiles.writeText;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.TableScan;
import io.lineal.core.task.Cancellation;
import io.lineal.core.text.TypeParser;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An inferred schema does not depend on which rows the sample has, or the scan fails. */
class TextInferenceTest {
  @TempDir Path directory;

  @Test
  void inferenceOfManyJsonKeysIsBoundedAndCancellable() {
    String text =
        IntStream.range(0, 100_000)
            .mapToObj("{\"u%d\":1}\n"::formatted)
            .collect(Collectors.joining());
    Path accepted = writeText(directory.resolve("a.json"), text);
    Path refused = writeText(directory.resolve("b.json"), text + "{\"v\":1}\n");
    Runnable cancel =
        () -> {
          throw new LinealException(ErrorCode.CANCELLED, "planning timeout");
        };

    assertThat(planScan(accepted).schema()).hasSize(100_000);
    assertFailure(() -> planScan(refused), ErrorCode.TABLE_UNSUPPORTED, "100001 distinct keys");
    assertFailure(
        () -> Cancellation.runWithCheck(cancel, () -> planScan(accepted)),
        ErrorCode.CANCELLED,
        "planning timeout");
  }

  @Test
  void infersTheOrderOfJsonKeysThatSomeRowsOmit() {
    String text =
        """
        {"utm":{"medium":"a"},"b":{"y":1,"x":1}}
        {"z":1,"utm":{"source":"b","medium":"c"},"b":{"x":1,"y":1}}
        """;

    assertThat(planScan(writeText(directory.resolve("t.json"), text)).schema())
        .isEqualTo(
            TypeParser.parseSchema(
                "z BIGINT, utm STRUCT<source: STRING, medium: STRING>, b STRUCT<y: BIGINT, x: BIGINT>"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "null|9|v",
        "null|[1]|v",
        "[]|[9]|v.element",
        "{\"a\":null}|{\"a\":true}|v.a",
        "[{\"a\":null}]|[{\"a\":9}]|v.element.a"
      })
  void failsOnJsonValueWhoseTypeTheSampleDidNotShow(String sampled, String other, String path) {
    String first = "{\"v\":" + sampled + "}";
    String second = "{\"v\":" + other + "}";
    String option = "format." + path;

    assertFailure(
        () -> readRows(planFiles("json", Map.of(), first, second)),
        ErrorCode.CORRUPT_INPUT,
        option + "=text");
    assertThat(readRows(planFiles("json", Map.of(option, "text"), first, second))).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"9", " -1.5", "2024-01-31", "31 Jan 2024", "true"})
  void failsOnCsvValueWhoseTypeTheSampleDidNotShow(String value) {
    String other = "id,v\n2," + value;

    assertFailure(
        () -> readRows(planFiles("csv", Map.of(), "id,v\n1,\n", other)),
        ErrorCode.CORRUPT_INPUT,
        "format.v=text");
    assertThat(readRows(planFiles("csv", Map.of("format.v", "text"), "id,v\n1,\n", other)))
        .contains(createRow(2L, value));
  }

  @Test
  void readsStringsInAColumnThatIsEmptyInTheSample() {
    assertThat(readRows(planFiles("csv", Map.of(), "id,v\n1,\n", "id,v\n2,late\n")))
        .contains(createRow(2L, "late"));
    assertThat(readRows(planFiles("json", Map.of(), "{\"v\":null}", "{\"v\":\"9\"}")))
        .contains(createRow("9"));
  }

  @Test
  void failsOnFormatOfAnUnknownColumn() {
    String text = "id,zip\n1,75001\n";

    assertFailure(
        () -> planFiles("csv", Map.of("format.zipp", "text"), text, text),
        ErrorCode.INVALID_ARGUMENT,
        "'format.zipp' names no column");
    assertThat(readRows(planFiles("csv", Map.of("format.ZIP", "text"), text, text)))
        .contains(createRow(1L, "75001"));
  }

  private TableScan planFiles(
      String extension, Map<String, String> options, String sampledText, String unsampledText) {
    Map<String, String> allOptions = new HashMap<>(options);
    allOptions.put("sample_files", "1");
    return planScan(
        allOptions,
        writeText(directory.resolve("a." + extension), sampledText),
        writeText(directory.resolve("b." + extension), unsampledText));
  }
}
