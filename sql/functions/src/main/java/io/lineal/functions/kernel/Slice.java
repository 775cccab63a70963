package io.lineal.functions.kernel;

import io.lineal.core.Heap;
import io.lineal.core.column.BytesColumn;
import io.lineal.core.text.TextBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * A reusable view of {@code bytes[start .. end)}. A kernel may narrow it within the current row.
 */
public final class Slice {
  public byte[] bytes = new byte[0];
  public int start;
  public int end;

  public static Slice wrapBytes(byte[] bytes) {
    return new Slice().setRange(bytes, 0, bytes.length);
  }

  public Slice setRange(byte[] newBytes, int newStart, int newEnd) {
    bytes = newBytes;
    start = newStart;
    end = newEnd;
    return this;
  }

  public Slice setValue(BytesColumn column, int row) {
    return setRange(column.bytes(), column.offsets()[row], column.offsets()[row + 1]);
  }

  public int getLength() {
    return end - start;
  }

  public byte[] copyBytes() {
    return Heap.convertValue(getLength(), () -> Arrays.copyOfRange(bytes, start, end));
  }

  public void appendTo(TextBuffer output) {
    output.appendBytes(bytes, start, end);
  }

  public boolean hasSameBytes(byte[] other) {
    return Arrays.equals(bytes, start, end, other, 0, other.length);
  }

  @Override
  public String toString() {
    return Heap.convertValue(
        getLength(), () -> new String(bytes, start, end - start, StandardCharsets.UTF_8));
  }
}
