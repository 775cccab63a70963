package io.lineal.format;

import static io.lineal.format.TestFiles.assertFailure;
import static io.lineal.format.TestFiles.createRow;
import static io.lineal.format.TestFiles.planScan;
import static io.lineal.format.TestFiles.readRows;
import static io.lineal.format.TestFiles.writeText;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.table.TableScan;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A file with two plausible readings fails, and the option that the error names selects one. */
class CsvAmbiguityTest {
  @TempDir Path directory;

  @Test
  void needsOptionForFilesOfStringsEvenIfTheirFirstRowsAreEqual() {
    Path[] files =
        IntStream.range(0, 10)
            .mapToObj(
                i -> writeText(directory.resolve(i + ".csv"), "DE,web\n" + "US,app\n".repeat(99)))
            .toArray(Path[]::new);

    assertFailure(() -> planScan(files), ErrorCode.CORRUPT_INPUT, "header=false");
    assertThat(readRows(planScan(Map.of("header", "false"), files))).hasSize(1000);
    assertThat(readRows(planScan(Map.of("schema", "a STRING, b STRING"), files))).hasSize(1000);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1,,,\n2,,,\nabc,DE,x,y\n4,US,z,w\n",
        "abc,,,\n4,US,z,w\n",
        "unknown,10\n5,20\n",
        "abc,-\n4,x\n",
        "0,1,2\n7,8,9\n",
        "Exported,2024-03-01 10:00\nid,name\n1,a\n",
        "Report,\nid,name\n1,a\n",
        "Report,\n\nname,city\nAnn,Rome\n"
      })
  void needsOptionForFirstRowsThatCanBeData(String text) {
    assertFailure(() -> planText(text, Map.of()), ErrorCode.CORRUPT_INPUT, "header=false");
    assertThat(readRows(planText(text, Map.of("header", "false"))))
        .hasSize((int) text.lines().filter(line -> !line.isEmpty()).count());
  }

  @ParameterizedTest
  @ValueSource(strings = {"2,b\n", "id,city\n2,b\n", "id,name,city\n2,b,c\n", "x,name\n"})
  void failsOnFileWithAnotherHeaderInsideOrOutsideTheSample(String text) {
    Path first = writeText(directory.resolve("a.csv"), "id,name\n1,a\n");
    Path second = writeText(directory.resolve("b.csv"), text);

    for (String count : new String[] {"1", "all"}) {
      assertFailure(
          () -> readRows(planScan(Map.of("sample_files", count), first, second)),
          ErrorCode.CORRUPT_INPUT,
          "b.csv",
          "header=true");
    }
  }

  @Test
  void settlesAnAmbiguousHeaderByAnotherFile() {
    TableScan scan =
        planScan(
            writeText(directory.resolve("a.csv"), "id,name\n"),
            writeText(directory.resolve("b.csv"), "id,name\n1,a\n"),
            writeText(directory.resolve("c.csv"), "Name,ID\nb,\n"));

    assertThat(readRows(scan)).containsExactly(createRow(1L, "a"), createRow(null, "b"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"\"red shoes;hat;tv 55\";cap", "\"red shoes\";hat;tv;cap"})
  void needsOptionForQuotesThatCanBePartOfTabSeparatedValues(String values) {
    String[] queries = values.split(";");
    String text = "id\tquery\n1\t%s\n2\t%s\n3\t%s\n4\t%s\n".formatted((Object[]) queries);

    assertFailure(() -> planText(text, Map.of()), ErrorCode.CORRUPT_INPUT, "line 2", "quote=none");
    assertFailure(
        () -> planText(text, Map.of("schema", "id INT, query STRING")),
        ErrorCode.CORRUPT_INPUT,
        "quote=none");
    assertThat(readRows(planText(text, Map.of("quote", "none"))))
        .map(row -> row.get(1))
        .containsExactly((Object[]) queries);
  }

  @Test
  void readsQuotesThatATabSeparatedFileNeeds() {
    String text = "id\ttext\n1\t\"a\tb\"\n2\t\"a\nb\"\n3\t\"55\"\"\"\n4\t\"\"\n";

    assertThat(readRows(planText(text, Map.of())))
        .map(row -> row.get(1))
        .containsExactly("a\tb", "a\nb", "55\"", null);
    assertThat(readRows(planText("\"id\"\t\"text\"\n1\t\"a\"\n", Map.of())))
        .containsExactly(createRow(1L, "a"));
  }

  @Test
  void keepsListsAndAddressesAsText() {
    String list = "id\titems\n1\t101,205\n2\t7\n";

    assertFailure(() -> planText(list, Map.of()), ErrorCode.INVALID_ARGUMENT, "format.items=text");
    assertThat(readRows(planText(list, Map.of("format.items", "text"))))
        .containsExactly(createRow(1L, "101,205"), createRow(2L, "7"));
    assertThat(
            readRows(
                planText("price;host\n1,5;192.168.100.200\n", Map.of("decimal_separator", ","))))
        .containsExactly(createRow(1.5, "192.168.100.200"));
    assertFailure(
        () -> planText("id;version\n1;1.100.200\n", Map.of()),
        ErrorCode.INVALID_ARGUMENT,
        "format.version=text");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3000})
  void needsOptionForBackslashesThatCanBeEscapes(int precedingRowCount) {
    String text = "id,path\n" + "1,x\n".repeat(precedingRowCount) + "2,\"a,\\\\b\"\n";

    assertFailure(() -> readRows(planText(text, Map.of())), ErrorCode.CORRUPT_INPUT, "escape=\\");
    assertThat(readRows(planText(text, Map.of("escape", "\\")))).contains(createRow(2L, "a,\\b"));
    assertThat(readRows(planText(text, Map.of("escape", "none"))))
        .contains(createRow(2L, "a,\\\\b"));
  }

  @Test
  void takesTheEscapeCharacterFromValuesThatShowIt() {
    Map<String, String> expectedByEvidence =
        Map.of("\"5\\\" x\"", "a,\\b", "\"5\"\" x\"", "a,\\\\b", "\"c:\\x,\"", "a,\\\\b");

    expectedByEvidence.forEach(
        (evidence, expected) ->
            assertThat(readRows(planText("1," + evidence + "\n2,\"a,\\\\b\"\n", Map.of())))
                .contains(createRow(2L, expected)));
  }

  @Test
  void needsOptionForTwoDelimitersOnlyIfBothDivideEveryRow() {
    String rows = "1,a|b|c\n2,d|e|f\n";

    assertFailure(() -> planText(rows, Map.of()), ErrorCode.CORRUPT_INPUT, "option delimiter");
    assertThat(readRows(planText("id,tags\n" + rows, Map.of())))
        .containsExactly(createRow(1L, "a|b|c"), createRow(2L, "d|e|f"));
  }

  @Test
  void trimsOnlyIfEveryDelimiterHasASpace() {
    assertThat(readRows(planText("1, a\n2,b \n", Map.of())))
        .containsExactly(createRow(1L, " a"), createRow(2L, "b "));
    assertThat(readRows(planText("id, name\n1, a\n2,\" b,\"\n", Map.of())))
        .containsExactly(createRow(1L, "a"), createRow(2L, " b,"));
    assertThat(readRows(planText("a ,\n", Map.of("schema", "x STRING, y STRING"))))
        .containsExactly(createRow("a ", null));
  }

  @ParameterizedTest
  @ValueSource(strings = {";", "\t", "|"})
  void needsOptionForDecimalCommaThatCanSeparateAList(String delimiter) {
    String text = "id;n\n1;1,5\n2;7\n".replace(";", delimiter);

    assertFailure(
        () -> planText(text, Map.of()),
        ErrorCode.INVALID_ARGUMENT,
        "'1,5'",
        "decimal_separator",
        "format.n=text");
    assertThat(readRows(planText(text, Map.of("decimal_separator", ","))))
        .containsExactly(createRow(1L, 1.5), createRow(2L, 7.0));
    assertThat(readRows(planText(text, Map.of("format.n", "text"))))
        .containsExactly(createRow(1L, "1,5"), createRow(2L, "7"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n", "\r"})
  void needsOptionForBlankLinesInOneColumn(String lineBreak) {
    String text = "n\n\n1\n\n\n2\n\n".replace("\n", lineBreak);

    assertFailure(
        () -> planText(text, Map.of()), ErrorCode.CORRUPT_INPUT, "line 2", "skip_empty_rows=false");
    Path file = writeText(directory.resolve("t.csv"), text);
    TableScan keeping = planScan(Map.of("skip_empty_rows", "false"), file);
    TableScan skipping = planScan(Map.of("skip_empty_rows", "true"), file);
    for (int taskCount = 1; taskCount <= text.length(); taskCount++) {
      assertThat(readRows(keeping, taskCount, 1))
          .map(row -> row.getFirst())
          .containsExactly(null, 1L, null, null, 2L, null);
      assertThat(readRows(skipping, taskCount, 1)).containsExactly(createRow(1L), createRow(2L));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"n", "nn", "nnn"})
  void readsCrlfAcrossWindowsAsOneLineBreak(String header) {
    TableScan scan =
        planText(header + "\r\n" + "1\r\n".repeat(200_000), Map.of("sample_bytes", "300"));

    assertThat(readRows(scan, 1, 1)).hasSize(200_000);
  }

  @Test
  void keepsFileWhoseRowsAreAllNull() {
    assertFailure(
        () -> readRows(planText("\n\n", Map.of("schema", "a INT"))),
        ErrorCode.CORRUPT_INPUT,
        "skip_empty_rows=false");
    assertThat(readRows(planText("\n\n", Map.of("schema", "a INT", "skip_empty_rows", "false"))))
        .hasSize(2);
    assertThat(
            readRows(
                planText(",\n,\n", Map.of("schema", "a INT, b INT", "skip_empty_rows", "false"))))
        .containsExactly(createRow(null, null), createRow(null, null));
  }

  private TableScan planText(String text, Map<String, String> options) {
    return planScan(options, writeText(directory.resolve("t.csv"), text));
  }
}
