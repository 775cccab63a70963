package io.lineal.coordinator.service;

import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.coordinator.history.JobRecord;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.Page;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.DataFile;
import io.lineal.core.task.TaskInput;
import io.lineal.core.type.Field;
import io.lineal.format.ResultFiles;
import io.lineal.storage.ObjectChangedException;
import io.lineal.storage.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the rows of a query from its result files. */
final class ResultReader {
  private ResultReader() {}

  static void readRows(
      Store store, JobRecord job, long offset, Consumer<List<@Nullable Object>> rowConsumer) {
    JobStatus status = job.status();
    List<Field> fields = status.resultSchema();
    if (fields == null || status.state() != JobState.SUCCEEDED) {
      throw new LinealException(
          ErrorCode.RESULT_UNAVAILABLE,
          "Job %s has no result: %s"
              .formatted(
                  status.jobId(), fields == null ? "it has no query" : "it is " + status.state()));
    }
    long skippedRowCount = offset;
    List<DataFile> files = job.resultFiles();
    while (!files.isEmpty() && files.getFirst().rowCount() <= skippedRowCount) {
      skippedRowCount -= files.getFirst().rowCount();
      files = files.subList(1, files.size());
    }
    if (files.isEmpty()) {
      return;
    }
    try (TaskInput input = ResultFiles.open(store, fields, files)) {
      for (Page page = input.readPage(0); page != null; page = input.readPage(0)) {
        int firstRow = (int) Math.min(skippedRowCount, page.rowCount());
        skippedRowCount -= firstRow;
        for (int row = firstRow; row < page.rowCount(); row++) {
          rowConsumer.accept(convertRow(fields, page, row));
        }
      }
    } catch (ObjectChangedException e) {
      throw new LinealException(
          ErrorCode.RESULT_UNAVAILABLE,
          "The result of job %s has expired; run the query again".formatted(status.jobId()),
          e);
    }
  }

  private static List<@Nullable Object> convertRow(List<Field> fields, Page page, int row) {
    List<@Nullable Object> values = new ArrayList<>(fields.size());
    for (int column = 0; column < fields.size(); column++) {
      values.add(JavaValues.getValue(fields.get(column).type(), page.getColumn(column), row));
    }
    return values;
  }
}
