package io.lineal.functions.nested;

import static io.lineal.functions.catalog.FunctionProperties.TOTAL;

import io.lineal.core.column.ArrayColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.ColumnBuilder;
import io.lineal.core.column.LongColumnBuilder;
import io.lineal.core.column.ValueOrder;
import io.lineal.core.expression.Expression;
import io.lineal.core.type.DataType;
import io.lineal.core.type.TypeKind;
import io.lineal.functions.catalog.Binding;
import io.lineal.functions.catalog.FunctionFamily;
import io.lineal.functions.catalog.FunctionProperties.Trait;
import io.lineal.functions.catalog.Overload;
import io.lineal.functions.expression.EvaluationFrame;
import io.lineal.functions.expression.Node;
import io.lineal.functions.kernel.CallSite;
import io.lineal.functions.type.TypeCoercion;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Searches each row's map for a key, without copying a constant or dictionary-encoded map.
 *
 * @param returnsValue whether the result is the key's value instead of its presence
 */
record MapLookup(CallSite site, boolean returnsValue) implements Node {
  static void defineFunctions(FunctionFamily family) {
    defineLookup(family, "get_item(MAP<K, V>, K) -> V", true).resolveWith(MapLookup::bindSubscript);
    defineLookup(family, "element_at(MAP<K, V>, K) -> V", true)
        .requirePromotion()
        .addTryVariant("try_element_at");
    defineLookup(family, "map_contains_key(MAP<K, V>, K) -> BOOLEAN", false);
  }

  private static Overload defineLookup(
      FunctionFamily family, String signature, boolean returnsValue) {
    Overload overload =
        family
            .define(signature, TOTAL.with(Trait.PROPAGATES_NULL))
            .resolveWith(arguments -> bindLookup(arguments, returnsValue));
    overload.implementNode(site -> new MapLookup(site, returnsValue));
    return overload;
  }

  /** A subscript is cast to the key type, where the functions widen both. */
  private static @Nullable Binding bindSubscript(List<Expression> arguments) {
    DataType map = arguments.size() == 2 ? arguments.getFirst().type() : DataType.NULL;
    return map.kind() == TypeKind.MAP
        ? new Binding(List.of(map, map.getKeyType()), map.getValueType())
        : null;
  }

  private static @Nullable Binding bindLookup(List<Expression> arguments, boolean returnsValue) {
    if (arguments.size() != 2 || arguments.getFirst().type().kind() != TypeKind.MAP) {
      return null;
    }
    DataType map = arguments.getFirst().type();
    DataType key =
        TypeCoercion.findCommonTypeWithoutParsing(
            List.of(map.getKeyType(), arguments.get(1).type()));
    return key == null
        ? null
        : new Binding(
            List.of(DataType.createMap(key, map.getValueType()), key),
            returnsValue ? map.getValueType() : DataType.BOOLEAN);
  }

  @Override
  public Column evaluate(EvaluationFrame frame) {
    Column maps = site.getNode(0).evaluate(frame);
    Column searchKeys = site.getNode(1).evaluate(frame);
    ArrayColumn base = (ArrayColumn) Column.getBase(maps);
    Column keys = NestedFunctions.selectField(base.elements(), 0);
    Column values = NestedFunctions.selectField(base.elements(), 1);
    ColumnBuilder output = ColumnBuilder.create(site.resultType());
    for (int i = 0; i < frame.getRowCount(); i++) {
      int row = Column.getBaseRow(maps, i);
      int entry = base.offsets()[row];
      int end = base.offsets()[row + 1];
      while (entry < end
          && ValueOrder.compareValues(site.getType(1), keys, entry, searchKeys, i) != 0) {
        entry++;
      }
      if (base.isNull(row) || searchKeys.isNull(i) || (returnsValue && entry == end)) {
        output.appendNull();
      } else if (returnsValue) {
        output.appendRow(values, entry);
      } else {
        ((LongColumnBuilder) output).appendLong(entry < end ? 1 : 0);
      }
    }
    return output.build();
  }
}
