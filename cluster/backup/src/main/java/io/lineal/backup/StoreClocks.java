package io.lineal.backup;

import com.google.common.util.concurrent.Uninterruptibles;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.ObjectPlacement;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Chooses the instant of a {@link BackupCut}. Each S3 server and network file system dates its
 * objects by its own clock, so a modification time is compared only with others of that clock. See
 * journal/backup.md.
 */
final class StoreClocks {
  /** The kernel dates a file by a clock that advances at least every 10 ms. */
  private static final Duration FINE_RESOLUTION = Duration.ofMillis(20);

  /** Amazon S3 truncates modification times to seconds. */
  private static final Duration COARSE_RESOLUTION = Duration.ofSeconds(1);

  private static final Duration TICK_TIMEOUT = Duration.ofSeconds(10);

  private static final String KERNEL_CLOCK = "kernel";
  private static final Set<String> LOCAL_FILE_SYSTEMS =
      Set.of("btrfs", "ext2", "ext3", "ext4", "f2fs", "overlay", "tmpfs", "xfs", "zfs");

  private final Store store;
  private final Sources sources;
  private final String backupUri;
  private final Map<Object, String> clocksByDevice = new ConcurrentHashMap<>();
  private final String probeDirectoryName = ".lineal-clock-" + UUID.randomUUID();

  StoreClocks(Store store, Sources sources, String backupUri) {
    this.store = store;
    this.sources = sources;
    this.backupUri = backupUri;
  }

  /**
   * Returns whether an object that {@code before} lacks precedes an instant that has passed by now.
   * The predicate throws {@link ConcurrentChangeException} if the object's time cannot tell.
   */
  Predicate<Store.ObjectInfo> awaitInstant(Listing earlier, Listing before) {
    Map<String, String> probeUrisByClock = new HashMap<>();
    Stream.concat(
            sources.roots().values().stream(),
            before.directoryUris().stream().filter(Uris::isLocal))
        .flatMap(this::streamProbeUris)
        .forEach(uri -> probeUrisByClock.putIfAbsent(identifyClock(uri), uri));
    if (probeUrisByClock.size() < 2) {
      long timeMillis = awaitLastWriteTime(earlier, before);
      return object -> object.modifiedTimeMillis() <= timeMillis;
    }
    // The backup's user can write its output, but perhaps none of the sources.
    streamProbeUris(backupUri).forEach(uri -> probeUrisByClock.replace(identifyClock(uri), uri));
    probeUrisByClock.remove(KERNEL_CLOCK);
    return measureInstant(probeUrisByClock);
  }

  /**
   * Returns the time of the last write in {@code before}, once no write can get that time any more.
   * Only the writes since {@code earlier} count, because an older file can have any time.
   */
  private long awaitLastWriteTime(Listing earlier, Listing before) {
    long timeMillis =
        before.objects().values().stream()
            .filter(
                object -> {
                  Store.ObjectInfo known = earlier.objects().get(object.uri());
                  return known == null || known.modifiedTimeMillis() != object.modifiedTimeMillis();
                })
            .mapToLong(Store.ObjectInfo::modifiedTimeMillis)
            .max()
            .orElse(0);
    boolean isCoarse =
        sources.roots().values().stream()
            .map(uri -> before.selectTree(uri).values())
            .anyMatch(
                tree ->
                    !tree.isEmpty()
                        && tree.stream()
                            .allMatch(object -> isWholeSecond(object.modifiedTimeMillis())));
    Uninterruptibles.sleepUninterruptibly(isCoarse ? COARSE_RESOLUTION : FINE_RESOLUTION);
    long secondMillis = COARSE_RESOLUTION.toMillis();
    return isCoarse ? timeMillis - timeMillis % secondMillis + secondMillis - 1 : timeMillis;
  }

  private static boolean isWholeSecond(long timeMillis) {
    return timeMillis % COARSE_RESOLUTION.toMillis() == 0;
  }

  /**
   * The instant is the next tick of the coarsest clock. The readings of the other clocks before and
   * after that tick bound their times at the instant. A write between such bounds repeats the cut,
   * so among equally coarse clocks that of the job log and the commits gives the tick.
   */
  private Predicate<Store.ObjectInfo> measureInstant(Map<String, String> probeUrisByClock) {
    Map<String, String> otherUris = new HashMap<>(probeUrisByClock);
    Map<String, Long> lowerBounds = readClocks(otherUris);
    otherUris.keySet().retainAll(lowerBounds.keySet());
    String reference =
        lowerBounds.entrySet().stream()
            .filter(time -> otherUris.containsKey(time.getKey()))
            .max(
                Comparator.<Map.Entry<String, Long>, Boolean>comparing(
                        time -> isWholeSecond(time.getValue()))
                    .thenComparing(time -> datesRoot(time.getKey(), Backup.STATE))
                    .thenComparing(time -> datesRoot(time.getKey(), Backup.WAREHOUSE)))
            .map(Map.Entry::getKey)
            .orElse(null);
    long lastTickMillis = 0;
    if (reference != null) {
      otherUris.remove(reference);
      lowerBounds = readClocks(otherUris);
      lastTickMillis = readTime(probeUrisByClock, reference);
      long deadlineNanos = System.nanoTime() + TICK_TIMEOUT.toNanos();
      Map<String, Long> times = readClocks(otherUris);
      while (readTime(probeUrisByClock, reference) <= lastTickMillis) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new ConcurrentChangeException(reference, "has a clock that does not advance");
        }
        lowerBounds = times;
        times = readClocks(otherUris);
      }
    }
    Map<String, Long> upperBounds = readClocks(otherUris);
    lowerBounds.computeIfPresent(KERNEL_CLOCK, (_, millis) -> millis - FINE_RESOLUTION.toMillis());
    if (reference != null) {
      lowerBounds.put(reference, lastTickMillis + 1);
      upperBounds.put(reference, lastTickMillis);
    }
    return createPredicate(lowerBounds, upperBounds);
  }

  private boolean datesRoot(String clock, String rootName) {
    String uri = sources.roots().get(rootName);
    return uri != null && clock.equals(identifyClock(uri));
  }

  private Predicate<Store.ObjectInfo> createPredicate(
      Map<String, Long> lowerBounds, Map<String, Long> upperBounds) {
    return object -> {
      String clock = identifyClock(object.uri());
      if (object.modifiedTimeMillis() > upperBounds.getOrDefault(clock, Long.MAX_VALUE)) {
        return false;
      }
      // A staged file changes no state until another object names it.
      if (object.modifiedTimeMillis() < lowerBounds.getOrDefault(clock, Long.MIN_VALUE)
          || FileKinds.isStagedFile(object.uri())) {
        return true;
      }
      throw new ConcurrentChangeException(
          object.uri(),
          upperBounds.containsKey(clock)
              ? "was written at the instant of the cut"
              : "was written to a store whose clock the backup can read only with permission to write");
    };
  }

  /** Omits each clock whose probe cannot be written. */
  private Map<String, Long> readClocks(Map<String, String> probeUrisByClock) {
    Map<String, Long> timesByClock = new ConcurrentHashMap<>();
    var _ =
        ObjectCopier.mapConcurrently(
            new ArrayList<>(probeUrisByClock.keySet()),
            clock -> {
              try {
                timesByClock.put(clock, readTime(probeUrisByClock, clock));
                return true;
              } catch (LinealException _) {
                return false;
              }
            });
    timesByClock.put(KERNEL_CLOCK, System.currentTimeMillis());
    return timesByClock;
  }

  /** Lists the probe, because the reply to a HEAD request has only whole seconds. */
  private long readTime(Map<String, String> probeUrisByClock, String clock) {
    String uri = Objects.requireNonNull(probeUrisByClock.get(clock));
    String directoryUri = Uris.getParentUri(uri);
    store.putObject(uri, List.of());
    try {
      return store.listObjects(directoryUri).stream()
          .filter(object -> object.uri().equals(uri))
          .findFirst()
          .orElseThrow(
              () ->
                  new LinealException(
                      ErrorCode.STORE_UNAVAILABLE, "The listing lacks the new object " + uri))
          .modifiedTimeMillis();
    } finally {
      store.deleteObjects(List.of(uri));
      store.deleteEmptyDirectories(directoryUri);
    }
  }

  /** Returns one URI for each server of {@code directoryUri}. Other backups omit such a name. */
  private Stream<String> streamProbeUris(String directoryUri) {
    IntFunction<String> uris =
        index -> "%s/%s/.lineal-%016x.tmp".formatted(directoryUri, probeDirectoryName, index);
    return IntStream.range(0, store.locateObject(uris.apply(0)).getServerCount())
        .mapToObj(server -> uris.apply(ObjectPlacement.selectIndex(store, server, uris)));
  }

  private String identifyClock(String uri) {
    if (Uris.isRemote(uri)) {
      return store.locateObject(uri).getServerName();
    }
    for (Path path = Uris.convertToPath(uri); path != null; path = path.getParent()) {
      try {
        Path existing = path;
        return clocksByDevice.computeIfAbsent(
            Files.getAttribute(path, "unix:dev"),
            device -> isLocal(existing) ? KERNEL_CLOCK : "device " + device);
      } catch (IOException _) {
        // The path does not exist, so its parent decides.
      }
    }
    return KERNEL_CLOCK;
  }

  private static boolean isLocal(Path path) {
    try {
      return LOCAL_FILE_SYSTEMS.contains(Files.getFileStore(path).type());
    } catch (IOException _) {
      // Without a mount table, the file system gets a probe.
      return false;
    }
  }
}
