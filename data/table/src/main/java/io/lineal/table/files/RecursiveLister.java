package io.lineal.table.files;

import io.lineal.core.concurrent.ParallelTasks;
import io.lineal.core.task.Cancellation;
import io.lineal.storage.Store;
import io.lineal.storage.StoreCapability;
import io.lineal.storage.Uris;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Lists everything below a directory, several subdirectories at a time. Thread-safe. */
final class RecursiveLister {
  static final int CONCURRENT_REQUEST_COUNT = 128;

  /** If one page spans more directories, a request for each costs more than it gains. */
  static final int MAX_DIRECTORIES_PER_PAGE = 16;

  private final Store store;
  private final Semaphore requestPermits = new Semaphore(CONCURRENT_REQUEST_COUNT);

  /** The SDK needs several MB to parse a full page. */
  private final Semaphore pagePermits = new Semaphore(32);

  private final Runnable cancellationCheck = Cancellation.getCheck();
  private final Map<String, Store.ObjectPage> peekedPages = new ConcurrentHashMap<>();

  RecursiveLister(Store store) {
    this.store = store;
  }

  /** Returns the first page, with which the next listing of {@code directoryUri} will start. */
  Store.ObjectPage peekFirstPage(String directoryUri) {
    return peekedPages.computeIfAbsent(directoryUri, uri -> store.listPage(uri, null));
  }

  Store.DirectoryListing listDirectory(String directoryUri) {
    return runRequest(requestPermits, () -> store.listDirectory(directoryUri));
  }

  List<Store.ObjectInfo> listObjects(String directoryUri) {
    return mapPages(directoryUri, true, objects -> objects);
  }

  /**
   * Concatenates the results for consecutive parts of the listing, without holding all objects.
   * Unless {@code mayDivide} is set, the pages are fetched in sequence.
   */
  <T> List<T> mapPages(
      String directoryUri, boolean mayDivide, Function<List<Store.ObjectInfo>, List<T>> mapper) {
    String prefix = Uris.resolveUri(directoryUri, "");
    Store.ObjectPage peeked = peekedPages.remove(directoryUri);
    Store.ObjectPage page = peeked != null ? peeked : listPage(directoryUri, null);
    if (mayDivide && page.nextToken() != null && isWorthDividing(prefix, page.objects())) {
      return mapChildren(prefix, mapper);
    }
    List<T> results = new ArrayList<>(mapper.apply(page.objects()));
    while (page.nextToken() != null) {
      page = listPage(directoryUri, page.nextToken());
      results.addAll(mapper.apply(page.objects()));
    }
    return results;
  }

  /** Returns the concatenated results in the order of {@code inputs}. */
  static <I, T> List<T> mapConcurrently(List<I> inputs, Function<I, List<T>> mapper) {
    return ParallelTasks.mapAll(inputs, CONCURRENT_REQUEST_COUNT, mapper).stream()
        .flatMap(List::stream)
        .toList();
  }

  private <T> List<T> mapChildren(String prefix, Function<List<Store.ObjectInfo>, List<T>> mapper) {
    Store.DirectoryListing children = listDirectory(prefix);
    List<T> results = new ArrayList<>(mapper.apply(children.objects()));
    results.addAll(
        mapConcurrently(children.directoryUris(), uri -> mapPages(uri + "/", true, mapper)));
    return results;
  }

  /** A file system reads each directory separately anyway. */
  private static boolean isWorthDividing(String prefix, List<Store.ObjectInfo> objects) {
    return !Uris.hasCapability(prefix, StoreCapability.RECURSIVE_LISTING)
        || objects.stream()
                .map(object -> object.uri().substring(prefix.length()).split("/", 2)[0])
                .distinct()
                .count()
            <= MAX_DIRECTORIES_PER_PAGE;
  }

  private Store.ObjectPage listPage(String directoryUri, @Nullable String token) {
    return runRequest(pagePermits, () -> store.listPage(directoryUri, token));
  }

  private <T> T runRequest(Semaphore permits, Supplier<T> request) {
    permits.acquireUninterruptibly();
    try {
      cancellationCheck.run();
      return request.get();
    } finally {
      permits.release();
    }
  }
}
