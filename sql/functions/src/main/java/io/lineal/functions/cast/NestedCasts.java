package io.lineal.functions.cast;

import io.lineal.core.column.ArrayColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.ColumnBuilder;
import io.lineal.core.column.StructColumn;
import io.lineal.core.type.DataType;
import io.lineal.core.type.TypeKind;
import io.lineal.functions.expression.EvaluationFrame;
import io.lineal.functions.expression.Node;
import io.lineal.functions.expression.Selections;
import io.lineal.functions.kernel.CallSite;
import io.lineal.functions.kernel.Kernel;
import io.lineal.functions.nested.MapFunctions;
import java.util.List;
import java.util.stream.IntStream;

/** Casts arrays, maps and structs element by element. */
final class NestedCasts {
  private NestedCasts() {}

  static Kernel createKernel(CallSite site) {
    List<Node> childCasts =
        IntStream.range(0, site.getType(0).children().size())
            .mapToObj(i -> createChildCast(site, i))
            .toList();
    return arguments -> {
      int rowCount = arguments.getRowCount();
      if (arguments.getColumn(0) instanceof StructColumn struct) {
        List<Column> fields =
            IntStream.range(0, childCasts.size())
                .mapToObj(i -> castChild(childCasts.get(i), struct.fields().get(i)))
                .toList();
        return new StructColumn(rowCount, fields, struct.nulls());
      }
      // Gathering drops the unreferenced elements, which must not raise errors.
      ArrayColumn array =
          (ArrayColumn)
              arguments.getColumn(0).gatherRows(Selections.selectAll(rowCount), 0, rowCount);
      Column elements =
          array.elements().rowCount() == 0
              ? ColumnBuilder.create(site.resultType().getElementType()).build()
              : castChild(childCasts.getFirst(), array.elements());
      ArrayColumn result = new ArrayColumn(rowCount, elements, array.offsets(), array.nulls());
      DataType target = site.resultType();
      boolean changesKeys =
          target.kind() == TypeKind.MAP
              && !target.getKeyType().equals(site.getType(0).getKeyType());
      if (!changesKeys) {
        return result;
      }
      return site.nullOnError()
          ? MapFunctions.nullifyInvalidMaps(target, result)
          : MapFunctions.checkKeys(target, result);
    };
  }

  private static Node createChildCast(CallSite site, int index) {
    return Casts.castNode(
        site,
        frame -> frame.getSlot(0),
        site.getType(0).children().get(index).type(),
        site.resultType().children().get(index).type());
  }

  private static Column castChild(Node cast, Column child) {
    EvaluationFrame frame = new EvaluationFrame(child.rowCount(), 1);
    frame.setSlot(0, child);
    return cast.evaluate(frame);
  }
}
