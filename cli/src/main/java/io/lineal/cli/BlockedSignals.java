package io.lineal.cli;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;

/**
 * The signals that {@code bin/lineal} has blocked, so that they stay pending while the JVM starts.
 * They are ignored too, because HotSpot unblocks all others before any Java code runs.
 */
final class BlockedSignals {
  private static final String PROPERTY = "lineal.blocked_signals";
  private static final long SIG_DFL = 0;

  private BlockedSignals() {}

  /**
   * Runs {@code handlerInstaller}, then unblocks the signals in this thread, which must live on.
   */
  static void unblockSignals(Runnable handlerInstaller) {
    String signalList = System.getProperty(PROPERTY);
    if (signalList == null) {
      handlerInstaller.run();
    } else {
      unblockSignals(signalList, handlerInstaller);
    }
  }

  @SuppressWarnings("restricted")
  static void unblockSignals(String signalList, Runnable handlerInstaller) {
    int[] signalNumbers =
        Arrays.stream(signalList.split(",")).mapToInt(Integer::parseInt).toArray();
    Linker linker = Linker.nativeLinker();
    MethodHandle setDisposition =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("signal"),
            FunctionDescriptor.ofVoid(ValueLayout.JAVA_INT, ValueLayout.JAVA_LONG));
    MethodHandle unblockSignal =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("sigrelse"),
            FunctionDescriptor.ofVoid(ValueLayout.JAVA_INT));
    try {
      // The JVM installs no handler for an ignored signal.
      for (int signalNumber : signalNumbers) {
        setDisposition.invokeExact(signalNumber, SIG_DFL);
      }
      handlerInstaller.run();
      for (int signalNumber : signalNumbers) {
        unblockSignal.invokeExact(signalNumber);
      }
    } catch (Throwable e) {
      throw new LinkageError("Cannot unblock the signals " + signalList, e);
    }
  }
}
