package io.lineal.format;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.file.FileFormat;
import io.lineal.format.avro.AvroProvider;
import io.lineal.format.csv.CsvProvider;
import io.lineal.format.json.JsonProvider;
import io.lineal.format.parquet.read.ParquetProvider;
import io.lineal.format.scan.FormatProvider;
import io.lineal.format.scan.FormatProvider.Capability;
import io.lineal.format.scan.FormatProvider.Description;
import io.lineal.format.text.LineProvider;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The registry of the readable file formats. A new format needs only an entry here. */
public final class FileFormats {
  private static final List<FormatProvider> PROVIDERS =
      List.of(
          new ParquetProvider(),
          new AvroProvider(),
          new CsvProvider(),
          new JsonProvider(),
          new LineProvider());

  private static final List<Description> DESCRIPTIONS =
      PROVIDERS.stream().map(FormatProvider::getDescription).toList();

  static final Pattern COMPRESSION_SUFFIX = Pattern.compile("(?i)\\.(gz|gzip|zst|zstd|bz2)$");

  private FileFormats() {}

  static FormatProvider getProvider(FileFormat format) {
    return PROVIDERS.get(getIndex(format));
  }

  public static boolean hasCapability(FileFormat format, Capability capability) {
    return DESCRIPTIONS.get(getIndex(format)).capabilities().contains(capability);
  }

  /** Returns the format that a file name's extension denotes, or null if it denotes none. */
  public static @Nullable FileFormat findByExtension(String uri) {
    String name = COMPRESSION_SUFFIX.matcher(uri).replaceFirst("").toLowerCase(Locale.ROOT);
    String extension = name.substring(name.lastIndexOf('.') + 1);
    return findFormat(description -> description.extensions().contains(extension));
  }

  /** {@code header} has the first bytes of a file in ISO 8859-1. */
  public static @Nullable FileFormat findByMagic(String header) {
    return findFormat(
        description -> description.magic() != null && header.startsWith(description.magic()));
  }

  /** Returns the main value of the table option {@code format} for each format. */
  public static List<String> listOptionValues() {
    return DESCRIPTIONS.stream().map(description -> description.extensions().getFirst()).toList();
  }

  private static @Nullable FileFormat findFormat(Predicate<Description> predicate) {
    return DESCRIPTIONS.stream()
        .filter(predicate)
        .map(Description::format)
        .findFirst()
        .orElse(null);
  }

  private static int getIndex(FileFormat format) {
    for (int index = 0; index < DESCRIPTIONS.size(); index++) {
      if (DESCRIPTIONS.get(index).format() == format) {
        return index;
      }
    }
    throw new LinealException(
        ErrorCode.TABLE_UNSUPPORTED, "This release cannot read files of the format " + format);
  }
}
