package io.lineal.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.file.ExportFormat;
import io.lineal.core.table.TableTarget;
import io.lineal.fixtures.MinioServer;
import io.lineal.storage.MemoryStore;
import io.lineal.storage.Store;
import io.lineal.storage.Stores;
import io.lineal.table.export.ExportPublisher;
import io.lineal.testsupport.Slow;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Three exports with two publishers each overlap. Their writes pause, time out and apply later, or
 * are their publisher's last. The destination is read after each write. The seed fixes the faults'
 * sequence, but not the order of the threads.
 */
class RandomExportTest {
  private static final int RUN_COUNT = 10;
  private static final int MAX_PAUSE_MILLIS = 40;

  private static final class Kill extends Error {}

  @Test
  void exportsNeverMixInMemory() throws Exception {
    for (int seed = 0; seed < RUN_COUNT; seed++) {
      new Run(new MemoryStore(), "s3://bucket/out", seed).runExports();
    }
  }

  /** No publisher may take the files of another export for those of another tool. */
  @Test
  void exportsOfInterruptedJobsNeverMix() throws Exception {
    for (int seed = 0; seed < RUN_COUNT / 2; seed++) {
      Run run = new Run(new MemoryStore(), "s3://bucket/out", seed);
      run.interruptedTransactionUri = "s3://bucket/purged";
      run.runExports();
    }
  }

  @Test
  @Slow
  void exportsNeverMixInMinio(@TempDir Path directory) throws Exception {
    try (MinioServer server = MinioServer.startServer(directory, "bucket");
        Stores store = Stores.create(server.getEnvironment())) {
      // Elsewhere the deletion of the old files also revokes the pending ones.
      for (int seed = 0; seed < 3; seed++) {
        new Run(store, "s3://bucket/out" + seed, seed).runExports();
      }
    }
  }

  private static final class Run {
    private final Store store;
    private final String uri;
    private final int seed;
    private final Random random;
    private final List<Runnable> delayedWrites = new ArrayList<>();
    private final Queue<String> violations = new ConcurrentLinkedQueue<>();
    private long visibleExport;
    private String interruptedTransactionUri;

    Run(Store store, String uri, int seed) {
      this.store = store;
      this.uri = uri;
      this.seed = seed;
      random = new Random(seed);
    }

    void runExports() throws Exception {
      TableTarget target = commitExport(0);
      new ExportPublisher(store, target).publishExport();
      List<Future<?>> publishers = new ArrayList<>();
      try (ExecutorService executor = Executors.newCachedThreadPool()) {
        for (int export = 1; export <= 3; export++) {
          long number = export;
          commitExport(number);
          for (int i = 0; i < 2; i++) {
            publishers.add(executor.submit(() -> runPublisher(target, number)));
            Thread.sleep(random.nextInt(MAX_PAUSE_MILLIS));
          }
          // Otherwise a slow store lets all publishers skip to the last export.
          publishers.get(publishers.size() - 1 - random.nextInt(2)).get();
        }
      }
      for (Future<?> publisher : publishers) {
        publisher.get();
      }
      // The parallel writes of a failed publisher outlast it, and can still delay a write.
      synchronized (this) {
        new ExportPublisher(store, target, () -> {}, interruptedTransactionUri).publishExport();
        delayedWrites.forEach(Runnable::run);
      }

      assertThat(violations).as("seed %d", seed).isEmpty();
      assertThat(readIds()).as("seed %d", seed).containsExactlyInAnyOrder(30L, 31L, 32L);
    }

    private void runPublisher(TableTarget target, long export) {
      AtomicBoolean isKilled = new AtomicBoolean();
      InvocationHandler handler =
          (_, method, arguments) -> {
            if (isKilled.get()) {
              throw new Kill();
            }
            if (!method.getName().matches("(put|delete|prepare|complete|revoke).*")) {
              return invokeMethod(method, arguments);
            }
            int fault = random.nextInt(method.getName().equals("completeWrite") ? 4 : 60);
            Thread.sleep(fault < 8 ? random.nextInt(MAX_PAUSE_MILLIS) : 0);
            if (fault < 2) {
              isKilled.set(fault == 0);
              delayWrite(method, arguments);
              throw new LinealException(ErrorCode.STORE_UNAVAILABLE, "injected timeout");
            }
            return applyWrite(method, arguments);
          };
      Store faultyStore =
          (Store)
              Proxy.newProxyInstance(
                  Store.class.getClassLoader(), new Class<?>[] {Store.class}, handler);
      try {
        new ExportPublisher(faultyStore, target, () -> {}, interruptedTransactionUri)
            .publishExport();
        checkPublished(export);
      } catch (Kill _) {
        // The next publisher continues.
      } catch (LinealException e) {
        if (e.getCode() != ErrorCode.STORE_UNAVAILABLE) {
          throw e;
        }
      }
    }

    private synchronized void checkPublished(long export) {
      if (visibleExport < export) {
        violations.add(
            "The publisher of export %d has returned before its files".formatted(export));
      }
    }

    private synchronized void delayWrite(Method method, Object[] arguments) {
      delayedWrites.add(
          () -> {
            try {
              var _ = invokeMethod(method, arguments);
            } catch (Exception _) {
              // Nobody waits for the reply.
            }
            checkDestination();
          });
    }

    private synchronized Object applyWrite(Method method, Object[] arguments) throws Exception {
      if (!delayedWrites.isEmpty() && random.nextInt(25) == 0) {
        delayedWrites.remove(random.nextInt(delayedWrites.size())).run();
      }
      Object result = invokeMethod(method, arguments);
      checkDestination();
      return result;
    }

    private Object invokeMethod(Method method, Object[] arguments) throws Exception {
      try {
        return method.invoke(store, arguments);
      } catch (InvocationTargetException e) {
        throw (Exception) e.getCause();
      }
    }

    private void checkDestination() {
      List<Long> ids = readIds();
      boolean hasSuccess = store.findObject(uri + "/_SUCCESS") != null;
      long export = ids.isEmpty() ? visibleExport : ids.getFirst() / 10;
      if (export < visibleExport
          || ids.stream().anyMatch(id -> id / 10 != export)
          || (hasSuccess && ids.stream().distinct().count() != 3)) {
        violations.add("ids=%s hasSuccess=%b after %d".formatted(ids, hasSuccess, visibleExport));
      }
      visibleExport = export;
    }

    private TableTarget commitExport(long export) {
      return new TestWarehouse(store, uri + "-warehouse")
          .commitExport(uri, ExportFormat.Mode.REPLACE, "job" + export, 10 * export, 3);
    }

    private List<Long> readIds() {
      return store.listObjects(uri).stream()
          .filter(object -> object.uri().endsWith(".csv"))
          .map(object -> new String(store.readObject(object.uri()), StandardCharsets.UTF_8))
          .map(Long::valueOf)
          .toList();
    }
  }
}
