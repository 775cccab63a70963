package io.lineal.functions.cast;

import io.lineal.core.expression.Expression;
import io.lineal.core.time.Dates;
import io.lineal.core.time.ZoneConverter;
import io.lineal.core.type.TypeKind;
import io.lineal.functions.kernel.CallSite;
import io.lineal.functions.type.TypeCoercion;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The words that Spark accepts as a date or timestamp in a constant, but not in a column. */
final class NamedTimes {
  private static final List<String> DAY_NAMES = List.of("yesterday", "today", "tomorrow");

  private NamedTimes() {}

  /** Returns the result of the cast at {@code site}, or null unless it converts such a word. */
  static @Nullable Long findValue(CallSite site) {
    if (!TypeCoercion.isDateTime(site.resultType())
        || !(site.arguments().getFirst() instanceof Expression.Literal(String text, _))
        || text == null) {
      return null;
    }
    String name = text.trim().toLowerCase(Locale.ROOT);
    if (name.equals("epoch")) {
      return 0L;
    }
    boolean isNow = name.equals("now");
    if (!isNow && !DAY_NAMES.contains(name)) {
      return null;
    }
    ZoneConverter zone = new ZoneConverter(site.environment().timeZone());
    long now = site.environment().submitTimeMicros();
    long day = Dates.toEpochDay(zone.toLocal(now)) + (isNow ? 0 : DAY_NAMES.indexOf(name) - 1);
    if (site.resultType().kind() == TypeKind.DATE) {
      return day;
    }
    long local = isNow ? zone.toLocal(now) : day * Dates.MICROS_PER_DAY;
    return site.resultType().kind() == TypeKind.TIMESTAMP ? zone.toInstant(local, now) : local;
  }
}
