package io.lineal.storage.s3;

import io.lineal.core.error.LinealException;
import java.net.URI;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;

/** Signs requests to an AWS service other than S3 with SigV4 and the process's credentials. */
public final class RequestSigner {
  private final S3Credentials provider;
  private final String service;
  private final String region;

  /** {@code region} is null for that of the environment. */
  public RequestSigner(Map<String, String> environment, String service, @Nullable String region) {
    provider = S3Credentials.create(environment);
    this.service = service;
    this.region = region != null ? region : EnvironmentVariables.getRegion(environment);
  }

  /** Returns {@code headers} with the signature's, except Host, which an HTTP client sets. */
  public Map<String, String> signRequest(
      String method, String url, Map<String, String> headers, byte[] body) {
    SdkHttpRequest.Builder request =
        SdkHttpRequest.builder().method(SdkHttpMethod.fromValue(method)).uri(URI.create(url));
    headers.forEach(request::putHeader);
    AwsCredentials credentials = loadCredentials();
    Map<String, String> signed = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    AwsV4HttpSigner.create()
        .sign(
            signing ->
                signing
                    .identity(credentials)
                    .request(request.build())
                    .payload(ContentStreamProvider.fromByteArrayUnsafe(body))
                    .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, service)
                    .putProperty(AwsV4HttpSigner.REGION_NAME, region))
        .request()
        .forEachHeader((name, values) -> signed.put(name, values.getFirst()));
    signed.remove("Host");
    return signed;
  }

  private AwsCredentials loadCredentials() {
    try {
      return provider.resolveCredentials();
    } catch (SdkException e) {
      throw new LinealException(
          S3Retrier.classifyFailure(e),
          "Cannot sign a request to %s: %s".formatted(service, e.getMessage()),
          e);
    }
  }
}
