package io.lineal.core.table;

import io.lineal.core.Digests;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The end of the name of a table's data file, as in {@code ...-t1f0c9a27-c8d3e41b0.parquet}. An
 * Iceberg manifest has no field for either value, and the name survives every rewrite of manifests.
 *
 * @param tableTag tells apart the tables of one job that share a data directory
 * @param checksum the CRC32C of the whole file
 */
public record DataFileName(String tableTag, int checksum) {
  private static final Pattern SUFFIX =
      Pattern.compile("-t(\\p{XDigit}{8})-c(\\p{XDigit}{8})\\.parquet");
  private static final int SUFFIX_LENGTH = "-t01234567-c01234567.parquet".length();

  public static String computeTableTag(TableTarget target) {
    return Digests.computeDigest(target.getAddress()).substring(0, 8);
  }

  /** Returns null for the file of another engine, or of a release up to 0.3.0. */
  public static @Nullable DataFileName parseUri(String uri) {
    Matcher matcher =
        SUFFIX.matcher(uri).region(Math.max(0, uri.length() - SUFFIX_LENGTH), uri.length());
    return matcher.matches()
        ? new DataFileName(matcher.group(1), HexFormat.fromHexDigits(matcher.group(2)))
        : null;
  }

  public String formatSuffix() {
    return "-t" + tableTag + "-c" + HexFormat.of().toHexDigits(checksum) + ".parquet";
  }
}
