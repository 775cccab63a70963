package io.lineal.core.file;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Identifies the encoding of a table's files. Plans store its name, by which {@code FileFormats}
 * finds the reader. Each name has one instance, so formats can be compared with {@code ==}.
 */
public final class FileFormat {
  private static final Map<String, FileFormat> FORMATS_BY_NAME = new ConcurrentHashMap<>();

  // The formats that Lineal also writes.
  public static final FileFormat PARQUET = getFormat("PARQUET");
  public static final FileFormat CSV = getFormat("CSV");
  public static final FileFormat JSON_LINES = getFormat("JSON_LINES");

  private final String name;

  private FileFormat(String name) {
    this.name = name;
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static FileFormat getFormat(String name) {
    return FORMATS_BY_NAME.computeIfAbsent(name, FileFormat::new);
  }

  @JsonValue
  @Override
  public String toString() {
    return name;
  }
}
