package io.lineal.format;

import static io.lineal.format.TestFiles.*;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.table.TableScan;
import io.lineal.core.task.TaskInput;
import io.lineal.core.task.TaskRange;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads pages that are too large to be decompressed at once. */
class StreamedPageTest {
  private static final int FIRST_PAGE_OFFSET = 4;

  @TempDir static Path directory;
  private static List<List<Object>> expected;

  @BeforeAll
  static void writeFiles() throws IOException, InterruptedException {
    PyArrowTest.runScript("write_large_pages.py", directory);
    expected = readRows(planScan(directory.resolve("small.parquet")));
  }

  @ParameterizedTest
  @ValueSource(strings = {"zstd", "snappy", "none", "zstd_v2", "snappy_v2"})
  void readsEveryCodecAndEncoding(String name) {
    assertThat(readRows(planScan(directory.resolve(name + ".parquet")), 5, 3)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"zstd", "snappy", "none"})
  void refusesAPageWhoseSizesDifferFromItsHeader(String name) throws IOException {
    List<Consumer<PageHeader>> changes =
        List.of(
            header -> header.uncompressed_page_size++,
            header -> header.uncompressed_page_size--,
            header -> header.compressed_page_size--,
            header -> header.compressed_page_size++);
    for (Consumer<PageHeader> change : changes) {
      TableScan scan = planScan(damageFirstPage(directory.resolve(name + ".parquet"), change));

      assertFailure(
          () -> readRows(selectColumns(scan, 0)), ErrorCode.CORRUPT_INPUT, "damaged.parquet");
    }
  }

  /** A row lookup and a LIMIT stop inside a page, and no other batch reads its end. */
  @ParameterizedTest
  @CsvSource({"snappy, 0", "zstd, 0", "snappy, 2", "snappy, 4"})
  void refusesACorruptPageThatIsReadInPart(String codec, int lastTask) throws IOException {
    String query = "SELECT repeat('x', 300) || range s FROM range(61440)";
    Path groups =
        writeWithDuckDb(
            directory.resolve(codec + lastTask + ".parquet"),
            query,
            "COMPRESSION %s, ROW_GROUP_SIZE 30720".formatted(codec));
    Path damaged = damageFirstPage(groups, header -> header.compressed_page_size--);
    TableScan scan = planScan(damaged, groups);

    assertFailure(
        () -> {
          // Tasks 0, 2 and 4 start the damaged row group, the next one and the next file.
          try (TaskInput input = FileScans.open(STORE, scan, 8, new TaskRange(0, 8))) {
            assertThat(input.readPage(0)).isNotNull();
            assertThat(input.readPage(lastTask)).isNotNull();
            input.finishReading();
          }
        },
        ErrorCode.CORRUPT_INPUT,
        "damaged.parquet");
  }

  @Test
  void retainsOnlyAPartOfEachPage() {
    String query = "SELECT repeat('x', 300) || range s FROM range(240000)";
    Path path =
        writeWithDuckDb(
            directory.resolve("duckdb.parquet"), query, "COMPRESSION zstd, ROW_GROUP_SIZE 120000");
    int rowCount = 0;

    try (TaskInput input = FileScans.open(STORE, planScan(path), 1, new TaskRange(0, 1))) {
      for (var page = input.readPage(0); page != null; page = input.readPage(0)) {
        rowCount += page.rowCount();
        assertThat(input.getRetainedBytes()).isLessThan(8 << 20);
      }
    }
    assertThat(rowCount).isEqualTo(240_000);
  }

  private static Path damageFirstPage(Path path, Consumer<PageHeader> change) throws IOException {
    byte[] content = Files.readAllBytes(path);
    PageHeader header =
        Util.readPageHeader(new ByteArrayInputStream(content, FIRST_PAGE_OFFSET, 1 << 20));
    assertThat(header.uncompressed_page_size).isGreaterThan(8 << 20);
    change.accept(header);
    ByteArrayOutputStream changed = new ByteArrayOutputStream();
    Util.writePageHeader(header, changed);
    System.arraycopy(changed.toByteArray(), 0, content, FIRST_PAGE_OFFSET, changed.size());
    return writeBytes(directory.resolve("damaged.parquet"), content);
  }
}
