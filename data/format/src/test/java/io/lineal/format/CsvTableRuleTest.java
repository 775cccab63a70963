package io.lineal.format;

import static io.lineal.format.TestFiles.assertFailure;
import static io.lineal.format.TestFiles.createRow;
import static io.lineal.format.TestFiles.planScan;
import static io.lineal.format.TestFiles.readRows;
import static io.lineal.format.TestFiles.writeBytes;
import static io.lineal.format.TestFiles.writeText;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.error.ErrorCode;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The user's options apply to every value, and all files of a table are read by one rule. */
class CsvTableRuleTest {
  private static final String STRINGS = "schema=id INT, name STRING, note STRING";
  private static final String AMOUNTS = "header=true&schema=id INT, amount INT, tax INT";

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,name,note\n1,Lee,vip\n2,Smith,John,\n",
        "id,name,note\n2,Smith,John,\n1,Lee,vip\n",
        "id,name,note\n2,Smith,John,\n",
        "id,name,note,\n1,Lee,vip,\n2,Smith,John,,\n",
        "1,Lee,new,\n2,Smith,John,vip,\n",
        "1,Lee,new,\n2,Kim,,\n3,Smith,John,vip\n"
      })
  void failsOnRowWithAnExtraField(String text) {
    assertRefused(STRINGS, "fields", text);
  }

  @ParameterizedTest
  @ValueSource(strings = {"2,Ms,Kim,\n3,Mr,Roy,vip\n", "2,Ms,Kim,\n3,Mr,Roy,\n", "2,Kim\n"})
  void failsOnFileWithoutHeaderThatHasAnotherColumnCount(String text) {
    for (String options : List.of(STRINGS, "header=false", "header=false&sample_files=1")) {
      assertRefused(options, "1.csv", "1,Lee,new\n", text);
    }
  }

  @Test
  void readsLogsThatGainTrailingFields() {
    String options = "header=false&schema=n INT, s STRING, added STRING";

    assertThat(readTexts(options, "1,a\n", "2,b,x\n"))
        .containsExactly(createRow(1L, "a", null), createRow(2L, "b", "x"));
    assertRefused(options, "2 fields", "2,b,x\n1,a\n");
    assertRefused(options + "&sample_files=1", "1 fields", "2,b,x\n", "1;a;y\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"sample_files=1", "sample_files=all", "sample_files=1&header=true"})
  void failsOnFileWithAnotherDialect(String options) {
    String escaped = "id,s\n1,\"5\\\" x\"\n";

    assertRefused(options, "1.csv", escaped, "id;s\n2;b\n");
    assertRefused(options, "1.csv", escaped, "sep=;\nid;s\n2;b\n");
    assertRefused(options, "escape=none", escaped, "id,s\n2,\"a\"\"b\\\\c\"\n");
  }

  @Test
  void describesTheLayoutWithOptionNames() {
    Path file = writeText(directory.resolve("t.csv"), "Report\nid\tname\n1\ta\n");

    assertThat(planScan(file).csvLayout())
        .hasToString(
            "delimiter=tab quote=\" escape=unknown trim=false trailing_delimiter=false header=true below a title");
  }

  @Test
  void skipsNoTitleThatTheSampleLacks() {
    assertRefused("header=true&sample_files=1", "1.csv", "a,b\n1,2\n", "x\na,b\n3,4\n");
  }

  @Test
  void readsDelimiterAtTheEndOfEveryRow() {
    List<List<Object>> expected = List.of(createRow(1L, "a", "b"), createRow(2L, "c", null));

    assertThat(readTexts(STRINGS, "1|a|b|\n", "2|c||\n")).isEqualTo(expected);
    assertThat(readTexts("", "id,name,note\n1,a,b,\n2,c,,\n")).isEqualTo(expected);
    assertThat(readTexts("trailing_delimiter=true", "1,a,b,\n2,c,,\n")).isEqualTo(expected);
    assertThat(readTexts("trailing_delimiter=true", "id,name,note,\n1,a,b,\n2,c,,\n"))
        .isEqualTo(expected);
    assertRefused(STRINGS + "&trailing_delimiter=false", "4 fields", "1|a|b|\n2|c||\n");
  }

  @Test
  void keepsLastColumnOfNullsInAFileWithoutHeader() {
    assertThat(readTexts("", "1,a,\n2,b,\n"))
        .containsExactly(createRow(1L, "a", null), createRow(2L, "b", null));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        ",||1.234|1234",
        ",|NaN|1.234|1234",
        ",|05|1,5|1.5",
        ",|1E5|1,5E+3|1500",
        ".|7|1,234|1234"
      })
  void appliesDecimalSeparatorWhateverTheSampleHas(
      String separator, String sampled, String text, double expected) {
    String options = "schema=id INT, n DOUBLE&sample_files=1&decimal_separator=" + separator;

    assertThat(
            readTexts(
                options,
                "id;n\n1;%s\n".formatted(sampled == null ? "" : sampled),
                "id;n\n2;" + text))
        .contains(createRow(2L, expected));
  }

  @Test
  void neverReadsADecimalPointUnderADecimalComma() {
    assertThat(readTexts("decimal_separator=,", "id;n\n1;1.234\n2;NaN\n"))
        .containsExactly(createRow(1L, 1234.0), createRow(2L, Double.NaN));
    assertThat(readTexts("decimal_separator=,", "id;n\n1;1.234\n2;1.5\n"))
        .containsExactly(createRow(1L, "1.234"), createRow(2L, "1.5"));
    assertRefused("decimal_separator=,&schema=id INT, n DOUBLE", "'1.5'", "id;n\n1;1.5\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"id,amount,discount\n2,20,99\n", "amount,id\n20,2\n"})
  void readsDeclaredColumnThatAFileLacksAsNull(String text) {
    for (String options : List.of(AMOUNTS, AMOUNTS + "&sample_files=1")) {
      assertThat(readTexts(options, "id,amount,tax\n1,10,2\n", text))
          .containsExactly(createRow(1L, 10L, 2L), createRow(2L, 20L, null));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"id,note,amount,vat\n2,b,20,4\n", "note,id,amount\nb,2,20\n"})
  void readsDeclaredColumnThatAllFilesLackAsNull(String text) {
    assertThat(readTexts(AMOUNTS, text)).containsExactly(createRow(2L, 20L, null));
  }

  @ParameterizedTest
  @ValueSource(strings = {"amuont", "amont", "amounts", "anount", "A Mount", "_amount"})
  void refusesADeclaredNameThatAllFilesSpellDifferently(String name) {
    String text = "note,id,tax,%s\nb,2,4,20\n".formatted(name);

    assertRefused(AMOUNTS, "'amount', but the similar name '" + name, text);
    assertThat(readTexts(AMOUNTS + ", `%s` INT".formatted(name), text))
        .containsExactly(createRow(2L, null, 4L, 20L));
    assertThat(readTexts(AMOUNTS, "id,amount,tax\n1,10,2\n", text))
        .containsExactly(createRow(1L, 10L, 2L), createRow(2L, null, 4L));
  }

  @Test
  void readsAMissingColumnAsNullBesideANameWithAnotherNumber() {
    assertThat(readTexts("header=true&schema=id INT, phone2 INT", "id,phone,phone1\n1,2,3\n"))
        .containsExactly(createRow(1L, null));
  }

  @Test
  void infersBothNamesOfARenamedColumnOrFails() {
    String[] texts = {"id,tax\n1,2\n", "id,vat\n2,4\n"};

    assertThat(readTexts("header=true", texts))
        .containsExactly(createRow(1L, 2L, null), createRow(2L, null, 4L));
    assertRefused("header=true&sample_files=1", "column 'vat' is not in the schema", texts);
    assertRefused("", "header", texts);
    assertRefused("sample_files=1", "header", texts);
  }

  @Test
  void readsOrRefusesValuesBelowAnUnnamedLastHeaderField() {
    assertThat(readTexts(AMOUNTS, "id,amount,\n1,10,2\n2,20,\n"))
        .containsExactly(createRow(1L, 10L, 2L), createRow(2L, 20L, null));
    assertThat(readTexts(AMOUNTS, "tax,id,\n2,1,\n")).containsExactly(createRow(1L, null, 2L));
    assertRefused(AMOUNTS, "more values", "tax,id,\n2,1,10\n");
  }

  @Test
  void infersDoubleForSignedFractionsWithLeadingZeros() {
    assertThat(readTexts("", "id,v\n1,-05.5\n2,+09.5\n"))
        .containsExactly(createRow(1L, -5.5), createRow(2L, 9.5));
  }

  @Test
  void matchesByPositionOnlyIfAllFilesHaveOneHeaderWithoutDeclaredNames() {
    assertRefused(AMOUNTS, "[tax] can be renamed or missing", "id,amount,discount\n2,20,99\n");
    assertRefused(AMOUNTS, "1.csv", "a,b,c\n1,2,3\n", "a,c,b\n1,3,2\n");
    assertRefused(AMOUNTS, "1.csv", "id,amount,tax\n1,2,3\n", "4,5,6\n7,8,9\n");
    assertRefused(AMOUNTS, "more values", "a,b,c,\n1,2,3,4\n");
    assertThat(
            readTexts(
                AMOUNTS.replace("header=true", "header=false&skip_rows=1"), "id,b,c\n1,2,3\n"))
        .containsExactly(createRow(1L, 2L, 3L));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"\t007", "-007", "+4917612345678 ", "9007199254740993\t", "9,007,199,254,740,993"})
  void infersStringForPaddedTextThatANumberWouldChange(String value) {
    assertThat(readTexts("delimiter=;", "id;v\n1;%s\n2;0.5\n".formatted(value)))
        .containsExactly(createRow(1L, value), createRow(2L, "0.5"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1\t\"cheap\t5\t\n2\thotels\t6\t\n3\t55\"\t7\t\n4\tshoes\t8\t\n",
        "1\t\"cheap\t5\n2\thotels\t6\t\n3\t55\"\t7\n",
        "1\t\"cheap\t5\n  \n3\t55\"\t7\n"
      })
  void failsOnStrayQuotesAroundPaddedLines(String rows) {
    assertRefused("", "quote=none", "id\tquery\tclicks\n" + rows);
  }

  @Test
  void ignoresByteOrderMarksOfConcatenatedFiles() {
    assertThat(readTexts("header=false", "\uFEFFRome,1\n\uFEFFRome,2\n\uFEFF\"Rome\",3\n"))
        .map(List::getFirst)
        .containsExactly("Rome", "Rome", "Rome");
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16LE"})
  void failsOnByteOrderMarkThatContradictsTheEncoding(String encoding) {
    Path file =
        writeBytes(
            directory.resolve("t.csv"),
            "\uFEFFcity,n\nKöln,1\n".getBytes(Charset.forName(encoding)));

    assertFailure(
        () -> planScan(Map.of("encoding", "windows-1252"), file),
        ErrorCode.CORRUPT_INPUT,
        "byte order mark");
    assertThat(readRows(planScan(Map.of("encoding", encoding), file)))
        .containsExactly(createRow("Köln", 1L));
  }

  @Test
  void failsOnUnitsBelowTheHeaderOfOneColumn() {
    assertRefused("", "names or units", "weight\n-\n9\n10\n");
  }

  @Test
  void needsOptionForBareDelimiters() {
    String text = "a,b\n1,2\n,\n3,4\n";

    assertRefused("", "skip_empty_rows=true", text);
    assertThat(readTexts("skip_empty_rows=false", text)).hasSize(3);
    assertThat(readTexts("skip_empty_rows=true", text)).hasSize(2);
    assertThat(readTexts("skip_empty_rows=false", text, "\n")).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"id,amount\n1,10\n2,20\n", "key,name\nx,y\n", "1,10\n", "id\nx\n"})
  void failsOnTitleThatCanBeANarrowerTable(String lines) {
    assertRefused("header=true", "skip_rows", lines + "\nid,amount,tax\n3,30,3\n4,40,4\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1", "all"})
  void needsOptionIfOnlySomeFilesHaveSpacesAfterDelimiters(String sampleFiles) {
    String options = "schema=id INT, code STRING&sample_files=" + sampleFiles;

    assertRefused(options, "trim=true", "1, 7\n", "2, 7\n3,12\n");
    assertRefused(options, "trim=true", "2, 7\n3,12\n", "1, 7\n");
    assertThat(readTexts(options + "&trim=false", "1, 7\n", "2, 7\n3,12\n"))
        .map(List::getLast)
        .containsExactly(" 7", " 7", "12");
  }

  @ParameterizedTest
  @ValueSource(strings = {"id,n\n1,12\0\0\0", "id,name\n1,Le\0\0\0"})
  void failsOnTailOfZeroBytes(String text) {
    assertRefused("", "zero byte", text);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "&schema=t TIMESTAMP", "&schema=t TIMESTAMP_NTZ"})
  void dateFormatOverridesTheIsoOrderOfTimestamps(String schema) {
    String options = "header=true" + schema;

    assertThat(readTexts(options + "&date_format=yyyy-dd-MM", "t\n2024-01-02 10:00:00\n"))
        .isEqualTo(readTexts(options, "t\n2024-02-01 10:00:00\n"));
  }

  @Test
  void doesNotReadIsoTimestampsIfDateFormatSwapsDayAndMonth() {
    String options = "header=true&date_format=yyyy-d-M";
    String text = "t\n2024-01-02\n2024-01-13\n";

    assertThat(readTexts(options, text))
        .containsExactly(createRow("2024-01-02"), createRow("2024-01-13"));
    assertRefused(options + "&schema=t TIMESTAMP", "yyyy-d-M", text);
  }

  @ParameterizedTest
  @ValueSource(strings = {"d/M/yyyy", "yyyy-MM-dd"})
  void readsIsoTimestampsThatDateFormatDoesNotContradict(String dateFormat) {
    String text = "t\n2024-01-02T10:00:00.5Z\n";

    assertThat(readTexts("date_format=" + dateFormat, text))
        .containsExactly(createRow(Instant.parse("2024-01-02T10:00:00.5Z")));
  }

  private void assertRefused(String options, String reason, String... texts) {
    assertFailure(() -> readTexts(options, texts), ErrorCode.CORRUPT_INPUT, reason);
  }

  /** Reads one file per text; {@code options} has the syntax of a table definition. */
  private List<List<Object>> readTexts(String options, String... texts) {
    Map<String, String> values =
        Stream.of(options.split("&"))
            .filter(option -> !option.isEmpty())
            .map(option -> option.split("=", 2))
            .collect(Collectors.toMap(parts -> parts[0], parts -> parts[1]));
    Path[] files =
        IntStream.range(0, texts.length)
            .mapToObj(i -> writeText(directory.resolve(i + ".csv"), texts[i]))
            .toArray(Path[]::new);
    return readRows(planScan(values, files), 3, 1);
  }
}
