package io.lineal.functions.catalog;

import io.lineal.core.type.DataType;
import java.util.List;

/** Creates the accumulator of an aggregate overload. */
public interface AggregateFactory {
  /** An accumulator that describes its state columns. */
  interface TypedAccumulator extends Accumulator {
    List<DataType> getStateTypes();
  }

  /** With {@code nullOnError}, a group whose result overflows gives NULL. */
  TypedAccumulator createAccumulator(Binding binding, boolean nullOnError);
}
