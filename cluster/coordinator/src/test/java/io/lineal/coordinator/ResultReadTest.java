package io.lineal.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobService;
import io.lineal.storage.Store;
import io.lineal.storage.Stores;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ResultReadTest {
  @Test
  void blockedReadersGiveUpTheirScansAndLoseNoRow(@TempDir Path directory) throws Exception {
    AtomicInteger readCount = new AtomicInteger();
    Store files = Stores.create();
    Store countingStore =
        (Store)
            Proxy.newProxyInstance(
                Store.class.getClassLoader(),
                new Class<?>[] {Store.class},
                (_, method, arguments) -> {
                  readCount.addAndGet(method.getName().equals("readRange") ? 1 : 0);
                  return method.invoke(files, arguments);
                });
    try (TestCluster cluster = new TestCluster(directory)) {
      Coordinator leader = cluster.startLeader(new FaultyStore(countingStore));
      cluster.startWorker(cluster.createStore(), leader);
      JobService service = leader.getJobService();
      String jobId =
          TestCluster.runJob(service, "SELECT id FROM range(20000) ORDER BY id LIMIT 20000")
              .jobId();
      int readerCount = (int) (Runtime.getRuntime().maxMemory() >> 28) + 2;
      CountDownLatch blockedReaders = new CountDownLatch(readerCount);
      CompletableFuture<Boolean> release = new CompletableFuture<>();
      List<CompletableFuture<List<Object>>> results =
          IntStream.range(0, readerCount)
              .mapToObj(
                  _ ->
                      CompletableFuture.supplyAsync(
                          () -> readIds(service, jobId, blockedReaders, release),
                          Thread::startVirtualThread))
              .toList();
      blockedReaders.await();
      int blockedReadCount = readCount.get();

      release.complete(true);

      for (CompletableFuture<List<Object>> result : results) {
        assertThat(result.get()).isEqualTo(LongStream.range(3, 20000).boxed().toList());
      }
      assertThat(readCount)
          .as("Reads that opened a scan again")
          .hasValueGreaterThan(blockedReadCount);
    }
  }

  private static List<Object> readIds(
      JobService service,
      String jobId,
      CountDownLatch blockedReaders,
      CompletableFuture<Boolean> release) {
    List<Object> ids = new ArrayList<>();
    service.readResult(
        jobId,
        3,
        row -> {
          ids.add(row.getFirst());
          if (row.getFirst().equals(19_990L)) {
            blockedReaders.countDown();
            release.join();
          }
        });
    return ids;
  }
}
