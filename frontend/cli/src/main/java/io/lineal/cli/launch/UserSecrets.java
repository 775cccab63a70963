package io.lineal.cli.launch;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.rpc.Secret;
import io.lineal.storage.Store;
import io.lineal.storage.Stores;
import io.lineal.storage.Uris;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The generated secrets of this user's coordinators and workers. They are kept, so that a standby
 * and a restarted process have the same ones.
 */
public final class UserSecrets {
  private UserSecrets() {}

  public static Path getDirectory() {
    String stateHome = System.getenv().getOrDefault("XDG_STATE_HOME", "");
    return stateHome.isEmpty()
        ? Path.of(System.getProperty("user.home"), ".local/state/lineal")
        : Path.of(stateHome, "lineal");
  }

  /** Returns the file of the secret that replaces an unset environment {@code variable}. */
  public static Path getFile(String variable) {
    return getDirectory().resolve(variable);
  }

  /** Of several processes that start at once, the first one's secret is kept. */
  public static Secret readOrGenerateSecret(String variable) {
    Path file = getFile(variable);
    try {
      if (!Files.exists(file)) {
        Store store = Stores.create();
        store.restrictToOwner(Uris.convertToUri(getDirectory()));
        store.putIfAbsent(
            Uris.convertToUri(file),
            Secret.generateRandom().revealText().getBytes(StandardCharsets.US_ASCII));
      }
    } catch (LinealException e) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "Cannot save a generated secret; set %s, or set XDG_STATE_HOME to a writable directory. %s"
              .formatted(variable, e.getMessage()),
          e);
    }
    return Secret.readFile(file);
  }
}
