package io.lineal.functions.user;

import java.util.concurrent.CountDownLatch;

/** Blocks in the package whose stack frames identify a call of a user function. */
public final class BlockingCall {
  private BlockingCall() {}

  public static void waitForInterrupt(Runnable interruptListener) {
    try {
      new CountDownLatch(1).await();
    } catch (InterruptedException e) {
      interruptListener.run();
    }
  }
}
