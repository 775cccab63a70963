package io.lineal.functions.scalar;

import static io.lineal.functions.catalog.FunctionProperties.FALLIBLE;

import io.lineal.core.expression.Expression;
import io.lineal.core.time.Dates;
import io.lineal.core.time.ZoneConverter;
import io.lineal.core.type.DataType;
import io.lineal.core.type.IntervalField;
import io.lineal.core.type.TypeKind;
import io.lineal.functions.cast.Casts;
import io.lineal.functions.catalog.Binding;
import io.lineal.functions.catalog.FunctionFamily;
import io.lineal.functions.catalog.Overload;
import io.lineal.functions.expression.ConstantNode;
import io.lineal.functions.expression.Node;
import io.lineal.functions.kernel.Arguments;
import io.lineal.functions.kernel.CallSite;
import io.lineal.functions.kernel.Kernel;
import io.lineal.functions.kernel.KernelNode;
import io.lineal.functions.kernel.Kernels;
import io.lineal.functions.numeric.IntegerArithmetic;
import io.lineal.functions.numeric.Numbers;
import io.lineal.functions.type.TypeCoercion;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Arithmetic on dates, timestamps and intervals. */
final class DateTimeOperators {
  private static final String DAY_TIME = "INTERVAL_DAY_TIME";
  private static final String YEAR_MONTH = "INTERVAL_YEAR_MONTH";
  private static final Map<String, String> TRY_NAMES =
      Map.of("+", "try_add", "-", "try_subtract", "*", "try_multiply", "/", "try_divide");
  private static final DataType DAYS =
      IntervalField.createType(IntervalField.DAY, IntervalField.DAY);
  private static final Kernel SUBTRACT_DATES =
      Kernels.computeLong(
          row -> Math.multiplyExact(row.getLong(0) - row.getLong(1), Dates.MICROS_PER_DAY));

  /** Adds {@code amount}, which is negated for a subtraction, to a date or timestamp. */
  private interface Shift {
    long shiftValue(Arguments row, long value, long amount);
  }

  private DateTimeOperators() {}

  static void defineFunctions(FunctionFamily family) {
    // These come first, because they are also the overloads for an untyped NULL.
    IntervalOperators.defineFunctions(family);
    defineOperator(family, "-", "DATE", "DATE", DAYS.toString()).implementKernel(SUBTRACT_DATES);
    family
        .define("-(TIMESTAMP or TIMESTAMP_NTZ, the same) -> " + DAY_TIME, FALLIBLE)
        .addTryVariant("try_subtract")
        .resolveWith(DateTimeOperators::bindTimestampDifference)
        .implementPerCall(
            site ->
                site.getType(0).equals(DataType.TIMESTAMP_NTZ)
                    ? IntegerArithmetic.SUBTRACT
                    : Kernels.computeLong(
                        row ->
                            Math.subtractExact(
                                row.getZone().toLocal(row.getLong(0)),
                                row.getZone().toLocal(row.getLong(1)))));
    defineShift(family, "DATE", "INT", (row, date, days) -> Numbers.checkRange(row, date + days));
    defineShift(
        family,
        "TIMESTAMP",
        DAY_TIME,
        (row, instant, micros) -> addDayTime(row.getZone(), instant, micros));
    defineShift(
        family, "TIMESTAMP_NTZ", DAY_TIME, (_, local, micros) -> Math.addExact(local, micros));
    defineShift(family, "DATE", YEAR_MONTH, (_, date, months) -> Dates.addMonths(date, months));
    defineShift(
        family,
        "TIMESTAMP",
        YEAR_MONTH,
        (row, instant, months) ->
            row.getZone()
                .toInstant(Dates.addMonthsToTime(row.getZone().toLocal(instant), months), instant));
    defineShift(
        family,
        "TIMESTAMP_NTZ",
        YEAR_MONTH,
        (_, local, months) -> Dates.addMonthsToTime(local, months));
    // With an interval that has a time field, a date becomes a TIMESTAMP.
    defineShift(
        family,
        "DATE",
        DAYS.toString(),
        (row, date, micros) -> Numbers.checkRange(row, date + micros / Dates.MICROS_PER_DAY));
    defineStringOperands(family);
  }

  /** Unlike in a comparison, TIMESTAMP_NTZ takes precedence over TIMESTAMP. */
  private static @Nullable Binding bindTimestampDifference(List<Expression> operands) {
    List<DataType> types = operands.stream().map(Expression::type).toList();
    DataType common =
        types.contains(DataType.TIMESTAMP_NTZ) ? DataType.TIMESTAMP_NTZ : DataType.TIMESTAMP;
    return types.size() == 2 && types.contains(common)
        ? new Binding(List.of(common, common), DataType.INTERVAL_DAY_TIME)
        : null;
  }

  /** Whole days are calendar days, so they keep the local time across an offset change. */
  private static long addDayTime(ZoneConverter zone, long instant, long micros) {
    long timeMicros = micros % Dates.MICROS_PER_DAY;
    return Math.addExact(
        zone.toInstant(Math.addExact(zone.toLocal(instant), micros - timeMicros), instant),
        timeMicros);
  }

  static Overload defineOperator(
      FunctionFamily family, String name, String left, String right, String result) {
    Overload overload =
        family.define(name + "(" + left + ", " + right + ") -> " + result, FALLIBLE);
    // Spark reads no string operand as an interval, whose unit would be a guess.
    if (left.startsWith("INTERVAL")) {
      overload.requireLosslessCasts(0);
    }
    if (right.startsWith("INTERVAL")) {
      overload.requireLosslessCasts(1);
    }
    String tryName = TRY_NAMES.get(name);
    return (tryName == null ? overload : overload.addTryVariant(tryName))
        .requireWidening()
        .refuseTypes(TypeCoercion::areUntypedOperands);
  }

  private static void defineShift(FunctionFamily family, String type, String amount, Shift shift) {
    boolean addsMicros = amount.equals(DAY_TIME);
    Kernel sum = Kernels.computeLong(row -> shift.shiftValue(row, row.getLong(0), row.getLong(1)));
    Kernel difference =
        Kernels.computeLong(
            row -> shift.shiftValue(row, row.getLong(0), Math.negateExact(row.getLong(1))));
    // Spark adds an untyped NULL as a day-time interval, so a date becomes a TIMESTAMP.
    Predicate<List<DataType>> addsNullToDate =
        types -> type.equals("DATE") && types.contains(DataType.NULL);
    // Spark refuses a string beside months, since it could denote a date or a timestamp.
    Predicate<List<DataType>> shiftsString =
        types -> amount.equals(YEAR_MONTH) && types.contains(DataType.STRING);
    defineOperator(family, "+", type, amount, type)
        .refuseTypes(addsNullToDate.or(shiftsString))
        .implementPerCall(site -> addsMicros && hasFixedOffset(site) ? IntegerArithmetic.ADD : sum);
    defineOperator(family, "+", amount, type, type)
        .refuseTypes(addsNullToDate.or(shiftsString))
        .implementKernel(
            Kernels.computeLong(row -> shift.shiftValue(row, row.getLong(1), row.getLong(0))));
    defineOperator(family, "-", type, amount, type)
        .refuseTypes(shiftsString)
        .implementPerCall(
            site -> addsMicros && hasFixedOffset(site) ? IntegerArithmetic.SUBTRACT : difference);
  }

  private static boolean hasFixedOffset(CallSite site) {
    return site.resultType().kind() == TypeKind.TIMESTAMP_NTZ
        || site.environment().timeZone().getRules().isFixedOffset();
  }

  /** Beside a date a string is a date, and a string that an interval shifts stays a string. */
  private static void defineStringOperands(FunctionFamily family) {
    defineOperator(family, "-", "STRING", "DATE", DAYS.toString())
        .implementNode(
            site -> createWithParsedOperand(site, 0, DataType.DATE, DAYS, SUBTRACT_DATES));
    defineOperator(family, "-", "DATE", "STRING", DAYS.toString())
        .implementNode(
            site -> createWithParsedOperand(site, 1, DataType.DATE, DAYS, SUBTRACT_DATES));
    defineOperator(family, "+", "STRING", DAY_TIME, "STRING")
        .implementNode(site -> createStringShift(site, 0, 1));
    defineOperator(family, "+", DAY_TIME, "STRING", "STRING")
        .implementNode(site -> createStringShift(site, 1, 1));
    defineOperator(family, "-", "STRING", DAY_TIME, "STRING")
        .implementNode(site -> createStringShift(site, 0, -1));
  }

  private static Node createStringShift(CallSite site, int stringIndex, int sign) {
    Kernel shift =
        Kernels.computeLong(
            row ->
                addDayTime(
                    row.getZone(),
                    row.getLong(stringIndex),
                    Math.multiplyExact(row.getLong(1 - stringIndex), sign)));
    Node shifted =
        createWithParsedOperand(site, stringIndex, DataType.TIMESTAMP, DataType.TIMESTAMP, shift);
    return Casts.castNode(site, shifted, DataType.TIMESTAMP, DataType.STRING);
  }

  static Node createWithParsedOperand(
      CallSite site, int index, DataType operandType, DataType resultType, Kernel kernel) {
    List<Expression> operands = new ArrayList<>(site.arguments());
    List<Node> nodes = new ArrayList<>(site.nodes());
    operands.set(
        index, new Expression.Call("cast", List.of(operands.get(index)), operandType, null));
    Node parsed = Casts.castNode(site, site.getNode(index), DataType.STRING, operandType);
    nodes.set(index, site.isConstant(index) ? new ConstantNode(parsed) : parsed);
    return new CallSite(
            site.name(),
            operands,
            nodes,
            resultType,
            site.environment(),
            site.nullOnError(),
            site.context())
        .createShortCircuit(resultType.isNumeric(), call -> new KernelNode(call, kernel, false));
  }
}
