package io.lineal.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.column.Column;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.Page;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.expression.Expression;
import io.lineal.core.file.DataFile;
import io.lineal.core.file.FileFormat;
import io.lineal.core.file.InputFile;
import io.lineal.core.file.SchemaGuesses.LayoutGuess;
import io.lineal.core.settings.WriteSettings.CompressionPreference;
import io.lineal.core.table.PartitionField;
import io.lineal.core.table.TableLayout;
import io.lineal.core.table.TableScan;
import io.lineal.core.table.TableTarget;
import io.lineal.core.task.ExecutionId;
import io.lineal.core.task.MemoryBudget;
import io.lineal.core.task.TaskInput;
import io.lineal.core.task.TaskRange;
import io.lineal.core.type.Field;
import io.lineal.format.output.UploadSchedule;
import io.lineal.format.parquet.write.EncodingHistory;
import io.lineal.storage.Store;
import io.lineal.storage.Stores;
import io.lineal.storage.Uris;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads and writes files through the module's entry points, and through DuckDB as a reference. */
final class TestFiles {
  static final Store STORE = Stores.create();

  private TestFiles() {}

  static InputFile pinFile(Path path) {
    Store.ObjectInfo object = STORE.findObject(Uris.normalizeUri(path.toString()));
    return new InputFile(object.uri(), object.size(), object.version(), Map.of());
  }

  /** Returns a scan of all columns of the inferred schema. */
  static TableScan planScan(Map<String, String> options, Path... paths) {
    List<InputFile> files = Arrays.stream(paths).map(TestFiles::pinFile).toList();
    FileFormat format = FileFormats.findByExtension(files.getFirst().uri());
    FileSample sample = FileSample.read(STORE, format, options, files, ZoneOffset.UTC);
    LayoutGuess guess = sample.guesses().layout();
    if (guess != null && guess.error().getCode() == ErrorCode.CORRUPT_INPUT) {
      throw guess.error();
    }
    sample.checkEmptyFiles(format, files);
    return new TableScan(
            "t",
            "",
            null,
            format,
            sample.options(),
            sample.schema(),
            Map.of(),
            files,
            listIndexes(sample.schema()),
            null)
        .withCsvLayout(sample.csvLayout());
  }

  static TableScan planScan(Path... paths) {
    return planScan(Map.of(), paths);
  }

  static TableScan createParquetScan(
      List<Field> schema,
      Map<String, Integer> fieldIds,
      List<InputFile> files,
      @Nullable Expression predicate) {
    return new TableScan(
        "t",
        "",
        null,
        FileFormat.PARQUET,
        Map.of(),
        schema,
        fieldIds,
        files,
        listIndexes(schema),
        predicate);
  }

  static TableScan selectColumns(TableScan scan, Integer... columns) {
    return scan.withColumns(List.of(columns));
  }

  static List<List<Object>> readRows(TableScan scan) {
    return readRows(scan, 1, 1);
  }

  static List<List<Object>> readRows(TableScan scan, int taskCount, int batchSize) {
    return readTasks(scan, taskCount, batchSize).stream().flatMap(List::stream).toList();
  }

  /** Returns the rows of each task, read in batches of {@code batchSize} tasks. */
  static List<List<List<Object>>> readTasks(TableScan scan, int taskCount, int batchSize) {
    List<Field> fields = scan.columns().stream().map(scan.schema()::get).toList();
    List<List<List<Object>>> tasks = new ArrayList<>();
    for (int start = 0; start < taskCount; start += batchSize) {
      TaskRange range = new TaskRange(start, Math.min(start + batchSize, taskCount));
      try (TaskInput input = FileScans.open(STORE, scan, taskCount, range)) {
        for (int task = range.start(); task < range.end(); task++) {
          tasks.add(readTask(input, task, fields));
        }
      }
    }
    return tasks;
  }

  static List<List<Object>> readTask(TaskInput input, int task, List<Field> fields) {
    List<Page> pages = new ArrayList<>();
    for (Page page = input.readPage(task); page != null; page = input.readPage(task)) {
      assertThat(page.rowCount()).isPositive();
      pages.add(page);
    }
    // Converting afterwards also checks that later reads leave earlier pages unchanged.
    return pages.stream().flatMap(page -> convertPage(page, fields).stream()).toList();
  }

  static List<List<Object>> convertPage(Page page, List<Field> fields) {
    for (Column column : page.columns()) {
      assertThat(column.rowCount()).isEqualTo(page.rowCount());
    }
    return IntStream.range(0, page.rowCount())
        .mapToObj(
            row ->
                IntStream.range(0, fields.size())
                    .mapToObj(
                        i ->
                            wrapBinaries(
                                JavaValues.getValue(fields.get(i).type(), page.getColumn(i), row)))
                    .toList())
        .toList();
  }

  static List<Object> createRow(Object... values) {
    return Arrays.asList(values);
  }

  static List<DataFile> writeTable(
      Path directory,
      List<Field> schema,
      Map<String, Integer> fieldIds,
      List<Integer> partitionColumns,
      Iterable<Page> pages,
      MemoryBudget budget) {
    String uri = Uris.normalizeUri(directory.toString());
    TableTarget target =
        new TableTarget(
            "t",
            TableTarget.WriteMode.CREATE,
            uri,
            new TableLayout(
                schema,
                fieldIds,
                partitionColumns.stream()
                    .map(column -> PartitionField.createIdentity(schema.get(column).name()))
                    .toList()));
    try (DataFileWriter writer =
        DataFileWriter.createForTable(
            STORE,
            target,
            uri,
            new ExecutionId(1, 2),
            budget,
            new EncodingHistory(),
            UploadSchedule.UNLIMITED,
            CompressionPreference.AUTO)) {
      pages.forEach(page -> writer.addPage(page, null));
      return writer.finish();
    }
  }

  static List<DataFile> writeTable(Path directory, List<Field> schema, List<Page> pages) {
    return writeTable(directory, schema, Map.of(), List.of(), pages, new MemoryBudget(1L << 30));
  }

  static List<InputFile> convertFiles(List<DataFile> files) {
    return files.stream()
        .map(file -> new InputFile(file.uri(), file.size(), null, Map.of()))
        .toList();
  }

  /**
   * Runs statements in DuckDB and returns the first column of the last one's result, if it has one.
   */
  static List<String> runDuckDb(String... statements) {
    Properties properties = new Properties();
    properties.setProperty("autoinstall_known_extensions", "false");
    properties.setProperty("threads", "2");
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:", properties);
        Statement statement = connection.createStatement()) {
      boolean hasResult = false;
      for (String sql : statements) {
        hasResult = statement.execute(sql);
      }
      List<String> values = new ArrayList<>();
      for (ResultSet result = statement.getResultSet(); hasResult && result.next(); ) {
        values.add(result.getString(1));
      }
      return values;
    } catch (SQLException e) {
      throw new AssertionError(e);
    }
  }

  static Path writeWithDuckDb(Path path, String query, String options) {
    runDuckDb("COPY (%s) TO '%s' (%s)".formatted(query, path, options));
    return path;
  }

  static Path writeText(Path path, String text) {
    return writeBytes(path, text.getBytes(StandardCharsets.UTF_8));
  }

  static Path writeBytes(Path path, byte[] content) {
    try {
      return Files.write(path, content);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static void assertFailure(Runnable action, ErrorCode code, String... messageParts) {
    assertThatThrownBy(action::run)
        .hasMessageContainingAll(messageParts)
        .isInstanceOfSatisfying(
            LinealException.class, failure -> assertThat(failure.getCode()).isEqualTo(code));
  }

  private static List<Integer> listIndexes(List<?> list) {
    return IntStream.range(0, list.size()).boxed().toList();
  }

  /** Makes byte arrays comparable by content. */
  private static Object wrapBinaries(Object value) {
    return switch (value) {
      case byte[] bytes -> ByteBuffer.wrap(bytes);
      case List<?> list -> list.stream().map(TestFiles::wrapBinaries).toList();
      case null, default -> value;
    };
  }
}
