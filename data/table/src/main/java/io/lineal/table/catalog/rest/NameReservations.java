package io.lineal.table.catalog.rest;

import io.lineal.core.error.ErrorCode;
import io.lineal.transaction.CommitBlockedException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.UUID;

/**
 * A swap in a REST catalog leaves a name free between two requests, and an INSERT would create a
 * table there. So the swap first creates an empty table that reserves the name. A job that has
 * found the name free, and then finds no reservation, collides with the table that the swap has put
 * there.
 */
final class NameReservations {
  private NameReservations() {}

  /** Returns a name that matches {@link RestTable#CHANGE_TRANSIT_NAME}, and so is not listed. */
  static String formatName(String tableName, String jobId) {
    return formatPrefix(tableName) + jobId.replace('-', '_') + "_0";
  }

  /** Returns a name that is not listed either, but reserves nothing. */
  static String formatReleasedName(String reservationName) {
    return reservationName.replaceFirst("reserved", "released");
  }

  /** Returns whether {@code name} is that of any job's reservation for {@code tableName}. */
  static boolean isReservation(String name, String tableName) {
    return name.startsWith(formatPrefix(tableName));
  }

  /** Must follow the load that has found {@code missingTable} missing. */
  static void checkUnreserved(RestTable missingTable) {
    List<String> names = new ArrayList<>(missingTable.listSiblingNames());
    names.removeIf(name -> !isReservation(name, missingTable.getName()));
    if (!names.isEmpty()) {
      // A gateway's second copy of a creation can restore the reservation of an ended swap.
      String namespaceUrl = missingTable.getNamespaceUrl();
      for (String name : new NameTombstones(namespaceUrl).loadReleasedReservations()) {
        if (names.remove(name)) {
          var _ = new Placeholders(namespaceUrl).tryDelete("tables", name);
        }
      }
    }
    if (!names.isEmpty()) {
      throw new CommitBlockedException(
          ErrorCode.COMMIT_CONFLICT,
          "Cannot create table %1$s: another job is renaming a table to that name. If that job has failed, rename the right table to %1$s, or free the name with DROP TABLE IF EXISTS %2$s"
              .formatted(missingTable.getName(), names.getFirst()));
    }
  }

  private static String formatPrefix(String tableName) {
    byte[] key = tableName.toLowerCase(Locale.ROOT).getBytes(StandardCharsets.UTF_8);
    return "_lineal_reserved_%016x_"
        .formatted(UUID.nameUUIDFromBytes(key).getLeastSignificantBits());
  }
}
