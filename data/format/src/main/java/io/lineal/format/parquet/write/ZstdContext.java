package io.lineal.format.parquet.write;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.util.Native;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;

/**
 * A compression context of the libzstd that zstd-jni bundles. zstd-jni's own class cannot set
 * {@link Parameter#LITERAL_COMPRESSION}, without which a faster search also ends entropy coding.
 */
final class ZstdContext implements AutoCloseable {
  /** Values of {@code ZSTD_cParameter}. Setting one to 0 restores its default. */
  enum Parameter {
    LEVEL(100),
    WINDOW_LOG(101),
    HASH_LOG(102),
    MIN_MATCH(105),
    TARGET_LENGTH(106),
    LITERAL_COMPRESSION(1002);

    private final int id;

    Parameter(int id) {
      this.id = id;
    }
  }

  private static final MethodHandle CREATE =
      linkFunction("ZSTD_createCCtx", FunctionDescriptor.of(ADDRESS));
  private static final MethodHandle FREE =
      linkFunction("ZSTD_freeCCtx", FunctionDescriptor.of(JAVA_LONG, ADDRESS));
  private static final MethodHandle SET_PARAMETER =
      linkFunction(
          "ZSTD_CCtx_setParameter", FunctionDescriptor.of(JAVA_LONG, ADDRESS, JAVA_INT, JAVA_INT));
  private static final MethodHandle COMPRESS =
      linkFunction(
          "ZSTD_compress2",
          FunctionDescriptor.of(JAVA_LONG, ADDRESS, ADDRESS, JAVA_LONG, ADDRESS, JAVA_LONG));

  @FunctionalInterface
  private interface NativeCall {
    long invoke() throws Throwable;
  }

  /** The null pointer after {@link #close}. */
  private MemorySegment context =
      MemorySegment.ofAddress(runCall(() -> ((MemorySegment) CREATE.invokeExact()).address()));

  void setParameter(Parameter parameter, int value) {
    MemorySegment pointer = getOpenContext();
    checkResult(runCall(() -> (long) SET_PARAMETER.invokeExact(pointer, parameter.id, value)));
  }

  /** Writes {@code source} as one frame, and returns its size. */
  int compressFrame(MemorySegment source, MemorySegment target) {
    MemorySegment pointer = getOpenContext();
    return checkResult(
        runCall(
            () ->
                (long)
                    COMPRESS.invokeExact(
                        pointer, target, target.byteSize(), source, source.byteSize())));
  }

  @Override
  public void close() {
    MemorySegment pointer = context;
    context = MemorySegment.NULL;
    checkResult(runCall(() -> (long) FREE.invokeExact(pointer)));
  }

  private MemorySegment getOpenContext() {
    if (context.address() == 0) {
      throw new IllegalStateException("The zstd context is closed, or could not be allocated");
    }
    return context;
  }

  private static int checkResult(long result) {
    if (result < 0) {
      throw new IllegalStateException("zstd compression failed: " + Zstd.getErrorName(result));
    }
    return Math.toIntExact(result);
  }

  private static long runCall(NativeCall call) {
    try {
      return call.invoke();
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new AssertionError("A native function throws no checked exception", e);
    }
  }

  /** A critical function may read and write heap arrays directly. */
  @SuppressWarnings("restricted")
  private static MethodHandle linkFunction(String name, FunctionDescriptor descriptor) {
    Native.load();
    return Linker.nativeLinker()
        .downcallHandle(
            SymbolLookup.loaderLookup().findOrThrow(name),
            descriptor,
            Linker.Option.critical(true));
  }
}
