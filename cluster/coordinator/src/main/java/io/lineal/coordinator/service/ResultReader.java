package io.lineal.coordinator.service;

import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.coordinator.common.CoordinatorClock;
import io.lineal.coordinator.history.JobRecord;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.Page;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.file.DataFile;
import io.lineal.core.task.TaskInput;
import io.lineal.core.type.Field;
import io.lineal.format.ResultFiles;
import io.lineal.storage.ObjectChangedException;
import io.lineal.storage.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rows of queries from their result files. An open scan takes tens of megabytes, so their
 * number is limited. A reader whose consumer is blocked loses its scan to a waiting one, and opens
 * it again at its next row. Thread-safe.
 */
final class ResultReader {
  private static final long HEAP_BYTES_PER_SCAN = 256 << 20;
  private static final long MIN_IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long POLL_INTERVAL_MILLIS = 50;

  private final CoordinatorClock clock;
  private final Store store;
  private final Semaphore scanPermits;
  private final Set<Cursor> openCursors = ConcurrentHashMap.newKeySet();

  ResultReader(Store store, CoordinatorClock clock) {
    this.clock = clock;
    this.store = store;
    this.scanPermits =
        new Semaphore(
            Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_SCAN, 2, 256), true);
  }

  void readRows(JobRecord job, long offset, Consumer<List<@Nullable Object>> rowConsumer) {
    readResult(job, offset, Cursor::readRow, rowConsumer);
  }

  void readPages(JobRecord job, long offset, Consumer<Page> pageConsumer) {
    readResult(job, offset, Cursor::readPage, pageConsumer);
  }

  private <T> void readResult(
      JobRecord job, long offset, Function<Cursor, @Nullable T> reader, Consumer<T> consumer) {
    JobStatus status = job.status();
    List<Field> fields = status.resultSchema();
    if (fields == null || status.state() != JobState.SUCCEEDED) {
      throw new LinealException(
          ErrorCode.RESULT_UNAVAILABLE,
          "Job %s has no result: %s"
              .formatted(
                  status.jobId(), fields == null ? "it has no query" : "it is " + status.state()));
    }
    try (Cursor cursor = new Cursor(fields, job.resultFiles(), offset)) {
      for (T item = reader.apply(cursor); item != null; item = reader.apply(cursor)) {
        consumer.accept(item);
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

  private void acquireScanPermit() {
    try {
      while (!scanPermits.tryAcquire(POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)) {
        var _ = openCursors.stream().anyMatch(Cursor::tryCloseIdleScan);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new LinealException(ErrorCode.CANCELLED, "Interrupted while waiting for a result", e);
    }
  }

  private final class Cursor implements AutoCloseable {
    private final List<Field> fields;
    private final List<DataFile> files;
    private final Lock lock = new ReentrantLock();
    private long nextRowIndex;
    private long lastUseNanos;
    private @Nullable TaskInput input;
    private @Nullable Page page;

    /** The index in the result of the row after {@link #page}. */
    private long pageEndIndex;

    Cursor(List<Field> fields, List<DataFile> files, long offset) {
      this.fields = fields;
      this.files = files;
      this.nextRowIndex = offset;
    }

    @Nullable List<@Nullable Object> readRow() {
      return readNext(
          (current, row) -> {
            nextRowIndex++;
            return convertRow(fields, current, row);
          });
    }

    @Nullable Page readPage() {
      return readNext(
          (current, row) -> {
            nextRowIndex = pageEndIndex;
            return row == 0 ? current : current.copyRange(row, current.rowCount() - row);
          });
    }

    /** Passes the page that has the next row, and the row's index in it. */
    private <T> @Nullable T readNext(BiFunction<Page, Integer, T> reader) {
      lock.lock();
      try {
        TaskInput scan = input == null ? openScan() : input;
        if (scan == null) {
          return null;
        }
        while (page == null || pageEndIndex <= nextRowIndex) {
          page = scan.readPage(0);
          if (page == null) {
            return null;
          }
          pageEndIndex += page.rowCount();
        }
        return reader.apply(page, (int) (page.rowCount() - (pageEndIndex - nextRowIndex)));
      } finally {
        lastUseNanos = clock.readNanos();
        lock.unlock();
      }
    }

    boolean tryCloseIdleScan() {
      if (!lock.tryLock()) {
        return false;
      }
      try {
        boolean idle = clock.readNanos() - lastUseNanos > MIN_IDLE_NANOS;
        if (idle) {
          close();
        }
        return idle;
      } finally {
        lock.unlock();
      }
    }

    @Override
    public void close() {
      lock.lock();
      try (TaskInput _ = input) {
        input = null;
        page = null;
      } finally {
        if (openCursors.remove(this)) {
          scanPermits.release();
        }
        lock.unlock();
      }
    }

    /** Returns null if no row is left. */
    private @Nullable TaskInput openScan() {
      List<DataFile> remainingFiles = files;
      pageEndIndex = 0;
      while (!remainingFiles.isEmpty()
          && pageEndIndex + remainingFiles.getFirst().rowCount() <= nextRowIndex) {
        pageEndIndex += remainingFiles.getFirst().rowCount();
        remainingFiles = remainingFiles.subList(1, remainingFiles.size());
      }
      if (!remainingFiles.isEmpty()) {
        acquireScanPermit();
        openCursors.add(this);
        input = ResultFiles.open(store, fields, remainingFiles);
      }
      return input;
    }
  }
}
