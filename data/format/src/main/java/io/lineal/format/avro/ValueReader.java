package io.lineal.format.avro;

import io.lineal.core.column.ColumnBuilder;
import java.io.IOException;
import org.apache.avro.io.Decoder;

/** Appends the next Avro value to a builder. */
interface ValueReader {
  void readValue(Decoder decoder, ColumnBuilder builder) throws IOException;
}
