package io.lineal.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HedgedStoreTest {
  @Test
  void secondRequestAnswersWhileTheFirstIsBlocked() {
    Store memory = new MemoryStore();
    memory.putObject("s3://bucket/a", List.of(ByteBuffer.wrap(new byte[] {1, 2, 3})));
    AtomicInteger requestCount = new AtomicInteger();
    CountDownLatch firstReply = new CountDownLatch(1);
    Store blocking =
        (Store)
            Proxy.newProxyInstance(
                Store.class.getClassLoader(),
                new Class<?>[] {Store.class},
                (_, method, arguments) -> {
                  if (requestCount.incrementAndGet() == 1) {
                    firstReply.await();
                  }
                  return method.invoke(memory, arguments);
                });
    ByteBuffer target = ByteBuffer.allocate(2);

    new HedgedStore(blocking).readRange("s3://bucket/a", null, 1, target);
    firstReply.countDown();

    assertThat(target.array()).containsExactly(2, 3);
    assertThat(requestCount).hasValue(2);
  }
}
