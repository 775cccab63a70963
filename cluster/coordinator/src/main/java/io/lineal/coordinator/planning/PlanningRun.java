package io.lineal.coordinator.planning;

import com.google.common.util.concurrent.Uninterruptibles;
import io.lineal.coordinator.common.Futures;
import io.lineal.core.Heap;
import io.lineal.core.column.Page;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.expression.Expression;
import io.lineal.core.file.InputFile;
import io.lineal.core.file.SchemaGuesses;
import io.lineal.core.table.Catalog;
import io.lineal.core.table.Metastore;
import io.lineal.core.table.TableBase;
import io.lineal.core.table.TableDeclaration;
import io.lineal.core.table.TableScan;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.TableVersion;
import io.lineal.core.task.Cancellation;
import io.lineal.core.type.Field;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.iceberg.Table;
import org.jspecify.annotations.Nullable;

/** Plans one request on a thread of its own, while the caller enforces the limits. */
final class PlanningRun {
  /** Conversion and optimization recurse over the SQL, which generators make deep. */
  private static final long STACK_SIZE = 64L << 20;

  /** CPU time, so that a loaded machine or a slow store refuses nothing. */
  static final Duration MAX_CPU_TIME = Duration.ofSeconds(15);

  private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(1);
  private static final long MIN_AVAILABLE_BYTES = Runtime.getRuntime().maxMemory() / 10;

  /** Bounds the heap that concurrent submits use. */
  private static final Semaphore PERMITS = new Semaphore(8, true);

  private final Duration maxCpuTime;
  private final AtomicBoolean hasPermit = new AtomicBoolean();
  private volatile boolean isCancelled;
  private volatile boolean isReadingCatalog;

  PlanningRun(Duration maxCpuTime) {
    this.maxCpuTime = maxCpuTime;
  }

  /** Returns the result. The {@link Cancellation} of the calling thread also ends the planning. */
  <T> T runPlanning(Callable<T> planning) {
    FutureTask<T> task =
        new FutureTask<>(
            () -> {
              PERMITS.acquireUninterruptibly();
              hasPermit.set(true);
              try {
                checkNotCancelled();
                return Cancellation.runWithCheck(this::checkNotCancelled, planning::call);
              } finally {
                releasePermit();
              }
            });
    Thread thread = Thread.ofPlatform().name("planner").daemon().stackSize(STACK_SIZE).start(task);
    try {
      long previousNanos = 0;
      long chargedNanos = 0;
      while (!Futures.awaitCompletion(task, CHECK_INTERVAL)) {
        Cancellation.checkCancelled();
        long cpuNanos = getCpuNanos(thread);
        if (!isReadingCatalog && cpuNanos > previousNanos) {
          chargedNanos += cpuNanos - previousNanos;
          checkLimits(Duration.ofNanos(chargedNanos));
        }
        previousNanos = cpuNanos;
      }
      return Futures.awaitResult(task);
    } finally {
      isCancelled = true;
      if (!task.isDone()) {
        Thread.ofVirtual().name("planner-permit").start(() -> releasePermitWhenIdle(thread));
      }
    }
  }

  /** A call to a hung mount cannot be interrupted, and must not keep other jobs from planning. */
  private void releasePermitWhenIdle(Thread thread) {
    long cpuNanos;
    do {
      cpuNanos = getCpuNanos(thread);
      Uninterruptibles.joinUninterruptibly(thread, IDLE_TIMEOUT);
    } while (thread.isAlive() && getCpuNanos(thread) != cpuNanos);
    releasePermit();
  }

  private void releasePermit() {
    if (hasPermit.getAndSet(false)) {
      PERMITS.release();
    }
  }

  private static long getCpuNanos(Thread thread) {
    return ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId());
  }

  /** Exempts listing and pruning, whose time grows with the tables and not with the SQL text. */
  Catalog exemptCatalog(Catalog catalog) {
    return new Catalog() {
      @Override
      public void checkSpelling(String name) {
        readCatalog(
            () -> {
              catalog.checkSpelling(name);
              return name;
            });
      }

      @Override
      public @Nullable Metastore findMetastore() {
        return catalog.findMetastore();
      }

      @Override
      public String declareTable(String definition) {
        return catalog.declareTable(definition);
      }

      @Override
      public List<Page> sampleRanges(TableScan scan, int rangeCount, int maxRowCount) {
        return readCatalog(() -> catalog.sampleRanges(scan, rangeCount, maxRowCount));
      }

      @Override
      public Set<String> findAliases(String name) {
        return catalog.findAliases(name);
      }

      @Override
      public Set<String> getExcludedColumns(String name) {
        return catalog.getExcludedColumns(name);
      }

      @Override
      public @Nullable TableBase describeBase(String name) {
        return catalog.describeBase(name);
      }

      @Override
      public @Nullable Table findTable(String name, @Nullable TableVersion version) {
        Table table =
            PlanningRun.this.<@Nullable Table>readCatalog(() -> catalog.findTable(name, version));
        return table == null ? null : new ExemptTable(table);
      }

      @Override
      public TableTarget planWrite(
          String name,
          TableTarget.WriteMode mode,
          TableDeclaration declaration,
          boolean readByJob) {
        return catalog.planWrite(name, mode, declaration, readByJob);
      }
    };
  }

  private <T extends @Nullable Object> T readCatalog(Supplier<T> read) {
    isReadingCatalog = true;
    try {
      return read.get();
    } finally {
      isReadingCatalog = false;
    }
  }

  private void checkLimits(Duration cpuTime) {
    if (cpuTime.compareTo(maxCpuTime) > 0) {
      throw createRefusal("over " + maxCpuTime.toSeconds() + " s of CPU time");
    }
    if (!Heap.hasAvailableBytes(MIN_AVAILABLE_BYTES)) {
      throw createRefusal("more memory than the coordinator has");
    }
  }

  private static LinealException createRefusal(String resource) {
    return new LinealException(
        ErrorCode.SQL_UNSUPPORTED,
        "Planning the script takes %s. Split it into several jobs, or simplify its constant regular expressions"
            .formatted(resource));
  }

  private void checkNotCancelled() {
    if (isCancelled) {
      throw new LinealException(ErrorCode.CANCELLED, "The planning was cancelled");
    }
  }

  private final class ExemptTable implements Catalog.Table {
    private final Catalog.Table table;

    ExemptTable(Catalog.Table table) {
      this.table = table;
    }

    @Override
    public List<Field> getSchema() {
      return readCatalog(table::getSchema);
    }

    @Override
    public long estimateRowCount() {
      return readCatalog(table::estimateRowCount);
    }

    @Override
    public Catalog.ColumnStatistics estimateStatistics(int column) {
      return readCatalog(() -> table.estimateStatistics(column));
    }

    @Override
    public void prefetchStatistics() {
      readCatalog(
          () -> {
            table.prefetchStatistics();
            return table;
          });
    }

    @Override
    public @Nullable Function<InputFile, String> findFileNamer() {
      return table.findFileNamer();
    }

    @Override
    public void confirmColumnName(int column) {
      table.confirmColumnName(column);
    }

    @Override
    public void omitColumn(int column) {
      table.omitColumn(column);
    }

    @Override
    public void assumeAbsent(String name) {
      table.assumeAbsent(name);
    }

    @Override
    public List<List<String>> listPastColumnNames() {
      return table.listPastColumnNames();
    }

    @Override
    public @Nullable List<String> findColumnNames(long timeMillis) {
      return readCatalog(() -> Optional.ofNullable(table.findColumnNames(timeMillis))).orElse(null);
    }

    @Override
    public boolean dependsOnReadColumns() {
      return table.dependsOnReadColumns();
    }

    @Override
    public SchemaGuesses getGuesses() {
      return table.getGuesses();
    }

    @Override
    public List<String> listLocations() {
      return table.listLocations();
    }

    @Override
    public TableScan planScan(List<Integer> columns, @Nullable Expression pruningPredicate) {
      return readCatalog(() -> table.planScan(columns, pruningPredicate));
    }
  }
}
