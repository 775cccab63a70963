package io.lineal.format.schema;

import io.lineal.core.file.CsvLayout;
import io.lineal.core.file.SchemaGuesses;
import io.lineal.core.type.Field;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The result of sampling files of one format.
 *
 * @param detectedOptions options that the scan needs in order to read the files as the sample did
 */
public record TableSample(
    List<Field> schema,
    Map<String, String> detectedOptions,
    List<FileSummary> files,
    SchemaGuesses guesses,
    @Nullable CsvLayout csvLayout) {
  public TableSample(
      List<Field> schema, Map<String, String> detectedOptions, List<FileSummary> files) {
    this(schema, detectedOptions, files, SchemaGuesses.NONE, null);
  }
}
