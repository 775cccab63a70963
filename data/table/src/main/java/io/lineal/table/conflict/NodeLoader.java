package io.lineal.table.conflict;

import com.google.common.collect.Lists;
import io.lineal.core.error.LinealException;
import io.lineal.storage.BackgroundRequest;
import io.lineal.storage.OptionalAccess;
import io.lineal.storage.Store;
import io.lineal.table.location.SharedLoads;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Loads each announcement and transaction of one search once. Thread-safe.
 *
 * @param waitsForOutage true for the root's own tables. The root may have no route to those of
 *     other jobs, and could then never commit
 */
record NodeLoader(
    Store store,
    TransactionNode root,
    boolean waitsForOutage,
    boolean includesPending,
    SharedLoads<Optional<TransactionNode>> nodes,
    SharedLoads<List<TransactionNode>> listings) {
  private static final int CONCURRENT_REQUEST_COUNT = 16;

  NodeLoader ignoreOutages() {
    return new NodeLoader(store, root, false, includesPending, nodes, listings);
  }

  <T> Optional<T> tryRead(Supplier<? extends @Nullable T> read) {
    try {
      return OptionalAccess.tryRead(read);
    } catch (LinealException e) {
      if (waitsForOutage) {
        throw e;
      }
      return Optional.empty();
    }
  }

  Optional<TransactionNode> findNode(String transactionUri) {
    return transactionUri.equals(root.uri)
        ? Optional.of(root)
        : nodes
            .loadOnce(
                transactionUri,
                () -> tryRead(() -> TransactionNode.loadNode(store, transactionUri)))
            .filter(node -> includesPending || node.outcome != null);
  }

  Store.DirectoryListing listDirectory(String uri) {
    return this.<Store.DirectoryListing>tryRead(() -> store.listDirectory(uri))
        .orElse(new Store.DirectoryListing(List.of(), List.of()));
  }

  /** Returns the transactions that are announced anywhere below {@code directoryUri}. */
  List<TransactionNode> listNodes(String directoryUri) {
    return listings.loadOnce(
        directoryUri,
        () ->
            resolveAnnouncements(
                this.<List<String>>tryRead(
                        () -> Announcements.listAnnouncements(store, directoryUri))
                    .orElse(List.of())));
  }

  List<TransactionNode> resolveAnnouncements(List<String> uris) {
    return mapConcurrently(uris, uri -> uri, this::resolveAnnouncement).stream()
        .flatMap(Optional::stream)
        .toList();
  }

  private Optional<TransactionNode> resolveAnnouncement(String uri) {
    return nodes.loadOnce(
        uri,
        () ->
            this.<String>tryRead(() -> Announcements.readTransactionUri(store, uri))
                .flatMap(this::findNode));
  }

  static <T, R> List<R> mapConcurrently(
      List<T> values, Function<T, String> getUri, Function<T, R> function) {
    List<R> results = new ArrayList<>();
    for (List<T> batch : Lists.partition(values, CONCURRENT_REQUEST_COUNT)) {
      batch.stream()
          .map(value -> BackgroundRequest.start(getUri.apply(value), () -> function.apply(value)))
          .toList()
          .forEach(request -> results.add(request.awaitResult()));
    }
    return results;
  }
}
