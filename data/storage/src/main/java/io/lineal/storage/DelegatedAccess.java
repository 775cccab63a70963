package io.lineal.storage;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The directories for which this process gets S3 credentials from a catalog instead of its
 * environment. Each process asks the catalog itself, so no message or log record has a credential.
 */
public final class DelegatedAccess {
  /** Not a record, whose text would show the secret. */
  public static final class Credentials {
    public final String keyId;
    public final String secret;
    public final @Nullable String sessionToken;

    public Credentials(String keyId, String secret, @Nullable String sessionToken) {
      this.keyId = keyId;
      this.secret = secret;
      this.sessionToken = sessionToken;
    }
  }

  /** Supplies the credentials of one table. */
  public interface Source {
    /** Returns null if the catalog gives none for {@code uri}. */
    @Nullable Credentials findCredentials(String uri);

    /** Asks the catalog again at the next call, unless {@code refused} was replaced already. */
    void discardCredentials(Credentials refused);
  }

  private static final Map<String, Source> SOURCES_BY_DIRECTORY = new ConcurrentHashMap<>();

  private DelegatedAccess() {}

  public static void setSource(String directoryUri, Source source) {
    SOURCES_BY_DIRECTORY.put(directoryUri.replaceAll("/+$", ""), source);
  }

  /** Returns the source of the innermost directory that is or contains {@code uri}. */
  public static @Nullable Source findSource(String uri) {
    for (int end = uri.length();
        end > 0 && !SOURCES_BY_DIRECTORY.isEmpty();
        end = uri.lastIndexOf('/', end - 1)) {
      Source source = SOURCES_BY_DIRECTORY.get(uri.substring(0, end));
      if (source != null) {
        return source;
      }
    }
    return null;
  }
}
