package io.lineal.table.planning;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.task.Cancellation;
import io.lineal.storage.BackgroundRequest;
import io.lineal.table.catalog.CatalogTable;
import io.lineal.table.iceberg.MarkerProperties;
import io.lineal.transaction.Marker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * One version of each of a job's tables. No catalog loads several tables atomically, so they are
 * loaded in rounds: if two rounds return the same versions, all were current between the two. A
 * transaction that was partly published at that instant has its markers in those versions. See
 * journal/consistent-reads.md.
 */
public final class LoadedVersions {
  /** {@code metadata} is null if the table did not exist. */
  record Version(CatalogTable catalog, @Nullable TableMetadata metadata) {
    private List<?> getVersionKey() {
      return metadata == null
          ? List.of()
          : Arrays.asList(
              metadata.uuid(),
              metadata.metadataFileLocation(),
              metadata.lastUpdatedMillis(),
              metadata.lastSequenceNumber());
    }

    /**
     * Changes only when a job with several commits prepares or publishes the table. Two tables with
     * equal keys are at the same step of one transaction.
     */
    private List<?> getTransactionKey() {
      String id = metadata == null ? null : MarkerProperties.findLastTransactionId(metadata);
      if (metadata == null || id == null) {
        return Arrays.asList(catalog.getAddress(), metadata == null ? null : metadata.uuid());
      }
      return List.of(
          id,
          MarkerProperties.listMarkers(metadata).stream()
              .filter(marker -> marker.state() == Marker.State.PREPARED)
              .map(Marker::transactionId)
              .toList());
    }
  }

  public static final LoadedVersions NONE = new LoadedVersions(List.of());

  /** After this many rounds, commits to a single table no longer cause another round. */
  private static final int STRICT_ROUND_COUNT = 8;

  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  private final List<Version> versions;

  LoadedVersions(List<Version> versions) {
    this.versions = versions;
  }

  List<Version> getVersions() {
    return versions;
  }

  /**
   * Returns whether these versions are one state of their tables.
   *
   * @param preset the result of {@link #loadConsistentVersions} that was pinned, or {@link #NONE}
   */
  public boolean isConsistent(LoadedVersions preset) {
    // A table of a session's cache has one commit, and so fits any state of the others.
    List<String> addresses =
        listAddresses().stream()
            .filter(address -> !address.contains("/" + SharedInputs.SESSION_CACHE_DIRECTORY + "/"))
            .toList();
    return addresses.size() < 2 || preset.listAddresses().containsAll(addresses) || isCurrent();
  }

  /** Loads the tables again, and returns whether none has changed. */
  boolean isCurrent() {
    return listChangedIndexes(this, loadRound(), Version::getVersionKey).isEmpty();
  }

  /** Returns these versions, and those of the tables that only {@code other} has. */
  LoadedVersions addMissing(LoadedVersions other) {
    Set<String> addresses = listAddresses();
    List<Version> all = new ArrayList<>(versions);
    other.versions.stream()
        .filter(version -> !addresses.contains(version.catalog().getAddress()))
        .forEach(all::add);
    return new LoadedVersions(all);
  }

  /** Returns whether the tables that {@code other} has too are at the same versions there. */
  boolean agreesWith(LoadedVersions other) {
    return versions.stream()
        .allMatch(
            version ->
                other.versions.stream()
                    .filter(
                        candidate ->
                            candidate.catalog().getAddress().equals(version.catalog().getAddress()))
                    .allMatch(
                        candidate -> candidate.getVersionKey().equals(version.getVersionKey())));
  }

  /** Returns a recent state of the same tables, or {@link #NONE} if any version is one. */
  public LoadedVersions loadConsistentVersions() {
    if (versions.size() < 2) {
      return NONE;
    }
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    List<LoadedVersions> rounds = new ArrayList<>(List.of(loadRound()));
    for (int roundCount = 2; ; roundCount++) {
      Cancellation.checkCancelled();
      rounds.add(loadRound());
      for (int first = rounds.size() - 2; first >= 0; first--) {
        List<LoadedVersions> window = rounds.subList(first, rounds.size());
        LoadedVersions selected = selectVersions(window, Version::getVersionKey);
        if (selected == null && roundCount > STRICT_ROUND_COUNT) {
          selected = selectVersions(window, Version::getTransactionKey);
        }
        if (selected != null) {
          return selected;
        }
      }
      if (roundCount > STRICT_ROUND_COUNT && System.nanoTime() - deadlineNanos > 0) {
        throw new LinealException(
            ErrorCode.INPUT_CHANGED,
            "For %d s, transactions have changed the tables %s faster than they can be loaded together. Run the job again when fewer jobs write them"
                .formatted(TIMEOUT.toSeconds(), listAddresses()));
      }
      if (rounds.size() == 4) {
        rounds.removeFirst();
      }
    }
  }

  /**
   * A table with one key in the first and the last round had it during all rounds between. Any of
   * those rounds can therefore supply the other tables, provided that these all have one key.
   */
  private static @Nullable LoadedVersions selectVersions(
      List<LoadedVersions> rounds, Function<Version, List<?>> keyFunction) {
    List<Integer> changedIndexes =
        listChangedIndexes(rounds.getFirst(), rounds.getLast(), keyFunction);
    if (changedIndexes.isEmpty()) {
      return rounds.getFirst();
    }
    List<LoadedVersions> innerRounds = rounds.subList(1, rounds.size() - 1);
    for (LoadedVersions round : innerRounds) {
      List<?> key = keyFunction.apply(round.versions.get(changedIndexes.getFirst()));
      List<@Nullable Version> selected = new ArrayList<>(rounds.getFirst().versions);
      for (int index : changedIndexes) {
        selected.set(
            index,
            innerRounds.stream()
                .map(other -> other.versions.get(index))
                .filter(version -> keyFunction.apply(version).equals(key))
                .findFirst()
                .orElse(null));
      }
      // A missing table has an empty version key, which shows nothing about another table.
      if (!selected.contains(null) && (changedIndexes.size() == 1 || !key.isEmpty())) {
        return new LoadedVersions(selected.stream().map(Objects::requireNonNull).toList());
      }
    }
    return null;
  }

  private static List<Integer> listChangedIndexes(
      LoadedVersions first, LoadedVersions second, Function<Version, List<?>> keyFunction) {
    return IntStream.range(0, first.versions.size())
        .boxed()
        .filter(
            index ->
                !keyFunction
                    .apply(first.versions.get(index))
                    .equals(keyFunction.apply(second.versions.get(index))))
        .toList();
  }

  private LoadedVersions loadRound() {
    List<BackgroundRequest<Version>> loads =
        versions.stream()
            .map(Version::catalog)
            .map(
                catalog ->
                    BackgroundRequest.start(
                        catalog.getAddress(), () -> new Version(catalog, catalog.loadMetadata())))
            .toList();
    return new LoadedVersions(loads.stream().map(BackgroundRequest::awaitResult).toList());
  }

  private Set<String> listAddresses() {
    return versions.stream()
        .map(version -> version.catalog().getAddress())
        .collect(Collectors.toSet());
  }

  /** Returns the transactions whose snapshots in these versions have a submission key's digest. */
  public List<String> listTransactionUris(String keyDigest) {
    return getVersions().stream()
        .flatMap(version -> Stream.ofNullable(version.metadata()))
        .flatMap(table -> MarkerProperties.streamTransactionUris(table, keyDigest))
        .distinct()
        .toList();
  }
}
