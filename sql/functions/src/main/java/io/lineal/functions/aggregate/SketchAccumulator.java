package io.lineal.functions.aggregate;

import io.lineal.core.column.Column;
import io.lineal.core.column.ColumnBuilder;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.Page;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.type.DataType;
import io.lineal.functions.catalog.Binding;
import io.lineal.functions.expression.Selections;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.datasketches.common.SketchesException;
import org.jspecify.annotations.Nullable;

/** Keeps one {@link Sketch} per group. A state is its bytes and the aggregate's option. */
final class SketchAccumulator extends GroupedAccumulator {
  private static final int OBJECT_BYTES = 256;

  private final Function<@Nullable Object, Sketch> factory;
  private final boolean readsSketches;
  private final ConstantArgument option;
  private @Nullable Sketch[] sketches = new Sketch[0];
  private long sketchBytes;

  /**
   * @param factory takes the optional second argument
   * @param readsSketches whether the first argument has sketches instead of values
   */
  SketchAccumulator(
      Binding binding, Function<@Nullable Object, Sketch> factory, boolean readsSketches) {
    super(binding);
    this.factory = factory;
    this.readsSketches = readsSketches;
    option = new ConstantArgument(binding);
  }

  @Override
  void resizeGroups(int newCapacity) {
    sketches = Arrays.copyOf(sketches, newCapacity);
  }

  @Override
  void clearGroups(int groupCount) {
    Arrays.fill(sketches, 0, groupCount, null);
    sketchBytes = 0;
  }

  @Override
  void accumulateInput(int[] groupIds, Page arguments) {
    addRows(groupIds, arguments, getInputType(), readsSketches);
  }

  @Override
  void accumulateStates(int[] groupIds, Page states) {
    addRows(groupIds, states, DataType.BINARY, true);
  }

  private void addRows(int[] groupIds, Page page, DataType type, boolean hasSketches) {
    option.recordValue(page, 1);
    // A string is hashed by its bytes; decoding would make all invalid sequences equal.
    DataType valueType = type.equals(DataType.STRING) ? DataType.BINARY : type;
    translateErrors(
        () -> {
          for (int row = 0; row < page.rowCount(); row++) {
            Object value = JavaValues.getValue(valueType, page.getColumn(0), row);
            // A NULL value still creates an empty sketch, as in Spark.
            if (value != null || !hasSketches) {
              addValue(groupIds[row], value, hasSketches);
            }
          }
        });
  }

  private static void translateErrors(Runnable action) {
    try {
      action.run();
    } catch (SketchesException | IllegalArgumentException | IndexOutOfBoundsException e) {
      throw new LinealException(
          ErrorCode.INVALID_FUNCTION_ARGUMENT,
          "An argument of a sketch aggregate is invalid: " + e.getMessage(),
          e);
    }
  }

  private void addValue(int group, @Nullable Object value, boolean isSketch) {
    Sketch sketch = sketches[group];
    if (sketch == null) {
      sketch = factory.apply(option.getValue());
      sketches[group] = sketch;
      sketchBytes += OBJECT_BYTES;
    } else {
      sketchBytes -= sketch.size().getAsInt();
    }
    if (isSketch) {
      sketch.merger().accept((byte[]) value);
    } else if (value != null) {
      sketch.updater().accept(value);
    }
    sketchBytes += sketch.size().getAsInt();
  }

  @Override
  public List<DataType> getStateTypes() {
    return option.appendStateType(List.of(DataType.BINARY));
  }

  @Override
  public Page convertToStates(Page arguments) {
    if (readsSketches) {
      return option.convertToStates(List.of(arguments.getColumn(0)), arguments);
    }
    SketchAccumulator rows = new SketchAccumulator(binding, factory, false);
    rows.addInput(arguments.rowCount(), Selections.selectAll(arguments.rowCount()), arguments);
    return rows.getStates(0, arguments.rowCount());
  }

  @Override
  public Page getStates(int firstGroup, int count) {
    return option.createStates(List.of(encodeSketches(firstGroup, count, Sketch::stateEncoder)));
  }

  @Override
  public Column getResults(int firstGroup, int count) {
    return encodeSketches(firstGroup, count, Sketch::encoder);
  }

  private Column encodeSketches(
      int firstGroup, int count, Function<Sketch, Supplier<byte[]>> encoder) {
    ColumnBuilder output = ColumnBuilder.create(DataType.BINARY);
    // A deferred sketch first reads its input here.
    translateErrors(
        () -> {
          for (int group = firstGroup; group < firstGroup + count; group++) {
            Sketch sketch = sketches[group];
            JavaValues.appendValue(
                DataType.BINARY, output, sketch == null ? null : encoder.apply(sketch).get());
          }
        });
    return output.build();
  }

  @Override
  public long getRetainedBytes() {
    return sketchBytes + (long) Long.BYTES * sketches.length;
  }
}
