package io.lineal.storage.s3;

import io.lineal.storage.DelegatedAccess;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkClientException;

/** Chooses the credentials of each request: those that a catalog has vended, or the process's. */
final class S3Credentials implements AwsCredentialsProvider {
  /** The SDK does not tell a provider the request, but calls it on the request's thread. */
  static final ScopedValue<DelegatedAccess.Credentials> VENDED = ScopedValue.newInstance();

  private final AwsCredentialsProvider provider;
  private volatile boolean hasLoaded;

  S3Credentials(AwsCredentialsProvider provider) {
    this.provider = provider;
  }

  static S3Credentials create(Map<String, String> environment) {
    String keyId = EnvironmentVariables.findValue(environment, "AWS_ACCESS_KEY_ID");
    String secret = EnvironmentVariables.findValue(environment, "AWS_SECRET_ACCESS_KEY");
    return new S3Credentials(
        keyId == null || secret == null
            ? DefaultCredentialsProvider.builder().build()
            : StaticCredentialsProvider.create(
                convertKeys(
                    keyId,
                    secret,
                    EnvironmentVariables.findValue(environment, "AWS_SESSION_TOKEN"))));
  }

  @Override
  public AwsCredentials resolveCredentials() {
    if (VENDED.isBound()) {
      return convertKeys(VENDED.get().keyId, VENDED.get().secret, VENDED.get().sessionToken);
    }
    try {
      AwsCredentials credentials = provider.resolveCredentials();
      hasLoaded = true;
      return credentials;
    } catch (SdkClientException e) {
      // The SDK has one message for a missing configuration and for a provider's timeout.
      throw hasLoaded
          ? SdkClientException.create("Cannot renew the credentials: " + e.getMessage(), e)
          : e;
    }
  }

  private static AwsCredentials convertKeys(String keyId, String secret, @Nullable String token) {
    return token == null
        ? AwsBasicCredentials.create(keyId, secret)
        : AwsSessionCredentials.create(keyId, secret, token);
  }
}
