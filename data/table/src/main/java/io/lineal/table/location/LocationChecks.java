package io.lineal.table.location;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Can refuse each location that a script names, before it is accessed.
 *
 * @param definitionCheck gets a table in the form PATH[?options]
 * @param exportCheck gets the URI of an export's directory
 * @param entryCheck gets the URI of each table's directory and of each listed file, which can be
 *     behind a symbolic link; any thread may call it; null if all are permitted
 */
public record LocationChecks(
    Consumer<String> definitionCheck,
    Consumer<String> exportCheck,
    @Nullable Consumer<String> entryCheck) {
  public static final LocationChecks NONE = new LocationChecks(_ -> {}, _ -> {}, null);
}
