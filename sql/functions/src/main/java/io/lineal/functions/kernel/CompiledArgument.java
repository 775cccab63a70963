package io.lineal.functions.kernel;

import io.lineal.core.Heap;
import io.lineal.core.expression.Expression;
import java.lang.ref.SoftReference;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The parsed form of a string argument, such as a pattern, kept while its text stays the same. */
public final class CompiledArgument<T> {
  private static final int MAX_CACHED_COUNT = 256;

  /** The most heap that a character of a pattern takes, as a node of its compiled form. */
  private static final int BYTES_PER_CHARACTER = 256;

  private final int argument;
  private final boolean isConstant;
  private final Function<Slice, String> decoder;
  private final BiFunction<String, Arguments, T> compiler;

  /** Soft, because the compiled forms of long texts can exceed the heap. */
  private @Nullable SoftReference<Map<String, T>> cache;

  private byte[] lastText = new byte[0];
  private @Nullable T lastValue;

  /** Compiles a literal at once, so that the planner can refuse an invalid one. */
  public CompiledArgument(CallSite site, int argument, Function<String, T> compiler) {
    this(site, argument, Slice::toString, (text, _) -> compiler.apply(text));
    if (isConstant
        && site.arguments().get(argument) instanceof Expression.Literal literal
        && literal.value() != null) {
      try {
        lastValue = compiler.apply(literal.value());
      } catch (RuntimeException e) {
        throw RowErrors.convertLiteralFailure(site, literal.value(), e);
      }
    }
  }

  /** As {@link #createWithRow}, with the conversion of the argument's bytes to text. */
  public CompiledArgument(
      CallSite site,
      int argument,
      Function<Slice, String> decoder,
      BiFunction<String, Arguments, T> compiler) {
    this.decoder = decoder;
    this.argument = argument;
    this.isConstant = argument < site.getArgumentCount() && site.isConstant(argument);
    this.compiler = compiler;
  }

  /** Compiles at the first row that needs the value, and may read that row's constant arguments. */
  public static <T> CompiledArgument<T> createWithRow(
      CallSite site, int argument, BiFunction<String, Arguments, T> compiler) {
    return new CompiledArgument<>(site, argument, Slice::toString, compiler);
  }

  /** Throws unless the heap has room for a compiled form of {@code pattern} with many objects. */
  public static void checkPatternMemory(String pattern) {
    Heap.checkAvailableBytes("A long pattern", (long) BYTES_PER_CHARACTER * pattern.length());
  }

  public T getValue(Arguments row) {
    if (lastValue == null || (!isConstant && !row.getSlice(argument).hasSameBytes(lastText))) {
      String text = decoder.apply(row.getSlice(argument));
      T value = isConstant ? null : getCache().get(text);
      if (value == null) {
        value = compileText(text, row);
        cacheValue(text, value);
      }
      lastValue = value;
      lastText = row.getSlice(argument).copyBytes();
    }
    return lastValue;
  }

  private void cacheValue(String text, T value) {
    if (!isConstant) {
      Map<String, T> values = getCache();
      if (values.size() == MAX_CACHED_COUNT) {
        values.clear();
      }
      values.put(text, value);
    }
  }

  private Map<String, T> getCache() {
    Map<String, T> values = cache == null ? null : cache.get();
    if (values == null) {
      values = new HashMap<>();
      cache = Heap.createSoftReference(values);
    }
    return values;
  }

  /** A {@code try_} variant absorbs a malformed value, but not a malformed pattern or time zone. */
  private T compileText(String text, Arguments row) {
    try {
      return compiler.apply(text, row);
    } catch (RuntimeException e) {
      throw RowErrors.convertFailure(row, e);
    }
  }
}
