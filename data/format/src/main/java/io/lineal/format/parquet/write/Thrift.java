package io.lineal.format.parquet.write;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;

/** Serializes Parquet's Thrift structures to memory. */
final class Thrift {
  /** One of the library's write methods, bound to its structure. */
  interface StructureWriter {
    void writeTo(OutputStream output) throws IOException;
  }

  private Thrift() {}

  static byte[] serializeStructure(StructureWriter writer) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try {
      writer.writeTo(output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toByteArray();
  }
}
