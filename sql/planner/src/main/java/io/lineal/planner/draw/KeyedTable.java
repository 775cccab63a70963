package io.lineal.planner.draw;

import com.google.common.base.Strings;
import io.lineal.core.expression.Expression;
import io.lineal.core.file.InputFile;
import io.lineal.core.table.Catalog;
import io.lineal.core.table.TableScan;
import io.lineal.core.type.Field;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.ExtendedTable;
import io.lineal.planner.logical.Lists;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A table whose schema ends with {@link InputFile#ROW_KEY_COLUMN}. A file is identified by the last
 * segment of the table's location and by its path from there, or from the first path of a list, so
 * a copy has the same keys.
 */
record KeyedTable(Catalog.Table table) implements ExtendedTable {
  /** Returns a number that differs between two tables only if their row keys are unrelated. */
  long getSourceId() {
    return computeSourceId(table.planScan(List.of(), Expressions.FALSE).location());
  }

  @Override
  public List<Field> getSchema() {
    return Lists.append(table.getSchema(), InputFile.ROW_KEY_COLUMN);
  }

  /** Only volatile calls read the key, so {@code pruningPredicate} never does. */
  @Override
  public TableScan planScan(List<Integer> columns, @Nullable Expression pruningPredicate) {
    TableScan scan = table.planScan(List.of(), pruningPredicate);
    return scan.withSchema(getSchema(), columns, scan.pruningPredicate())
        .mapFiles(file -> addFileHash(file, scan.location()));
  }

  private static InputFile addFileHash(InputFile file, String location) {
    String firstPath = location.replaceFirst(",(/|\\w+:/).*", "");
    String directory = firstPath.endsWith("/") ? firstPath : firstPath + "/";
    int prefixLength = Strings.commonPrefix(directory, file.uri()).lastIndexOf('/') + 1;
    // Without the steps to the parent, two files outside the directory could have one path.
    String path =
        directory.substring(prefixLength).replaceAll("[^/]+", "..")
            + file.uri().substring(prefixLength);
    long hash = KeyOrigins.hashValues(path, computeSourceId(location));
    // With one stride for all files, two files with close hashes would share most of their keys.
    // An odd stride keeps the keys of a file distinct.
    return file.addPartitionValue(InputFile.ROW_KEY_COLUMN.name(), Expressions.createBigint(hash))
        .addPartitionValue(InputFile.ROW_KEY_STRIDE, Expressions.createBigint(hash | 1));
  }

  private static long computeSourceId(String location) {
    return KeyOrigins.hashValues(location.replaceFirst("^.*/(?=[^/])", "").replace("/", ""));
  }
}
