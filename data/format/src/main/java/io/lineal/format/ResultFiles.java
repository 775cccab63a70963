package io.lineal.format;

import io.lineal.core.file.DataFile;
import io.lineal.core.file.FileFormat;
import io.lineal.core.file.InputFile;
import io.lineal.core.table.TableScan;
import io.lineal.core.task.TaskInput;
import io.lineal.core.task.TaskRange;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.storage.Store;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Reads query results, which may have duplicate column names and types that no table can hold. */
public final class ResultFiles {
  private ResultFiles() {}

  /** Returns the rows of {@code files}, in order, as task 0. */
  public static TaskInput open(Store store, List<Field> fields, List<DataFile> files) {
    List<InputFile> inputs =
        files.stream().map(file -> new InputFile(file.uri(), file.size(), null, Map.of())).toList();
    List<Integer> columns = IntStream.range(0, fields.size()).boxed().toList();
    TableScan scan =
        new TableScan(
            "result",
            "",
            null,
            FileFormat.PARQUET,
            Map.of(),
            renameByPosition(fields),
            Map.of(),
            inputs,
            columns,
            null);
    return FileScans.open(store, scan, 1, new TaskRange(0, 1));
  }

  /** Returns the schema of the files, in which every name is unique. */
  static List<Field> renameByPosition(List<Field> fields) {
    return IntStream.range(0, fields.size())
        .mapToObj(i -> new Field("c" + i, renameChildren(fields.get(i).type())))
        .toList();
  }

  private static DataType renameChildren(DataType type) {
    return switch (type.kind()) {
      case ARRAY, MAP -> DataType.createArray(renameChildren(type.getElementType()));
      case STRUCT -> DataType.createStruct(renameByPosition(type.children()));
      default -> type;
    };
  }
}
