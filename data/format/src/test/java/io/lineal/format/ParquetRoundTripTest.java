package io.lineal.format;

import static io.lineal.format.TestFiles.*;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.column.Page;
import io.lineal.core.file.DataFile;
import io.lineal.core.table.TableScan;
import io.lineal.core.type.Field;
import io.lineal.storage.Uris;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ParquetRoundTripTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void readsWhatItWroteWithAnyTaskCount(long seed) {
    List<Field> schema = RandomColumns.SCHEMA;
    List<Page> pages = new RandomColumns(seed).generatePages(schema, 20, seed == 1 ? 3 : 4000);
    List<List<Object>> expected =
        pages.stream().flatMap(page -> convertPage(page, schema).stream()).toList();
    TableScan scan =
        createParquetScan(
            schema, Map.of(), convertFiles(writeTable(directory, schema, pages)), null);

    assertThat(readRows(scan)).isEqualTo(expected);
    assertThat(readRows(scan, 997, 211)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "COMPRESSION snappy",
        "COMPRESSION zstd, PARQUET_VERSION v2",
        "COMPRESSION gzip, ROW_GROUP_SIZE 4096",
        "COMPRESSION lz4_raw, PARQUET_VERSION v2",
        "COMPRESSION brotli",
        "COMPRESSION uncompressed"
      })
  void survivesRewriteByDuckDb(String options) {
    List<Field> schema = RandomColumns.SCHEMA;
    List<Page> pages = new RandomColumns(options.hashCode()).generatePages(schema, 20, 1000);
    DataFile file = writeTable(directory, schema, pages).getFirst();

    Path copy =
        writeWithDuckDb(
            directory.resolve("copy.parquet"),
            "FROM '" + Uris.convertToPath(file.uri()) + "'",
            options);

    TableScan scan = planScan(copy);
    assertThat(scan.schema()).isEqualTo(schema);
    assertThat(readRows(scan, 7, 2))
        .isEqualTo(pages.stream().flatMap(page -> convertPage(page, schema).stream()).toList());
  }
}
