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
 * Object URIs: {@code file:///absolute/path} or {@code SCHEME://bucket/key}. As in Iceberg
 * metadata, the path is literal text without percent-encoding.
 */
public final class Uris {
  public static final String LOCAL_ROOT_URI = "file:///";

  private static final String FILE_PREFIX = "file://";

  private static final Pattern SCHEME = Pattern.compile("([a-zA-Z][a-zA-Z0-9+.-]+):(?=/)");
  private static final Pattern LOCAL_LOCATION =
      Pattern.compile("(?i)(?=.)(file:(//localhost|//)?)?(/|/[^/].*)?");
  private static final Pattern BUCKET_LOCATION = Pattern.compile("([^:/]+://)[^/]+(/|/[^/].*)?");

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
    String prefix = scheme.group(1).toLowerCase(Locale.ROOT) + "://";
    StoreProvider provider = StoreRegistry.findProvider(prefix);
    if (provider == null) {
      throw new LinealException(
          ErrorCode.STORE_UNSUPPORTED,
          "Unsupported scheme '%s' in '%s'; use a local path, %s"
              .formatted(scheme.group(1), location, StoreRegistry.formatSchemes()));
    }
    if (isLocal(prefix)) {
      String path = remainder.replaceFirst("^//localhost/", "/");
      if (path.matches("//[^/].*")) {
        throw createInvalidLocationException(location, "a file URI starts with file:///");
      }
      return convertToUri(Path.of(path));
    }
    String canonicalPrefix = StoreRegistry.getCanonicalPrefix(provider);
    if (!remainder.matches("//[^/].*")) {
      throw createInvalidLocationException(
          location, "its URI starts with " + canonicalPrefix + "BUCKET");
    }
    return canonicalPrefix + remainder.substring(2).replaceFirst("/+$", "");
  }

  public static String convertToUri(Path path) {
    return formatUri(normalizePath(path));
  }

  /** Unlike {@link #convertToUri}, keeps an absolute path as it is. */
  public static String formatUri(Path absolutePath) {
    return FILE_PREFIX + absolutePath;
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

  public static String getParentUri(String uri) {
    return uri.substring(0, uri.lastIndexOf('/'));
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
    return !isLocal(uri);
  }

  /** Abbreviates {@link StoreCapability#LOCAL_FILES}. */
  public static boolean isLocal(String uri) {
    return hasCapability(uri, StoreCapability.LOCAL_FILES);
  }

  /** Returns false for a URI that no store serves. */
  public static boolean hasCapability(String uri, StoreCapability capability) {
    StoreProvider provider = StoreRegistry.findProvider(uri);
    return provider != null && provider.getCapabilities().contains(capability);
  }

  /** Returns whether a location of Iceberg metadata is absolute, and some store serves it. */
  public static boolean isSupportedLocation(String location) {
    Matcher bucket = BUCKET_LOCATION.matcher(location);
    String prefix = bucket.matches() ? bucket.group(1).toLowerCase(Locale.ROOT) : "";
    return LOCAL_LOCATION.matcher(location).matches()
        || (StoreRegistry.findProvider(prefix) != null && isRemote(prefix));
  }

  /** Gives a location the canonical scheme of its store: {@code s3a://b} becomes {@code s3://b}. */
  public static String replaceAlias(String location) {
    StoreProvider provider = StoreRegistry.findProvider(location);
    return provider == null ? location : replaceScheme(location, provider.getSchemes().getFirst());
  }

  /** Gives {@code uri} the scheme of {@code otherLocation}, if both are in one kind of store. */
  public static String applyAlias(String uri, String otherLocation) {
    StoreProvider provider = StoreRegistry.findProvider(uri);
    return provider != null && provider.equals(StoreRegistry.findProvider(otherLocation))
        ? replaceScheme(uri, otherLocation.substring(0, otherLocation.indexOf(':')))
        : uri;
  }

  /** Returns the path of a local URI, and any other with its store's first alias. */
  public static String formatHadoopLocation(String uri) {
    if (isLocal(uri)) {
      return uri.substring(FILE_PREFIX.length());
    }
    StoreProvider provider = StoreRegistry.findProvider(uri);
    return provider == null || provider.getSchemes().size() == 1
        ? uri
        : replaceScheme(uri, provider.getSchemes().get(1));
  }

  /** Returns a valid remote URI, for a preview or a {@link MemoryStore} that never contacts it. */
  public static String formatPlaceholderUri(String bucketAndKey) {
    return "s3://" + bucketAndKey;
  }

  private static String replaceScheme(String uri, String scheme) {
    return scheme + uri.substring(uri.indexOf(':'));
  }
}
