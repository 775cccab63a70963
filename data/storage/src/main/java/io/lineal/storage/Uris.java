package io.lineal.storage;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Object URIs: {@code file:///absolute/path} or {@code s3://bucket/key}. As in Iceberg metadata,
 * the path is literal text without percent-encoding.
 */
public final class Uris {
  public static final String FILE_PREFIX = "file://";
  public static final String S3_PREFIX = "s3://";

  private static final Pattern SCHEME = Pattern.compile("([a-zA-Z][a-zA-Z0-9+.-]+):(?=/)");

  private Uris() {}

  /** Resolves links and mounts. A local directory that cannot be examined equals no other. */
  public static boolean isSameDirectory(String uri, String otherUri) {
    if (!uri.startsWith(FILE_PREFIX) || !otherUri.startsWith(FILE_PREFIX)) {
      return uri.equals(otherUri);
    }
    try {
      return Files.isSameFile(convertToPath(uri), convertToPath(otherUri));
    } catch (IOException _) {
      return false;
    }
  }

  /** Returns the canonical URI of a URI or a local path, without a trailing slash. */
  public static String normalizeUri(String location) {
    if (location.isBlank() || location.indexOf('\0') >= 0) {
      throw createInvalidLocationException(location, "it is empty or contains a NUL character");
    }
    Matcher scheme = SCHEME.matcher(location);
    if (!scheme.lookingAt()) {
      return convertToUri(Path.of(location));
    }
    String remainder = location.substring(scheme.end());
    return switch (scheme.group(1).toLowerCase(Locale.ROOT)) {
      case "file" -> {
        String path = remainder.replaceFirst("^//localhost/", "/");
        if (path.matches("//[^/].*")) {
          throw createInvalidLocationException(location, "a file URI starts with file:///");
        }
        yield convertToUri(Path.of(path));
      }
      case "s3", "s3a", "s3n" -> {
        if (!remainder.matches("//[^/].*")) {
          throw createInvalidLocationException(location, "an S3 URI starts with s3://BUCKET");
        }
        yield S3_PREFIX + remainder.substring(2).replaceFirst("/+$", "");
      }
      default ->
          throw new LinealException(
              ErrorCode.STORE_UNSUPPORTED,
              "Unsupported scheme '%s' in '%s'; use a local path, file:// or s3://"
                  .formatted(scheme.group(1), location));
    };
  }

  public static String convertToUri(Path path) {
    return FILE_PREFIX + normalizePath(path);
  }

  /**
   * Returns an absolute path without {@code .} and {@code ..}. As for the kernel, the parent of a
   * symbolic link is that of its target. Other links are kept.
   */
  public static Path normalizePath(Path path) {
    Path result = Path.of("/");
    for (Path name : path.toAbsolutePath()) {
      if (name.toString().equals("..") && Files.isSymbolicLink(result)) {
        try {
          result = result.toRealPath();
        } catch (IOException e) {
          throw createInvalidLocationException(path.toString(), "a link has no target: " + e);
        }
      }
      result = result.resolve(name).normalize();
    }
    return result;
  }

  public static Path convertToPath(String fileUri) {
    if (!fileUri.startsWith(FILE_PREFIX + "/")) {
      throw createInvalidLocationException(fileUri, "a file URI starts with file:///");
    }
    return Path.of(fileUri.substring(FILE_PREFIX.length()));
  }

  /** Appends a relative path to a directory URI. */
  public static String resolveUri(String directoryUri, String relativePath) {
    return directoryUri.endsWith("/")
        ? directoryUri + relativePath
        : directoryUri + "/" + relativePath;
  }

  public static String getFileName(String uri) {
    return uri.substring(uri.lastIndexOf('/') + 1);
  }

  /** Returns the scheme with the bucket or host. */
  public static String getServerUri(String uri) {
    return uri.replaceFirst("(://[^/]*)/.*", "$1");
  }

  /** Returns whether an object only stands for a directory, as the S3 console and EMR write it. */
  public static boolean isDirectoryMarker(String uri) {
    return uri.endsWith("/") || uri.endsWith("_$folder$");
  }

  private static LinealException createInvalidLocationException(String location, String reason) {
    return new LinealException(
        ErrorCode.INVALID_ARGUMENT, "Invalid location '%s': %s".formatted(location, reason));
  }

  /** Returns whether the bytes of the normalized {@code uri} cross a network. */
  public static boolean isRemote(String uri) {
    return !uri.startsWith("file:");
  }
}
