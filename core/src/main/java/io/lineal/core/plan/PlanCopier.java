package io.lineal.core.plan;

import io.lineal.core.expression.Expression;
import io.lineal.core.table.TableScan;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.Objects;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Copies parts of a plan by their record components, so that a new operator needs no case here. */
public final class PlanCopier {
  private final UnaryOperator<TableScan> scanReplacer;
  private final IntUnaryOperator stageIdReplacer;

  private PlanCopier(UnaryOperator<TableScan> scanReplacer, IntUnaryOperator stageIdReplacer) {
    this.scanReplacer = scanReplacer;
    this.stageIdReplacer = stageIdReplacer;
  }

  public static <T> T replaceScans(T part, UnaryOperator<TableScan> replacer) {
    return new PlanCopier(replacer, IntUnaryOperator.identity()).copyPart(part);
  }

  /** Replaces a stage's own id, and each component {@code stageId} or {@code *StageId} but 0. */
  public static <T> T replaceStageIds(T part, IntUnaryOperator replacer) {
    return new PlanCopier(UnaryOperator.identity(), replacer).copyPart(part);
  }

  @SuppressWarnings("unchecked") // A copy has the class or the interface of its original.
  private <T> T copyPart(T part) {
    return (T) Objects.requireNonNull(copyValue(part));
  }

  private @Nullable Object copyValue(@Nullable Object value) {
    return switch (value) {
      case List<?> elements -> elements.stream().map(this::copyValue).toList();
      case TableScan scan -> scanReplacer.apply(scan);
      case Record record when isCopied(record) -> copyRecord(record);
      case null, default -> value;
    };
  }

  private static boolean isCopied(Record record) {
    return !(record instanceof Expression)
        && record.getClass().getPackageName().equals(PlanCopier.class.getPackageName());
  }

  private Object copyRecord(Record record) {
    RecordComponent[] components = record.getClass().getRecordComponents();
    Class<?>[] types = new Class<?>[components.length];
    @Nullable Object[] arguments = new Object[components.length];
    try {
      for (int index = 0; index < components.length; index++) {
        types[index] = components[index].getType();
        Object value = components[index].getAccessor().invoke(record);
        arguments[index] =
            value instanceof Integer id && id != 0 && isStageId(components[index])
                ? Integer.valueOf(stageIdReplacer.applyAsInt(id))
                : copyValue(value);
      }
      return record.getClass().getConstructor(types).newInstance(arguments);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("Cannot copy the record " + record.getClass(), e);
    }
  }

  private static boolean isStageId(RecordComponent component) {
    String name = component.getName();
    return name.equals("stageId")
        || name.endsWith("StageId")
        || (name.equals("id") && component.getDeclaringRecord() == StagePlan.class);
  }
}
