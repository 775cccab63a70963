package io.lineal.table;

import io.lineal.core.column.Column;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.Page;
import io.lineal.core.expression.Expression;
import io.lineal.core.file.DataFile;
import io.lineal.core.settings.WriteSettings.CompressionPreference;
import io.lineal.core.table.Catalog;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.TableScan;
import io.lineal.core.table.TableTarget;
import io.lineal.core.task.ExecutionId;
import io.lineal.core.task.MemoryBudget;
import io.lineal.core.task.TaskInput;
import io.lineal.core.task.TaskRange;
import io.lineal.core.type.Field;
import io.lineal.format.DataFileWriter;
import io.lineal.format.FileScans;
import io.lineal.format.output.UploadSchedule;
import io.lineal.format.parquet.write.EncodingHistory;
import io.lineal.storage.Store;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Writes and reads real Parquet rows, given as the Java values of {@link JavaValues}. */
final class TableRows {
  private static final AtomicLong LAST_EXECUTION = new AtomicLong();

  private TableRows() {}

  static List<DataFile> writeFiles(
      Store store, TableTarget target, String directoryUri, List<List<Object>> rows) {
    Column[] columns = new Column[target.schema().size()];
    Arrays.setAll(
        columns,
        i ->
            JavaValues.createColumn(
                target.schema().get(i).type(), rows.stream().map(row -> row.get(i)).toList()));
    ExecutionId execution = new ExecutionId(1, LAST_EXECUTION.incrementAndGet());
    try (DataFileWriter writer =
        DataFileWriter.createForTable(
            store,
            target,
            directoryUri,
            execution,
            new MemoryBudget(1 << 28),
            new EncodingHistory(),
            UploadSchedule.UNLIMITED,
            CompressionPreference.AUTO)) {
      writer.addPage(new Page(rows.size(), columns), null);
      return writer.finish();
    }
  }

  static void commitRows(TestWarehouse warehouse, TableTarget target, List<List<Object>> rows) {
    String jobId = "job" + LAST_EXECUTION.incrementAndGet();
    warehouse.commitFiles(
        target,
        jobId,
        writeFiles(warehouse.store, target, JobLayout.getDataDirectory(target, jobId), rows)
            .toArray(DataFile[]::new));
  }

  /** Returns all rows of the files that {@code predicate} does not exclude. */
  static List<List<Object>> readRows(
      Store store, Catalog.Table table, @Nullable Expression predicate) {
    List<Field> schema = table.getSchema();
    TableScan scan = table.planScan(IntStream.range(0, schema.size()).boxed().toList(), predicate);
    List<List<Object>> rows = new ArrayList<>();
    try (TaskInput input = FileScans.open(store, scan, 1, new TaskRange(0, 1))) {
      for (Page page = input.readPage(0); page != null; page = input.readPage(0)) {
        for (int row = 0; row < page.rowCount(); row++) {
          List<Object> values = new ArrayList<>();
          for (int column = 0; column < schema.size(); column++) {
            values.add(JavaValues.getValue(schema.get(column).type(), page.getColumn(column), row));
          }
          rows.add(values);
        }
      }
    }
    return rows;
  }
}
