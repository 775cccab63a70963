package io.lineal.table.scan;

import io.lineal.core.column.JavaValues;
import io.lineal.core.expression.Expression;
import io.lineal.core.table.Catalog;
import io.lineal.core.table.TableRead;
import io.lineal.core.table.TableScan;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.format.InlineFile;
import io.lineal.format.deletes.DeleteFileReader;
import io.lineal.storage.Store;
import io.lineal.table.iceberg.IcebergErrors;
import io.lineal.table.iceberg.IcebergSchemas;
import io.lineal.table.iceberg.IcebergValues;
import io.lineal.table.iceberg.Manifests;
import io.lineal.table.iceberg.MarkerProperties;
import io.lineal.table.iceberg.Relocation;
import io.lineal.table.iceberg.StoreFileIO;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.MetadataTableType;
import org.apache.iceberg.MetadataTableUtils;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.jspecify.annotations.Nullable;

/** One of Iceberg's metadata tables. Its library computes the rows, which the plan then carries. */
public final class MetadataTable implements Catalog.Table {
  /** Iceberg opens the table's metadata file only for its name, and a catalog need not share it. */
  private record ManifestIO(StoreFileIO io, TableMetadata metadata) implements FileIO {
    @Override
    public InputFile newInputFile(String location) {
      return location.equals(metadata.metadataFileLocation())
          ? new InMemoryInputFile(location, new byte[0])
          : io.newInputFile(location);
    }

    @Override
    public InputFile newInputFile(ManifestFile manifest) {
      return io.newInputFile(manifest);
    }

    @Override
    public OutputFile newOutputFile(String location) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void deleteFile(String location) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Map<String, String> properties() {
      return Map.of();
    }
  }

  private final String name;
  private final String location;
  private final List<Field> schema;
  private final InlineFile file;
  private final TableMetadata metadata;
  private final TableRead read;

  public MetadataTable(
      Store store,
      String name,
      TableMetadata metadata,
      MetadataTableType type,
      @Nullable String catalogUrl) {
    Table base =
        new BaseTable(
            new StaticTableOperations(
                metadata,
                new ManifestIO(
                    new StoreFileIO(store, Relocation.create(metadata), false), metadata)),
            name,
            _ -> {});
    Table table = MetadataTableUtils.createMetadataTableInstance(base, type);
    if (!EnumSet.of(MetadataTableType.SNAPSHOTS, MetadataTableType.HISTORY, MetadataTableType.REFS)
        .contains(type)) {
      // Iceberg does not check the manifest list against the snapshot's totals.
      new Manifests(store, metadata).listLiveManifests(metadata.currentSnapshot());
    }
    this.name = name;
    this.metadata = metadata;
    read =
        new TableRead(
            Relocation.create(metadata).resolveDirectory(metadata),
            catalogUrl,
            showsAllRefs(type) ? TableRead.ALL_BRANCHES : List.of(SnapshotRef.MAIN_BRANCH),
            true);
    location = metadata.location() + "#" + type;
    schema =
        IcebergErrors.translateErrors(
            location, () -> IcebergSchemas.convertSchema(name, table.schema()));
    Map<String, Integer> fieldIds = IcebergSchemas.getFieldIds(table.schema());
    try (InlineFile.Writer writer = new InlineFile.Writer(name, schema, fieldIds)) {
      if (type == MetadataTableType.POSITION_DELETES) {
        new PositionDeleteRows(
                new DeleteFileReader(store, name),
                new Manifests(store, metadata),
                base,
                schema,
                fieldIds)
            .forEachRow(writer::addRow);
      } else {
        var _ = IcebergErrors.translateErrors(location, () -> writeRows(table, writer));
      }
      file = writer.finishFile();
    }
  }

  /** Returns whether the table also shows the commits to other branches than main. */
  public static boolean showsAllRefs(MetadataTableType type) {
    return type == MetadataTableType.REFS
        || type == MetadataTableType.SNAPSHOTS
        || type.name().startsWith("ALL_");
  }

  private InlineFile.Writer writeRows(Table table, InlineFile.Writer writer) throws IOException {
    DataType rowType = DataType.createStruct(schema);
    try (CloseableIterable<FileScanTask> tasks = table.newScan().planFiles()) {
      for (FileScanTask task : tasks) {
        try (CloseableIterable<StructLike> rows = task.asDataTask().rows()) {
          rows.forEach(row -> writer.addRow(convertStruct(rowType, row)));
        }
      }
      return writer;
    }
  }

  private static List<@Nullable Object> convertStruct(DataType type, StructLike struct) {
    List<@Nullable Object> values = new ArrayList<>();
    for (Field field : type.children()) {
      values.add(convertValue(field.type(), struct.get(values.size(), Object.class)));
    }
    return values;
  }

  static @Nullable Object convertValue(DataType type, @Nullable Object value) {
    return switch (value) {
      case StructLike struct -> convertStruct(type, struct);
      case List<?> list ->
          list.stream().map(element -> convertValue(type.getElementType(), element)).toList();
      case Map<?, ?> map -> {
        List<Field> entryFields = type.getElementType().children();
        yield map.entrySet().stream()
            .map(
                entry ->
                    Arrays.<@Nullable Object>asList(
                        convertValue(entryFields.getFirst().type(), entry.getKey()),
                        convertValue(entryFields.getLast().type(), entry.getValue())))
            .toList();
      }
      case null -> null;
      default -> JavaValues.getValue(IcebergValues.createLiteral(type, value));
    };
  }

  @Override
  public List<Field> getSchema() {
    return schema;
  }

  @Override
  public long estimateRowCount() {
    return file.rowCount();
  }

  @Override
  public Catalog.ColumnStatistics estimateStatistics(int column) {
    return new Catalog.ColumnStatistics(file.rowCount() * Long.BYTES, null, null, null);
  }

  @Override
  public List<String> listLocations() {
    return List.of(location.substring(0, location.lastIndexOf('#')));
  }

  @Override
  public TableScan planScan(List<Integer> columns, @Nullable Expression pruningPredicate) {
    return file.createScan(name, location, columns, pruningPredicate)
        .markAsMetadata(read)
        .withVersion(
            metadata.uuid(),
            metadata.lastSequenceNumber(),
            MarkerProperties.findMetadataTransactions(metadata));
  }
}
