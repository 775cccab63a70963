package io.lineal.benchmarks.kernels;

import io.lineal.core.column.JavaValues;
import io.lineal.core.column.Page;
import io.lineal.core.file.DataFile;
import io.lineal.core.file.FileFormat;
import io.lineal.core.file.InputFile;
import io.lineal.core.table.TableScan;
import io.lineal.core.task.ExecutionId;
import io.lineal.core.task.MemoryBudget;
import io.lineal.core.task.TaskInput;
import io.lineal.core.task.TaskRange;
import io.lineal.core.type.Field;
import io.lineal.format.DataFileWriter;
import io.lineal.format.FileSample;
import io.lineal.format.FileScans;
import io.lineal.storage.MemoryStore;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import java.nio.charset.StandardCharsets;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;
import org.openjdk.jmh.infra.Blackhole;

/**
 * Nanoseconds per click row to write Parquet, and to read Parquet, CSV and JSON Lines from memory.
 */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@Warmup(iterations = 3, time = 1)
@Measurement(iterations = 4, time = 1)
@Fork(1)
@OperationsPerInvocation(FormatBenchmark.ROW_COUNT)
public class FormatBenchmark {
  static final int ROW_COUNT = 1 << 19;
  private static final String DIRECTORY_URI = "file:///clicks";
  private static final List<String> NAMES =
      List.of(
          "click_id",
          "visitor_id",
          "campaign_id",
          "channel",
          "country",
          "landing_url",
          "cost_micros",
          "click_micros");
  private static final List<Field> SCHEMA =
      IntStream.range(0, NAMES.size())
          .mapToObj(i -> new Field(NAMES.get(i), ClickPages.TYPES.get(i)))
          .toList();
  private static final List<Integer> COLUMNS = IntStream.range(0, NAMES.size()).boxed().toList();

  private final Store store = new MemoryStore();
  private final List<Page> pages =
      ClickPages.createTasks(1, 16, ROW_COUNT / 16, 2000).stream().flatMap(List::stream).toList();
  private final Map<FileFormat, TableScan> scans = new HashMap<>();

  @Setup
  public void writeFiles() {
    DataFile file = writeParquet().getFirst();
    System.out.printf("%.2f Parquet bytes per row%n", (double) file.size() / ROW_COUNT);
    addScan(FileFormat.PARQUET, file.uri());
    addScan(
        FileFormat.CSV,
        writeText("clicks.csv", String.join(",", NAMES) + "\n", "%s,%s,%s,%s,%s,%s,%s,%s\n"));
    String template =
        SCHEMA.stream()
            .map(field -> "\"" + field.name() + (field.type().isNumeric() ? "\":%s" : "\":\"%s\""))
            .collect(Collectors.joining(",", "{", "}\n"));
    addScan(FileFormat.JSON_LINES, writeText("clicks.json", "", template));
  }

  @Benchmark
  public List<DataFile> writeParquet() {
    try (DataFileWriter writer =
        DataFileWriter.createForResult(
            store, SCHEMA, DIRECTORY_URI, new ExecutionId(1, 1), new MemoryBudget(1 << 30))) {
      pages.forEach(page -> writer.addPage(page, null));
      return writer.finish();
    }
  }

  @Benchmark
  public void readParquet(Blackhole blackhole) {
    readTasks(FileFormat.PARQUET, 1, blackhole);
  }

  @Benchmark
  public void readParquetInSmallTasks(Blackhole blackhole) {
    readTasks(FileFormat.PARQUET, ROW_COUNT / 1700, blackhole);
  }

  @Benchmark
  public void readCsv(Blackhole blackhole) {
    readTasks(FileFormat.CSV, 1, blackhole);
  }

  @Benchmark
  public void readJsonLines(Blackhole blackhole) {
    readTasks(FileFormat.JSON_LINES, 1, blackhole);
  }

  private void readTasks(FileFormat format, int taskCount, Blackhole blackhole) {
    try (TaskInput input =
        FileScans.open(
            store,
            Objects.requireNonNull(scans.get(format)),
            taskCount,
            new TaskRange(0, taskCount))) {
      for (int task = 0; task < taskCount; task++) {
        for (Page page = input.readPage(task); page != null; page = input.readPage(task)) {
          blackhole.consume(page);
        }
      }
    }
  }

  private String writeText(String name, String header, String rowTemplate) {
    StringBuilder text = new StringBuilder(header);
    for (Page page : pages) {
      for (int row = 0; row < page.rowCount(); row++) {
        Object[] values = new Object[NAMES.size()];
        for (int column : COLUMNS) {
          values[column] =
              Objects.requireNonNullElse(
                  JavaValues.getValue(SCHEMA.get(column).type(), page.getColumn(column), row), "");
        }
        text.append(rowTemplate.formatted(values));
      }
    }
    String uri = Uris.resolveUri(DIRECTORY_URI, name);
    store.putObject(uri, List.of(StandardCharsets.UTF_8.encode(text.toString())));
    return uri;
  }

  private void addScan(FileFormat format, String uri) {
    List<InputFile> files =
        List.of(
            new InputFile(
                uri, Objects.requireNonNull(store.findObject(uri)).size(), null, Map.of()));
    FileSample sample = FileSample.read(store, format, Map.of(), files, ZoneOffset.UTC);
    scans.put(
        format,
        new TableScan(
                "clicks",
                DIRECTORY_URI,
                null,
                format,
                sample.options(),
                sample.schema(),
                Map.of(),
                files,
                COLUMNS,
                null)
            .withCsvLayout(sample.csvLayout()));
  }
}
