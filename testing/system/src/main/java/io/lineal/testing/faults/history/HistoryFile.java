package io.lineal.testing.faults.history;

import io.lineal.core.Serialization;
import java.io.BufferedWriter;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** Records events as JSON Lines. Thread-safe. */
public final class HistoryFile implements Closeable {
  private final long startNanos = System.nanoTime();
  private final CountDownLatch firstFault = new CountDownLatch(1);
  private final BufferedWriter writer;

  public HistoryFile(Path file) throws IOException {
    writer = Files.newBufferedWriter(file, StandardOpenOption.CREATE_NEW);
  }

  public static List<HistoryEvent> readEvents(Path file) throws IOException {
    return Serialization.JSON
        .readerFor(HistoryEvent.class)
        .<HistoryEvent>readValues(file.toFile())
        .readAll();
  }

  public long getTimeMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }

  public synchronized void recordEvent(HistoryEvent event) {
    try {
      writer.write(Serialization.JSON.writeValueAsString(event));
      writer.newLine();
      writer.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (event instanceof HistoryEvent.Fault) {
      firstFault.countDown();
    }
  }

  public void waitForFault() throws InterruptedException {
    if (!firstFault.await(10, TimeUnit.MINUTES)) {
      throw new IllegalStateException("No fault has started within 10 minutes");
    }
  }

  @Override
  public synchronized void close() throws IOException {
    writer.close();
  }
}
