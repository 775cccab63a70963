package io.lineal.core.column;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.type.DataType;
import org.junit.jupiter.api.Test;

class JavaValuesTest {
  @Test
  void refusesAnArrayWhoseDecimalsExceedTheHeap() {
    // A wide decimal takes over 90 bytes as Java objects.
    int elementCount = (int) (Runtime.getRuntime().maxMemory() / 90);
    Column elements =
        new ConstantColumn(elementCount, new Int128Column(1, new long[] {5}, new long[] {7}, null));
    Column array = new ArrayColumn(1, elements, new int[] {0, elementCount}, null);
    DataType type = DataType.createArray(DataType.createDecimal(38, 2));

    assertThatThrownBy(() -> JavaValues.getValue(type, array, 0))
        .hasFieldOrPropertyWithValue("code", ErrorCode.OUT_OF_MEMORY);
  }
}
