package io.lineal.functions.aggregate;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps the input of a sketch that is large when empty, until it has {@code maxInputBytes}. */
final class DeferredSketch {
  private static final int INPUT_OVERHEAD_BYTES = 48;

  private final Supplier<Sketch> factory;
  private final int maxInputBytes;
  private final List<Consumer<Sketch>> inputs = new ArrayList<>();
  private int inputBytes;
  private @Nullable Sketch sketch;

  DeferredSketch(Supplier<Sketch> factory, int maxInputBytes) {
    this.factory = factory;
    this.maxInputBytes = maxInputBytes;
  }

  Sketch toSketch() {
    return new Sketch(
        value -> addInput(target -> target.updater().accept(value), 0),
        bytes -> addInput(target -> target.merger().accept(bytes), bytes.length),
        () -> (sketch != null ? sketch : createSketch()).encoder().get(),
        () -> sketch != null ? sketch.size().getAsInt() : inputBytes);
  }

  private void addInput(Consumer<Sketch> input, int byteCount) {
    if (sketch != null) {
      input.accept(sketch);
      return;
    }
    inputs.add(input);
    inputBytes += INPUT_OVERHEAD_BYTES + byteCount;
    if (inputBytes > maxInputBytes) {
      sketch = createSketch();
      inputs.clear();
    }
  }

  private Sketch createSketch() {
    Sketch created = factory.get();
    inputs.forEach(input -> input.accept(created));
    return created;
  }
}
