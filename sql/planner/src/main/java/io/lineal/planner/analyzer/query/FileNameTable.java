package io.lineal.planner.analyzer.query;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.file.InputFile;
import io.lineal.core.table.Catalog;
import io.lineal.core.table.TableScan;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.planner.logical.ExtendedTable;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode.Scan;
import io.lineal.planner.parser.SqlErrors;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** A table with a further column, for {@code input_file_name()}, that is constant in each file. */
public record FileNameTable(Catalog.Table table, Function<InputFile, String> fileNamer)
    implements ExtendedTable {
  static final String FUNCTION_NAME = "input_file_name";

  /** The name of the hidden column. */
  static final String CALL_TEXT = FUNCTION_NAME + "()";

  /** Iceberg's metadata column with the same value. */
  private static final String COLUMN_NAME = "_file";

  private static final Pattern MENTION =
      Pattern.compile("(?i)" + FUNCTION_NAME + "|\\b" + COLUMN_NAME + "\\b");

  /**
   * Adds the column, which no name or star selects, if {@code select} reads one table and its text
   * mentions the function. The plan of the FROM clause is fixed before any call is analyzed.
   */
  public static Relation addColumn(Relation input, SqlNode select, QueryContext context) {
    if (!(input.plan() instanceof Scan scan)
        || !MENTION.matcher(context.source().getText(SqlErrors.getPosition(select))).find()) {
      return input;
    }
    Function<InputFile, String> fileNamer = scan.table().findFileNamer();
    if (fileNamer == null) {
      return input;
    }
    ColumnReference column = context.registry().createColumn(CALL_TEXT, DataType.STRING, List.of());
    return new Relation(
        new Scan(
            scan.name(),
            new FileNameTable(scan.table(), fileNamer),
            Lists.append(scan.fields(), scan.table().getSchema().size()),
            Lists.append(scan.columns(), column)),
        Lists.append(
            input.namedColumns(), new NamedColumn(null, CALL_TEXT, column).restrictToQualified()));
  }

  public static boolean isFileName(NamedColumn named) {
    return named.qualifiedOnly() && named.qualifier() == null && named.name().equals(CALL_TEXT);
  }

  /** Returns null unless {@code names} is {@code _file}, and the scope has the file's name. */
  static @Nullable Expression findMetadataColumn(List<String> names, Scope scope) {
    boolean isOfTable =
        names.size() == 1
            || (names.size() == 2
                && scope.columns().stream()
                    .anyMatch(column -> names.getFirst().equalsIgnoreCase(column.qualifier())));
    return isOfTable && names.getLast().equalsIgnoreCase(COLUMN_NAME)
        ? scope.columns().stream()
            .filter(FileNameTable::isFileName)
            .map(NamedColumn::column)
            .findFirst()
            .orElse(null)
        : null;
  }

  static Expression resolveCall(FunctionAnalyzer call) {
    if (!call.call().arguments().isEmpty()) {
      throw SqlErrors.createInvalid(call.node(), "input_file_name takes no arguments");
    }
    return call.analyzer().scope().columns().stream()
        .filter(FileNameTable::isFileName)
        .map(NamedColumn::column)
        .findFirst()
        .orElseThrow(
            () ->
                SqlErrors.createUnsupported(
                    call.node(),
                    "input_file_name() outside a SELECT whose FROM clause is one uncached table of data files"));
  }

  @Override
  public List<Field> getSchema() {
    return Lists.append(table.getSchema(), InputFile.NAME_COLUMN);
  }

  @Override
  public TableScan planScan(List<Integer> columns, @Nullable Expression pruningPredicate) {
    TableScan scan =
        table.planScan(List.of(), AddressedTable.selectConjuncts(pruningPredicate, table));
    return scan.withSchema(getSchema(), columns, pruningPredicate)
        .mapFiles(
            file ->
                file.addPartitionValue(
                    InputFile.NAME_COLUMN.name(),
                    new Expression.Literal(fileNamer.apply(file), DataType.STRING)));
  }
}
