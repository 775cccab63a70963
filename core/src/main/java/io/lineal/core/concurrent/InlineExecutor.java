package io.lineal.core.concurrent;

import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Runs each task on the submitting thread, and starts no thread. */
public final class InlineExecutor extends ThreadPoolExecutor {
  public InlineExecutor() {
    super(0, 1, 0, TimeUnit.SECONDS, new LinkedBlockingQueue<>());
  }

  @Override
  public void execute(Runnable task) {
    task.run();
  }
}
