package io.lineal.functions.cast;

import io.lineal.core.type.DataType;
import io.lineal.core.type.IntervalField;
import io.lineal.functions.kernel.CallSite;
import io.lineal.functions.kernel.Kernel;
import io.lineal.functions.kernel.Kernels;
import io.lineal.functions.numeric.Numbers;
import java.math.BigDecimal;

/** Casts an interval to a count of its last field. */
final class IntervalCasts {
  private static final int MICROS_SCALE = 6;

  private IntervalCasts() {}

  static Kernel createKernel(CallSite site) {
    DataType target = site.resultType();
    IntervalField last = IntervalField.listFields(site.getType(0)).getLast();
    if (target.isIntegral()) {
      return Kernels.computeLong(row -> Numbers.checkRange(row, row.getLong(0) / last.getUnit()));
    }
    return Kernels.computeObject(
        row ->
            Numbers.fitDecimal(
                last == IntervalField.SECOND
                    ? BigDecimal.valueOf(row.getLong(0), MICROS_SCALE)
                    : BigDecimal.valueOf(row.getLong(0) / last.getUnit()),
                target));
  }
}
