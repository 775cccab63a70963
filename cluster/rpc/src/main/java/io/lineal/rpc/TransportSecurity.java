package io.lineal.rpc;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/**
 * The credentials of one port; both ends of a connection need the same.
 *
 * @param secret null disables authentication, and restricts listeners to loopback
 * @param tls null disables encryption
 */
public record TransportSecurity(@Nullable Secret secret, @Nullable SSLContext tls) {
  public static final TransportSecurity NONE = new TransportSecurity(null, null);

  /** Loads a PKCS12 key store. The context presents its key and trusts only its certificates. */
  public static SSLContext loadTlsContext(Path keyStoreFile, char[] password) {
    try {
      KeyStore keyStore = KeyStore.getInstance(keyStoreFile.toFile(), password);
      KeyManagerFactory keyManagers = KeyManagerFactory.getInstance("PKIX");
      keyManagers.init(keyStore, password);
      TrustManagerFactory trustManagers = TrustManagerFactory.getInstance("PKIX");
      trustManagers.init(keyStore);
      SSLContext context = SSLContext.getInstance("TLSv1.3");
      context.init(keyManagers.getKeyManagers(), trustManagers.getTrustManagers(), null);
      return context;
    } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "Cannot load TLS key store %s: %s".formatted(keyStoreFile, e.getMessage()),
          e);
    }
  }

  /** Refuses an address that other machines could reach without a credential. */
  public void checkBindAddress(InetSocketAddress address) {
    if (address.isUnresolved()) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT, "Cannot resolve bind host " + address.getHostString());
    }
    if (secret == null && !address.getAddress().isLoopbackAddress()) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "Refusing to listen on %s without a secret; configure a secret or bind to 127.0.0.1"
              .formatted(Addresses.formatAddress(address)));
    }
  }
}
