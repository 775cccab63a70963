package io.lineal.format.parquet.read;

import com.sun.management.HotSpotDiagnosticMXBean;
import io.lineal.core.codec.LittleEndian;
import java.lang.management.ManagementFactory;

/** The fastest copy of a few bytes on this processor (journal/last-stage-limits.md). */
final class ShortCopies {
  static final int COPY_BYTES = 32;

  /**
   * With masked vector instructions, as in AVX-512, the compiler turns a short array copy into one
   * load and one store. Without them it is a call, which takes twice as long as four words.
   */
  private static final boolean INLINES_ARRAY_COPY = getInlinedBytes() >= COPY_BYTES;

  private ShortCopies() {}

  /** Copies {@link #COPY_BYTES} bytes. Those whose source the copy overwrites are unspecified. */
  static void copyBytes(byte[] bytes, int source, int target) {
    if (INLINES_ARRAY_COPY) {
      System.arraycopy(bytes, source, bytes, target, COPY_BYTES);
    } else {
      copyWords(bytes, source, target);
    }
  }

  private static void copyWords(byte[] bytes, int source, int target) {
    LittleEndian.putLong(bytes, target, LittleEndian.getLong(bytes, source));
    LittleEndian.putLong(bytes, target + 8, LittleEndian.getLong(bytes, source + 8));
    LittleEndian.putLong(bytes, target + 16, LittleEndian.getLong(bytes, source + 16));
    LittleEndian.putLong(bytes, target + 24, LittleEndian.getLong(bytes, source + 24));
  }

  private static int getInlinedBytes() {
    try {
      return Integer.parseInt(
          ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
              .getVMOption("ArrayOperationPartialInlineSize")
              .getValue());
    } catch (IllegalArgumentException e) {
      // The option is visible only with -XX:+UnlockDiagnosticVMOptions, which the launcher sets.
      return 0;
    }
  }
}
