package io.lineal.execution.key;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.column.BytesColumnBuilder;
import io.lineal.core.column.Column;
import io.lineal.core.column.LongColumnBuilder;
import io.lineal.core.column.Page;
import io.lineal.core.type.DataType;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyLookupTest {
  private static final List<DataType> TYPES = List.of(DataType.BIGINT, DataType.STRING);

  /** This many keys include some whose 32-bit hashes are equal, and many with equal tags. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void separatesKeysWithEqualHashes(int varyingColumn) {
    int keyCount = 400_000;
    KeyTable table = new KeyTable(TYPES);
    KeyLookup lookup = new KeyLookup(TYPES);
    Page keys = createKeys(0, keyCount, varyingColumn);
    int[] addedIds = new int[keyCount];
    int[] foundIds = new int[keyCount];
    assertThat(Arrays.stream(new RowHasher(TYPES).computeTableHashes(keys)).distinct().count())
        .isLessThan(keyCount);

    lookup.addGroups(table, keys, addedIds);
    lookup.findGroups(table, keys, foundIds);

    assertThat(table.getGroupCount()).isEqualTo(keyCount);
    assertThat(Arrays.mismatch(foundIds, addedIds)).isEqualTo(-1);
    lookup.findGroups(table, createKeys(keyCount, keyCount, varyingColumn), foundIds);
    assertThat(Arrays.stream(foundIds).distinct()).containsExactly(-1);
  }

  private static Page createKeys(int first, int count, int varyingColumn) {
    LongColumnBuilder numbers = new LongColumnBuilder();
    BytesColumnBuilder strings = new BytesColumnBuilder();
    for (long key = first; key < first + count; key++) {
      numbers.appendLong(varyingColumn == 0 ? Hashes.mix(key) : 0);
      strings.appendString("a common prefix " + (varyingColumn == 1 ? key : 0));
    }
    return new Page(count, new Column[] {numbers.build(), strings.build()});
  }
}
