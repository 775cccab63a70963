package io.lineal.coordinator.access;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The holder of a token.
 *
 * @param name null for this process itself
 * @param locations the directories and catalog services that it may use beside the default
 *     warehouse
 * @param settings replace those of its requests
 */
public record Caller(
    @Nullable String name, Role role, List<String> locations, Map<String, String> settings) {
  /** A standalone run, or the coordinator's own work. */
  public static final Caller LOCAL = new Caller(null, Role.ADMIN, List.of(), Map.of());

  public Caller addLocations(List<String> addedLocations) {
    return new Caller(
        name, role, Stream.concat(locations.stream(), addedLocations.stream()).toList(), settings);
  }
}
