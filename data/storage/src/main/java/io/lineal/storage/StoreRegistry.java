package io.lineal.storage;

import java.util.List;
import java.util.ServiceLoader;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The {@link StoreProvider}s of the class path. */
final class StoreRegistry {
  private record Entry(String prefix, StoreProvider provider) {}

  private static final List<Entry> ENTRIES =
      ServiceLoader.load(StoreProvider.class, StoreProvider.class.getClassLoader()).stream()
          .map(ServiceLoader.Provider::get)
          .flatMap(
              provider ->
                  provider.getSchemes().stream().map(scheme -> new Entry(scheme + "://", provider)))
          .toList();

  private StoreRegistry() {}

  /** Finds the provider of a URI that has a canonical scheme or an alias, in lower case. */
  static @Nullable StoreProvider findProvider(String uri) {
    for (Entry entry : ENTRIES) {
      if (uri.startsWith(entry.prefix())) {
        return entry.provider();
      }
    }
    return null;
  }

  static List<StoreProvider> listProviders() {
    return ENTRIES.stream().map(Entry::provider).distinct().toList();
  }

  static String getCanonicalPrefix(StoreProvider provider) {
    return provider.getSchemes().getFirst() + "://";
  }

  /** Returns a text such as "file:// or s3://". */
  static String formatSchemes() {
    return listProviders().stream()
        .map(StoreRegistry::getCanonicalPrefix)
        .sorted()
        .collect(Collectors.joining(" or "));
  }
}
