package io.lineal.format;

import static io.lineal.format.TestFiles.*;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.column.Page;
import io.lineal.core.table.TableScan;
import io.lineal.core.type.Field;
import io.lineal.format.schema.FieldNames;
import io.lineal.storage.Uris;
import io.lineal.testsupport.Slow;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Checks that pyarrow reads our files, and that we read every form in which it writes them back.
 */
@Slow
class PyArrowTest {
  private static final Path HOME = Path.of(System.getProperty("lineal.home"));
  private static final List<Field> SCHEMA = RandomColumns.SCHEMA;

  @TempDir static Path directory;
  private static List<List<Object>> expected;

  @BeforeAll
  static void rewriteWithPyArrow() throws IOException, InterruptedException {
    List<Page> pages = new RandomColumns(7).generatePages(SCHEMA, 25, 1500);
    expected = pages.stream().flatMap(page -> convertPage(page, SCHEMA).stream()).toList();
    Path source =
        Uris.convertToPath(writeTable(directory.resolve("source"), SCHEMA, pages).getFirst().uri());
    runScript("rewrite_with_pyarrow.py", source, directory);
  }

  @ParameterizedTest
  @ValueSource(strings = {"default", "small_pages", "version_2_pages", "delta", "split", "legacy"})
  void readsEveryEncoding(String name) {
    TableScan scan = planScan(directory.resolve(name + ".parquet"));

    assertThat(scan.schema()).isEqualTo(SCHEMA);
    assertThat(readRows(scan, 40, 7)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"int96.pq", "millis.pq"})
  void readsEveryTimestampForm(String name) {
    int column = FieldNames.findField(SCHEMA, "instant");

    assertThat(readRows(planScan(directory.resolve(name))))
        .isEqualTo(expected.stream().map(row -> row.subList(column, column + 1)).toList());
  }

  static void runScript(String name, Path... arguments) throws IOException, InterruptedException {
    String output = runProcess(HOME.resolve("bin/tools").toString(), "python");
    List<String> command = new ArrayList<>();
    command.add(output.strip().lines().toList().getLast());
    command.add(HOME.resolve("data/format/src/test/resources").resolve(name).toString());
    Arrays.stream(arguments).map(Path::toString).forEach(command::add);
    runProcess(command.toArray(String[]::new));
  }

  private static String runProcess(String... command) throws IOException, InterruptedException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }
}
