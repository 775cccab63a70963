package io.lineal.table.catalog.rest;

import io.lineal.core.error.LinealException;
import io.lineal.table.catalog.CatalogClient;
import io.lineal.table.catalog.rest.RestClient.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The tombstones of one namespace of a REST catalog: a property for each name that a recent drop or
 * rename has freed. A table {@code t} is dropped by renaming it to a unique transit name, and
 * deleting that.
 *
 * <p>A gateway can hold a second copy of the answered rename from {@code t} to a transit name. The
 * copy fails while {@code t} is free, and while the transit name is occupied. So a property of the
 * namespace records both names, and whoever reuses {@code t} first creates one of the {@link
 * Placeholders} under the transit name. Unlike a placeholder, the property does not keep another
 * engine from dropping the namespace.
 *
 * <p>The job that frees a name writes the property and then looks for a later object. The job that
 * reuses it reads the properties again afterwards, so at least one creates the placeholder.
 *
 * <p>Each {@code kind} is "tables" or "views".
 */
record NameTombstones(String namespaceUrl) {
  static final Duration RETENTION = CatalogClient.PLACEHOLDER_RETENTION;

  static final String PROPERTY_PREFIX = "lineal.freed.";

  private static final System.Logger LOGGER = System.getLogger(NameTombstones.class.getName());
  private static final List<String> KINDS = List.of("tables", "views");
  private static final String RESERVATION_KIND = "reservations";
  private static final Pattern PROPERTY_VALUE = Pattern.compile("(?s)(\\d{1,18}):(\\w+):(.*)");

  /**
   * A creation restores one placeholder for each recent drop of its name. Without a bound, the
   * requests of a loop that creates and drops a namespace's only table would grow quadratically.
   */
  private static final int MAX_RESTORED_COUNT = 8;

  /** The property {@code lineal.freed.TRANSIT_NAME = EXPIRY_MILLIS:KIND:NAME}. */
  private record Entry(String transitName, long expiryMillis, String kind, String name) {
    Entry(String transitName, String kind, String name) {
      this(transitName, System.currentTimeMillis() + RETENTION.toMillis(), kind, name);
    }

    boolean isExpired() {
      return expiryMillis <= System.currentTimeMillis();
    }

    /**
     * Tables and views share names but no endpoint, so no copy of the change's requests can drop or
     * move a placeholder of the other kind.
     */
    String getPlaceholderKind() {
      return kind.equals("tables") ? "views" : "tables";
    }
  }

  /**
   * Records that an object has left {@code name} through {@code transitName}. If the namespace
   * accepts no property, the placeholder is created at once.
   */
  void recordName(String kind, String name, String transitName, BooleanSupplier isReused) {
    Entry entry = new Entry(transitName, kind, name);
    writeEntry(entry);
    List<Entry> entries = loadEntries();
    if (!entries.contains(entry) || isReused.getAsBoolean()) {
      createPlaceholder(entry);
    }
    if (!entries.equals(List.of(entry))) {
      runOrWarn(() -> deleteUnneeded(entries));
    }
  }

  /** Must precede the request that gives {@code name} to an object. */
  void fenceName(String kind, String name) {
    createPlaceholders(
        loadEntries().stream()
            .filter(entry -> entry.kind().equals(kind) && entry.name().equalsIgnoreCase(name))
            .toList());
  }

  /** Must follow that request. It has applied, so a failure is only logged. */
  void renewFence(String kind, String name) {
    runOrWarn(() -> fenceName(kind, name));
  }

  /** Records that the swap of a reservation has ended, so that a copy of it reserves nothing. */
  void recordRelease(String reservationName) {
    writeEntry(new Entry(reservationName, RESERVATION_KIND, ""));
  }

  Set<String> loadReleasedReservations() {
    return loadEntries().stream()
        .filter(entry -> entry.kind().equals(RESERVATION_KIND))
        .map(Entry::transitName)
        .collect(Collectors.toSet());
  }

  /** Deletes the placeholders and the properties that have expired. */
  void deleteExpired() {
    deleteUnneeded(loadEntries());
  }

  /** Deletes the properties and the expiring placeholders of some transit names. */
  void releaseTransitNames(Predicate<String> isReleased) {
    List<String> keys =
        loadEntries().stream()
            .map(Entry::transitName)
            .filter(isReleased)
            .map(name -> PROPERTY_PREFIX + name)
            .toList();
    if (!keys.isEmpty()) {
      updateProperties(Map.of(), keys);
    }
    listNamesByKind(KINDS)
        .forEach(
            (kind, names) -> {
              List<String> releasedNames = names.stream().filter(isReleased).toList();
              deletePlaceholders(kind, releasedNames, Set.copyOf(releasedNames));
            });
  }

  /** A namespace that has only placeholders needs none that {@code entries} can restore. */
  private void deleteUnneeded(List<Entry> entries) {
    List<String> expiredKeys =
        entries.stream()
            .filter(Entry::isExpired)
            .map(entry -> PROPERTY_PREFIX + entry.transitName())
            .toList();
    if (!expiredKeys.isEmpty()) {
      updateProperties(Map.of(), expiredKeys);
    }
    Map<String, List<String>> namesByKind = listNamesByKind(KINDS);
    List<String> names = namesByKind.values().stream().flatMap(List::stream).toList();
    boolean deletesRestorable =
        namesByKind.size() == KINDS.size()
            && names.stream().allMatch(NameTombstones::isTransitName)
            && !hasOftenFreedName(entries);
    Set<String> restorableNames =
        entries.stream()
            .filter(entry -> deletesRestorable && !isTransitName(entry.name()))
            .map(Entry::transitName)
            .filter(names::contains)
            .collect(Collectors.toSet());
    namesByKind.forEach((kind, kindNames) -> deletePlaceholders(kind, kindNames, restorableNames));
    if (!restorableNames.isEmpty()) {
      // Another job may have reused a name since the listing.
      Map<String, List<String>> laterNames = listNamesByKind(KINDS);
      createPlaceholders(
          entries.stream()
              .filter(
                  entry -> laterNames.getOrDefault(entry.kind(), List.of()).contains(entry.name()))
              .toList());
    }
  }

  private static boolean hasOftenFreedName(List<Entry> entries) {
    return entries.stream()
        .filter(entry -> !entry.isExpired() && KINDS.contains(entry.kind()))
        .collect(Collectors.groupingBy(Entry::name, Collectors.counting()))
        .values()
        .stream()
        .anyMatch(count -> count > MAX_RESTORED_COUNT);
  }

  /** Job ids start with their time, so the placeholders that expire first come first. */
  private void deletePlaceholders(String kind, List<String> names, Set<String> restorableNames) {
    Placeholders placeholders = new Placeholders(namespaceUrl);
    for (String name : names.stream().filter(NameTombstones::isTransitName).sorted().toList()) {
      Long expiryMillis = placeholders.loadExpiryMillis(kind, name);
      if (expiryMillis == null) {
        continue;
      }
      boolean isNeeded =
          expiryMillis > System.currentTimeMillis() && !restorableNames.contains(name);
      if (isNeeded ? restorableNames.isEmpty() : !placeholders.tryDelete(kind, name)) {
        return;
      }
    }
  }

  private static boolean isTransitName(String name) {
    return RestTable.CHANGE_TRANSIT_NAME.matcher(name).matches();
  }

  /** The listing only saves requests, because the catalog refuses a second placeholder. */
  private void createPlaceholders(List<Entry> entries) {
    List<Entry> liveEntries = entries.stream().filter(entry -> !entry.isExpired()).toList();
    Map<String, List<String>> namesByKind =
        listNamesByKind(liveEntries.stream().map(Entry::getPlaceholderKind).distinct().toList());
    for (Entry entry : liveEntries) {
      if (!namesByKind
          .getOrDefault(entry.getPlaceholderKind(), List.of())
          .contains(entry.transitName())) {
        createPlaceholder(entry);
      }
    }
  }

  private void createPlaceholder(Entry entry) {
    new Placeholders(namespaceUrl)
        .createExpiring(entry.getPlaceholderKind(), entry.transitName(), entry.expiryMillis());
  }

  /** Omits each kind that the catalog or the token does not list. */
  private Map<String, List<String>> listNamesByKind(List<String> kinds) {
    Map<String, List<String>> namesByKind = new HashMap<>();
    for (String kind : kinds) {
      Response response = RestClient.fetchResource(namespaceUrl + "/" + kind);
      if (response.getMeaning() == RestClient.Meaning.SUCCESS) {
        namesByKind.put(kind, RestPages.readNames(response));
      }
    }
    return namesByKind;
  }

  private void writeEntry(Entry entry) {
    updateProperties(
        Map.of(
            PROPERTY_PREFIX + entry.transitName(),
            entry.expiryMillis() + ":" + entry.kind() + ":" + entry.name()),
        List.of());
  }

  /** No other job writes these keys, so a repeated or delayed request undoes nothing. */
  private void updateProperties(Map<String, String> updates, List<String> removals) {
    var _ =
        OptionalRequests.sendRequest(
            namespaceUrl,
            () ->
                RestClient.postJson(
                    namespaceUrl + "/properties",
                    Map.of("updates", updates, "removals", removals)));
  }

  private List<Entry> loadEntries() {
    List<Entry> entries = new ArrayList<>();
    OptionalRequests.sendRequest(namespaceUrl, () -> RestClient.fetchResource(namespaceUrl))
        .parseBody()
        .path("properties")
        .forEachEntry(
            (key, value) -> {
              Matcher parts = PROPERTY_VALUE.matcher(value.asText());
              if (key.startsWith(PROPERTY_PREFIX) && parts.matches()) {
                entries.add(
                    new Entry(
                        key.substring(PROPERTY_PREFIX.length()),
                        Long.parseLong(parts.group(1)),
                        parts.group(2),
                        parts.group(3)));
              }
            });
    return entries;
  }

  private void runOrWarn(Runnable action) {
    try {
      action.run();
    } catch (LinealException e) {
      LOGGER.log(System.Logger.Level.WARNING, "Cannot update the placeholders: " + e.getMessage());
    }
  }
}
