package io.lineal.format;

import static io.lineal.format.TestFiles.STORE;
import static io.lineal.format.TestFiles.convertFiles;
import static io.lineal.format.TestFiles.createParquetScan;
import static io.lineal.format.TestFiles.planScan;
import static io.lineal.format.TestFiles.readRows;
import static io.lineal.format.TestFiles.readTask;
import static io.lineal.format.TestFiles.readTasks;
import static io.lineal.format.TestFiles.writeTable;
import static io.lineal.format.TestFiles.writeWithDuckDb;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.codec.PageCodec;
import io.lineal.core.column.Column;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.file.FileOptions;
import io.lineal.core.table.TableScan;
import io.lineal.core.task.MemoryBudget;
import io.lineal.core.task.PageFile;
import io.lineal.core.task.TaskInput;
import io.lineal.core.task.TaskRange;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.format.parquet.write.EncodingHistory;
import io.lineal.format.parquet.write.FileSchema;
import io.lineal.format.parquet.write.PageCompressor;
import io.lineal.format.parquet.write.ParquetWriter;
import io.lineal.format.scan.ScanMemory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The memory of readers and writers must not grow with the number of columns. */
class WideTableTest {
  private final class MemoryPageFile implements PageFile {
    private final List<byte[]> frames = new ArrayList<>();

    MemoryPageFile() {
      createdFileCount++;
    }

    @Override
    public int getPageCount() {
      return frames.size();
    }

    @Override
    public void appendPage(Page page) {
      frames.add(PageCodec.encodePage(page));
    }

    @Override
    public Page readPage(int pageIndex) {
      return PageCodec.decodePage(frames.get(pageIndex), 0, frames.get(pageIndex).length);
    }

    @Override
    public void delete() {
      deletedFileCount++;
    }
  }

  @TempDir Path directory;
  private int createdFileCount;
  private int deletedFileCount;

  /** The larger limits are passed only in the middle of the row group. */
  @ParameterizedTest
  @ValueSource(longs = {1, 3_000_000, 5_000_000})
  void readsTheSameRowsThroughSpillFiles(long limitBytes) {
    List<Field> schema = RandomColumns.SCHEMA;
    List<Page> pages = new RandomColumns(5).generatePages(schema, 20, 4000);
    TableScan scan =
        createParquetScan(
            schema, Map.of(), convertFiles(writeTable(directory, schema, pages)), null);
    List<List<List<Object>>> expected = readTasks(scan, 9, 9);

    try (TaskInput input =
        FileScans.open(
            STORE,
            scan,
            9,
            new TaskRange(1, 8),
            new ScanMemory(limitBytes, MemoryPageFile::new, new MemoryBudget(0)))) {
      for (int task : new int[] {1, 2, 5, 7}) {
        assertThat(readTask(input, task, schema)).isNotEmpty().isEqualTo(expected.get(task));
      }
    }

    assertThat(deletedFileCount).isPositive().isEqualTo(createdFileCount);
  }

  @ParameterizedTest
  @ValueSource(strings = {"*", "t", "[t] AS list", "MAP {'key': {'inner': t}} AS map"})
  void readsRowGroupsOfLargePagesWithinItsLimit(String selectList) {
    List<String> columns =
        IntStream.range(0, 100)
            .mapToObj(i -> "hash(range, %d)::DOUBLE AS c%d".formatted(i, i))
            .toList();
    TableScan scan =
        planScan(
            writeWithDuckDb(
                directory.resolve("t.parquet"),
                "SELECT %s FROM (SELECT %s FROM range(60000)) t"
                    .formatted(selectList, String.join(",", columns)),
                "ROW_GROUP_SIZE 30720"));
    long limitBytes = 12 << 20;
    long rowCount = 0;

    try (TaskInput input =
        FileScans.open(
            STORE,
            scan,
            1,
            new TaskRange(0, 1),
            new ScanMemory(limitBytes, MemoryPageFile::new, new MemoryBudget(0)))) {
      for (Page page = input.readPage(0); page != null; page = input.readPage(0)) {
        assertThat(input.getRetainedBytes()).isLessThanOrEqualTo(limitBytes);
        rowCount += page.rowCount();
      }
    }

    assertThat(rowCount).isEqualTo(60_000);
    assertThat(deletedFileCount).isEqualTo(2);
  }

  @Test
  void fetchesAtMostAQuarterOfItsLimitAtOnce() {
    TableScan scan =
        planScan(
            writeWithDuckDb(
                directory.resolve("t.parquet"),
                "SELECT %s FROM range(20000)"
                    .formatted(
                        String.join(
                            ",",
                            IntStream.range(0, 50)
                                .mapToObj(i -> "hash(range, %d)::DOUBLE AS c%d".formatted(i, i))
                                .toList())),
                "FORMAT parquet"));
    RecordingStore store = new RecordingStore();
    ScanMemory memory = new ScanMemory(16 << 20, MemoryPageFile::new, new MemoryBudget(0));

    try (TaskInput input = FileScans.open(store, scan, 1, new TaskRange(0, 1), memory)) {
      assertThat(readTask(input, 0, scan.schema())).isEqualTo(readRows(scan));
    }

    assertThat(store.getReadLengths()).isNotEmpty().allMatch(length -> length <= 4 << 20);
  }

  @Test
  void reassemblesNestedFieldsThatTheSchemaReordersAddsOrOmits() {
    Path path =
        writeWithDuckDb(
            directory.resolve("t.parquet"),
            """
            SELECT CASE WHEN range % 5 > 0 THEN {
              'a': range,
              'b': CASE WHEN range % 3 > 0 THEN {'x': 1, 'y': 2} END,
              'm': CASE WHEN range % 7 > 0 THEN MAP {'k': {'p': range(range % 4), 'q': 'v' || range}, 'n': NULL} END,
              'omitted': 1} END AS s
            FROM range(9000)""",
            "FORMAT parquet");
    TableScan scan =
        planScan(
            Map.of(
                "schema",
                "absent INT, s STRUCT<m: MAP<STRING, STRUCT<q: STRING, added: INT, p: ARRAY<BIGINT>>>, b: STRUCT<z: INT>, a: BIGINT>"),
            path);
    ScanMemory memory = new ScanMemory(1, MemoryPageFile::new, new MemoryBudget(0));

    try (TaskInput input = FileScans.open(STORE, scan, 1, new TaskRange(0, 1), memory)) {
      assertThat(readTask(input, 0, scan.schema())).hasSize(9000).isEqualTo(readRows(scan));
    }
    assertThat(deletedFileCount).isOne();
  }

  @Test
  void dividesTheWritersMemoryAmongItsColumns() {
    List<Field> schema =
        IntStream.range(0, 600).mapToObj(i -> new Field("c" + i, DataType.BIGINT)).toList();
    long memoryBytes = 32 << 20;
    Random random = new Random(1);
    long[] keys = random.longs(3000).toArray();

    try (PageCompressor compressor =
        new PageCompressor(FileOptions.DEFAULT, new EncodingHistory())) {
      ParquetWriter writer =
          new ParquetWriter(new FileSchema(schema, Map.of()), compressor, memoryBytes);
      for (int i = 0; i < 40; i++) {
        // The key range grows slowly, so that the dictionaries stay worthwhile.
        long[] values = random.ints(500, 0, 75 * (i + 1)).mapToLong(index -> keys[index]).toArray();
        writer.addPage(
            new Page(
                500,
                Collections.nCopies(600, new LongColumn(500, values, null))
                    .toArray(Column[]::new)));

        assertThat(writer.getRetainedBytes() - writer.getFileBytes())
            .isLessThan(memoryBytes * 3 / 4);
      }
    }
  }
}
