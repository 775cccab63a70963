package io.lineal.table.iceberg;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.ColumnDescription;
import io.lineal.core.table.PartitionField;
import io.lineal.core.table.PropertyChange;
import io.lineal.core.table.TableAlteration;
import io.lineal.core.table.TableDescription;
import io.lineal.core.table.WriteOrder;
import io.lineal.core.type.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.NullOrder;
import org.apache.iceberg.ReplaceSortOrder;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.UpdatePartitionSpec;
import org.apache.iceberg.UpdateProperties;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.expressions.Term;
import org.apache.iceberg.transforms.Transforms;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** Computes the metadata after one clause of ALTER TABLE with Iceberg's rules, without I/O. */
public final class TableAlterer {

  /** Spark refuses these, or takes them for commands such as a rollback. */
  private static final Set<String> RESERVED_KEYS =
      Set.of("cherry-pick-snapshot-id", "external", "location", "owner", "provider");

  private final String name;
  private final MemoryOperations operations;
  private final Table table;

  private TableAlterer(String name, TableMetadata metadata) {
    this.name = name;
    operations = new MemoryOperations(metadata);
    table = new BaseTable(operations, name);
  }

  public static TableMetadata applyAlteration(
      String name, TableMetadata metadata, TableAlteration alteration) {
    // A scan recognizes a moved table by the location of its metadata file.
    return TableChanges.keepLocation(
        TableChanges.applyUpdate(metadata, base -> alterMetadata(name, base, alteration)),
        metadata);
  }

  private static TableMetadata alterMetadata(
      String name, TableMetadata metadata, TableAlteration alteration) {
    TableAlterer alterer = new TableAlterer(name, metadata);
    try {
      alterer.commitAlteration(alteration);
    } catch (IllegalArgumentException | ValidationException e) {
      throw new LinealException(
          ErrorCode.SQL_INVALID, "Cannot alter table %s: %s".formatted(name, e.getMessage()), e);
    }
    if (!(alteration instanceof TableAlteration.ChangeProperties)) {
      NameMappings.checkNamesKept(name, metadata, alterer.operations.current());
      NameMappings.checkStaysReadable(name, metadata, alterer.operations.current());
    }
    return alterer.operations.current();
  }

  private void commitAlteration(TableAlteration alteration) {
    switch (alteration) {
      case TableAlteration.AddColumn add -> addColumn(add);
      case TableAlteration.DropColumn drop -> {
        if (!drop.ifExists() || findColumn(drop.path()) != null) {
          table.updateSchema().deleteColumn(getColumn(drop.path())).commit();
        }
      }
      case TableAlteration.RenameColumn rename ->
          table.updateSchema().renameColumn(getColumn(rename.path()), rename.newName()).commit();
      case TableAlteration.SetColumnType set ->
          setColumnType(getColumn(set.path()), convertType(set.path(), set.type()));
      case TableAlteration.SetColumnComment set ->
          table.updateSchema().updateColumnDoc(getColumn(set.path()), set.comment()).commit();
      case TableAlteration.SetNotNull set when set.isNotNull() ->
          table.updateSchema().requireColumn(getColumn(set.path())).commit();
      case TableAlteration.SetNotNull set ->
          table.updateSchema().makeColumnOptional(getColumn(set.path())).commit();
      case TableAlteration.MoveColumn move -> moveColumn(move.path(), move.predecessor());
      case TableAlteration.ChangeProperties change -> changeProperties(change.properties());
      case TableAlteration.ChangePartitionField change -> changePartitionField(change);
      case TableAlteration.SetWriteOrder set -> setWriteOrder(set);
    }
    checkFields(table.schema().asStruct());
  }

  private void addColumn(TableAlteration.AddColumn add) {
    List<String> parent = add.path().subList(0, add.path().size() - 1);
    table
        .updateSchema()
        .addColumn(
            parent.isEmpty() ? null : getColumn(parent),
            add.path().getLast(),
            convertType(add.path(), add.type()),
            add.comment())
        .commit();
  }

  /** The limit of a declared type, such as VARCHAR(5), ends with that type. */
  private void setColumnType(String column, Type type) {
    if (!type.isPrimitiveType()) {
      throw new IllegalArgumentException(
          "the type of %s cannot become a nested one; alter its fields instead".formatted(column));
    }
    table.updateSchema().updateColumn(column, type.asPrimitiveType()).commit();
    table
        .updateProperties()
        .remove(DeclaredTypes.getKey(table.schema().findField(column).fieldId()))
        .commit();
  }

  private void moveColumn(List<String> path, @Nullable String predecessor) {
    if (predecessor == null) {
      table.updateSchema().moveFirst(getColumn(path)).commit();
    } else {
      List<String> sibling = new ArrayList<>(path);
      sibling.set(path.size() - 1, predecessor);
      table.updateSchema().moveAfter(getColumn(path), getColumn(sibling)).commit();
    }
  }

  private void changeProperties(PropertyChange change) {
    Map<String, String> updates = new TreeMap<>(change.updates());
    updates.remove(
        TableProperties.FORMAT_VERSION, Integer.toString(operations.current().formatVersion()));
    Stream.concat(updates.keySet().stream(), change.removals().stream())
        .forEach(TableAlterer::checkKey);
    UpdateProperties update = table.updateProperties();
    updates.forEach(update::set);
    change.removals().forEach(update::remove);
    update.commit();
    new WritePlanner(name, operations.current()).checkWriteProperties(updates);
  }

  private static void checkKey(String key) {
    if (DefinitionChanges.isInternalProperty(key)
        || Stream.of(
                RESERVED_KEYS,
                TableDescription.DERIVED_PROPERTIES,
                TableProperties.RESERVED_PROPERTIES)
            .anyMatch(keys -> keys.contains(key))) {
      throw new LinealException(
          ErrorCode.SQL_UNSUPPORTED,
          "The table property '%s' is reserved, and cannot be changed".formatted(key));
    }
  }

  private void changePartitionField(TableAlteration.ChangePartitionField change) {
    UpdatePartitionSpec update = table.updateSpec();
    PartitionField removed = change.removed();
    if (removed != null && removed.isColumn() && findColumn(removed.source()) == null) {
      update.removeField(removed.getSourcePath());
    } else if (removed != null) {
      update.removeField(createTerm(removed));
    }
    if (change.added() != null) {
      update.addField(change.addedName(), createTerm(change.added()));
    }
    update.commit();
  }

  private void setWriteOrder(TableAlteration.SetWriteOrder set) {
    ReplaceSortOrder order = table.replaceSortOrder();
    for (WriteOrder.SortField field : set.sortFields()) {
      NullOrder nulls = field.nullsFirst() ? NullOrder.NULLS_FIRST : NullOrder.NULLS_LAST;
      order =
          field.descending()
              ? order.desc(createTerm(field.key()), nulls)
              : order.asc(createTerm(field.key()), nulls);
    }
    order.commit();
    if (set.distributionMode() != null) {
      table
          .updateProperties()
          .set(TableProperties.WRITE_DISTRIBUTION_MODE, set.distributionMode())
          .commit();
    }
  }

  private Term createTerm(PartitionField field) {
    return Expressions.transform(
        getColumn(field.source()), Transforms.fromString(field.transform().toString()));
  }

  /** Iceberg permits a struct without fields, and names that differ only in letter case. */
  private static void checkFields(Type.NestedType type) {
    if (type.fields().isEmpty()) {
      throw new IllegalArgumentException("a table or struct must keep at least one field");
    }
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    for (Types.NestedField field : type.fields()) {
      if (!names.add(field.name())) {
        throw new IllegalArgumentException("two columns would be named " + field.name());
      }
      if (field.type().isNestedType()) {
        checkFields(field.type().asNestedType());
      }
    }
  }

  /** Iceberg gives the nested fields their ids when it adds the column. */
  private static Type convertType(List<String> path, DataType type) {
    return IcebergColumns.createSchema(
            List.of(new ColumnDescription(path.getLast(), type, false, null)))
        .columns()
        .getFirst()
        .type();
  }

  /** Returns the dotted name in the table's letter case. */
  private @Nullable String findColumn(List<String> path) {
    Types.NestedField field = table.schema().caseInsensitiveFindField(String.join(".", path));
    return field == null ? null : table.schema().findColumnName(field.fieldId());
  }

  private String getColumn(List<String> path) {
    String column = findColumn(path);
    if (column == null) {
      throw new LinealException(
          ErrorCode.SQL_INVALID,
          "Column '%s' does not exist in table %s".formatted(String.join(".", path), name));
    }
    return column;
  }
}
