package io.lineal.worker;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.GeneralSecurityException;
import java.time.ZoneId;
import java.util.Collections;
import java.util.Currency;
import java.util.TimeZone;
import java.util.jar.JarFile;
import java.util.zip.Inflater;
import javax.crypto.Cipher;

/**
 * Runs the one-time initializers that open a file. The JVM never repeats one, so a brief lack of
 * file descriptors at its first use would fail every later batch that needs it.
 */
final class FileInitializers {
  private FileInitializers() {}

  /** The JDK opens its pollers when a virtual thread first waits for a socket. */
  static void initializePoller() {
    try {
      Class.forName("sun.nio.ch.Poller");
    } catch (ClassNotFoundException e) {
      throw new IllegalStateException("The JDK has no socket poller; use JDK 25", e);
    }
  }

  static void initializeLibraries() {
    // Each of these reads its own data file or native library.
    var _ = ZoneId.getAvailableZoneIds();
    var _ = TimeZone.getAvailableIDs();
    var _ = Currency.getInstance("USD");
    new Inflater().close();
    try {
      var _ = Cipher.getMaxAllowedKeyLength("AES");
      // The class loader opens each jar on its first use, and forgets one that it cannot open.
      var _ = Collections.list(ClassLoader.getSystemResources(JarFile.MANIFEST_NAME));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("The JDK has no policy for AES; use JDK 25", e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
