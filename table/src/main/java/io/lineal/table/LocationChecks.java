package io.lineal.table;

import java.util.function.Consumer;

/**
 * Can refuse each location that a script names, before it is accessed.
 *
 * @param definitionCheck gets a table in the form PATH[?options]
 * @param exportCheck gets the URI of an export's directory
 */
public record LocationChecks(Consumer<String> definitionCheck, Consumer<String> exportCheck) {
  public static final LocationChecks NONE = new LocationChecks(_ -> {}, _ -> {});
}
