package io.lineal.testing.sql;

import io.lineal.testing.process.SparkLauncher;
import io.lineal.testing.sql.EngineResult.Kind;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Spark in a child process that runs {@code SparkEvaluator.java}. Thread-safe. */
final class SparkProcess implements AutoCloseable {
  private static final int RESPONSE_TIMEOUT_MINUTES = 5;

  private final Process process;
  private final ObjectOutputStream requests;
  private final Map<Long, CompletableFuture<List<?>>> pendingResponses = new ConcurrentHashMap<>();
  private final AtomicLong nextRequestId = new AtomicLong();

  /** {@code types} is a list, or the error of the analysis. A row is a list, or its error. */
  record Response(Object types, List<?> rows) {
    EngineResult getResult(boolean isOrdered) {
      return createResult(rows, isOrdered);
    }

    /** An error of the whole query counts for each row. */
    EngineResult getRowResult(int index) {
      return createResult(rows.size() > 1 ? rows.subList(index, index + 1) : rows, true);
    }

    private EngineResult createResult(List<?> selectedRows, boolean isOrdered) {
      if (!(types instanceof List<?> names)) {
        return EngineResult.createError(Kind.REFUSED, types.toString());
      }
      for (Object row : selectedRows) {
        if (row instanceof String message) {
          return EngineResult.createError(Kind.FAILED, message);
        }
      }
      return EngineResult.createRows(
          names.stream().map(name -> convertTypeName(name.toString())).toList(),
          selectedRows,
          isOrdered);
    }

    /** Lineal names an interval of all fields by its kind, and outputs a NULL type as STRING. */
    private static String convertTypeName(String type) {
      return type.replaceAll("\\bvoid\\b", "string")
          .replace("interval year to month", "interval_year_month")
          .replace("interval day to second", "interval_day_time");
    }
  }

  SparkProcess(Path directory) throws IOException {
    process =
        SparkLauncher.startProgram(
            directory,
            SparkLauncher.installJars(),
            // Spark generates new classes for each query, so the optimizing compiler does not repay
            // its time.
            List.of(
                "-XX:+UseParallelGC",
                "-XX:ParallelGCThreads=2",
                "-XX:TieredStopAtLevel=1",
                "-XX:ReservedCodeCacheSize=256m"),
            "SparkEvaluator.java");
    requests = new ObjectOutputStream(process.getOutputStream());
    ObjectInputStream responses = new ObjectInputStream(process.getInputStream());
    Thread.ofPlatform().daemon().start(() -> readResponses(responses));
  }

  Response runQuery(String sql, String timeZone) {
    long id = nextRequestId.getAndIncrement();
    CompletableFuture<List<?>> pending = new CompletableFuture<>();
    pendingResponses.put(id, pending);
    synchronized (requests) {
      try {
        requests.writeObject(List.of(id, timeZone, sql));
        requests.reset();
        requests.flush();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    List<?> response =
        pending
            .orTimeout(RESPONSE_TIMEOUT_MINUTES, TimeUnit.MINUTES)
            .exceptionally(
                cause -> {
                  throw new IllegalStateException("Spark did not answer " + sql, cause);
                })
            .join();
    return new Response(response.get(1), (List<?>) response.get(2));
  }

  private void readResponses(ObjectInputStream responses) {
    try {
      while (true) {
        List<?> response = (List<?>) responses.readObject();
        pendingResponses.remove((Long) response.getFirst()).complete(response);
      }
    } catch (IOException | ClassNotFoundException e) {
      pendingResponses.values().forEach(pending -> pending.completeExceptionally(e));
    }
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
