package io.lineal.table.location;

import com.google.common.base.Suppliers;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Loads each key's value once, on the first thread that asks for it. A failure is not kept. */
public final class SharedLoads<T extends @Nullable Object> {
  private final Map<String, Supplier<T>> loadsByKey = new ConcurrentHashMap<>();

  public T loadOnce(String key, Supplier<T> load) {
    return loadsByKey.computeIfAbsent(key, _ -> Suppliers.memoize(load::get)).get();
  }
}
