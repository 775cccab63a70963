package io.lineal.cli.process;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.List;
import java.util.function.Consumer;

/**
 * The signals that {@code bin/lineal} has blocked since its start, so that none ends the process
 * before it has a handler. They stay blocked in all threads, and one thread waits for them.
 */
public final class BlockedSignals {
  private static final String PROPERTY = "lineal.blocked_signals";
  private static final int SIGHUP = 1;
  private static final int SIGQUIT = 3;
  private static final int SIGNAL_SET_BYTES = 128;

  private BlockedSignals() {}

  /**
   * Returns false if the launcher has blocked no signals. {@code handler} gets whether the signal
   * is SIGHUP.
   */
  static boolean tryReceiveSignals(Consumer<Boolean> handler) {
    String signalList = System.getProperty(PROPERTY);
    if (signalList == null) {
      return false;
    }
    long mask = 0;
    for (String number : signalList.split(",", -1)) {
      mask |= 1L << (Integer.parseInt(number) - 1);
    }
    startReceiver(mask, handler);
    return true;
  }

  /** Signal N has the bit N - 1 of {@code mask}. */
  @SuppressWarnings("restricted")
  public static void startReceiver(long mask, Consumer<Boolean> handler) {
    Linker linker = Linker.nativeLinker();
    MethodHandle waitForSignal =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("sigwait"),
            FunctionDescriptor.ofVoid(ValueLayout.ADDRESS, ValueLayout.ADDRESS));
    MemorySegment signalSet = Arena.global().allocate(SIGNAL_SET_BYTES, Long.BYTES);
    signalSet.set(ValueLayout.JAVA_LONG, 0, mask);
    MemorySegment number = Arena.global().allocate(ValueLayout.JAVA_INT);
    Runnable receiver =
        () -> {
          while (true) {
            try {
              waitForSignal.invokeExact(signalSet, number);
            } catch (Throwable e) {
              throw new LinkageError("Cannot wait for the signals with the mask " + mask, e);
            }
            int signal = number.get(ValueLayout.JAVA_INT, 0);
            Thread.ofPlatform()
                .start(
                    signal == SIGQUIT
                        ? BlockedSignals::printStacks
                        : () -> handler.accept(signal == SIGHUP));
          }
        };
    Thread.ofPlatform().name("signal-receiver").daemon().start(receiver);
  }

  /** HotSpot does this itself without {@code -Xrs}. */
  private static void printStacks() {
    Thread.getAllStackTraces()
        .forEach(
            (thread, frames) -> {
              System.err.printf("%n\"%s\" %s%n", thread.getName(), thread.getState());
              List.of(frames).forEach(frame -> System.err.println("\tat " + frame));
            });
  }
}
