package io.lineal.functions.json;

import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.ColumnBuilder;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.StructColumn;
import io.lineal.core.expression.Expression;
import io.lineal.core.type.DataType;
import io.lineal.functions.expression.EvaluationFrame;
import io.lineal.functions.expression.Node;
import io.lineal.functions.expression.SharedNode;
import io.lineal.functions.kernel.CallSite;
import io.lineal.functions.kernel.CompiledArgument;
import io.lineal.functions.kernel.KernelNode;
import io.lineal.functions.kernel.Kernels;
import io.lineal.functions.kernel.Slice;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Evaluates paths on one document in few passes. Its column is a struct with a field per path. */
final class PathLookups implements Node {
  private final Node document;
  private final boolean keepsLastDuplicate;
  private final List<PathTree> passes = new ArrayList<>();
  private int pathCount;

  private PathLookups(Node document, boolean keepsLastDuplicate) {
    this.document = document;
    this.keepsLastDuplicate = keepsLastDuplicate;
  }

  /** Returns the node of one call. All calls with a literal path share their document's passes. */
  static Node createNode(
      CallSite site, Function<String, @Nullable JsonPath> pathParser, boolean keepsLastDuplicate) {
    if (site.arguments().get(1) instanceof Expression.Literal(String path, _) && path != null) {
      SharedNode shared =
          site.context()
              .shareNode(
                  List.of(site.name(), site.arguments().getFirst()),
                  () -> new PathLookups(site.getNode(0), keepsLastDuplicate));
      int index = ((PathLookups) shared.expression()).addPath(pathParser.apply(path));
      return frame -> ((StructColumn) shared.evaluate(frame).flatten()).fields().get(index);
    }
    CompiledArgument<PathLookups> lookups =
        new CompiledArgument<>(
            site,
            1,
            path -> {
              PathLookups lookup = new PathLookups(site.getNode(0), keepsLastDuplicate);
              lookup.addPath(pathParser.apply(path));
              return lookup;
            });
    return new KernelNode(
        site,
        Kernels.computeObject(row -> lookups.getValue(row).findResults(row.getSlice(0))[0]),
        false);
  }

  @Override
  public Column evaluate(EvaluationFrame frame) {
    BytesColumn documents = (BytesColumn) document.evaluate(frame).flatten();
    List<ColumnBuilder> fields =
        Stream.generate(() -> ColumnBuilder.create(DataType.STRING)).limit(pathCount).toList();
    Slice slice = new Slice();
    for (int row = 0; row < documents.rowCount(); row++) {
      @Nullable String[] results =
          documents.isNull(row)
              ? new String[pathCount]
              : findResults(slice.setValue(documents, row));
      for (int i = 0; i < pathCount; i++) {
        JavaValues.appendValue(DataType.STRING, fields.get(i), results[i]);
      }
    }
    return new StructColumn(
        documents.rowCount(), fields.stream().<Column>map(ColumnBuilder::build).toList(), null);
  }

  /** Returns the index of the result. A malformed path, which is null, matches nothing. */
  private int addPath(@Nullable JsonPath path) {
    if (path != null && passes.stream().noneMatch(pass -> pass.tryAddPath(path, pathCount))) {
      passes.add(new PathTree(keepsLastDuplicate));
      passes.getLast().tryAddPath(path, pathCount);
    }
    return pathCount++;
  }

  private @Nullable String[] findResults(Slice json) {
    @Nullable String[] results = new String[pathCount];
    for (PathTree pass : passes) {
      try {
        JsonText.LOOKUP.convertDocument(
            json,
            parser -> {
              pass.collectResults(parser, results);
              return null;
            });
      } catch (IOException malformedDocument) {
        Arrays.fill(results, null);
        break;
      }
    }
    return results;
  }
}
