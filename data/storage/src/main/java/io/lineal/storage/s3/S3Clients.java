package io.lineal.storage.s3;

import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/** One SDK client per endpoint, on a shared connection pool and without the SDK's own retries. */
final class S3Clients implements AutoCloseable {

  private final Map<URI, S3Client> clients = new ConcurrentHashMap<>();
  private final Map<URI, ObjectClient> pathStyleClients = new ConcurrentHashMap<>();
  private final S3Endpoints endpoints;
  private final AwsCredentialsProvider credentials;
  private final Region region;
  private final EncryptionInterceptor encryption;
  private final SdkHttpClient httpClient;

  S3Clients(S3Endpoints endpoints, Map<String, String> environment, Duration socketTimeout) {
    this.endpoints = endpoints;
    credentials = S3Credentials.create(environment);
    region = Region.of(EnvironmentVariables.getRegion(environment));
    encryption = new EncryptionInterceptor(environment);
    httpClient = new PooledHttpClient(socketTimeout);
  }

  S3Client getClient(URI endpoint) {
    return clients.computeIfAbsent(endpoint, this::createClient);
  }

  ObjectClient getObjectClient(S3Location location) {
    return getObjectClient(location.bucket(), endpoints.selectEndpoint(location));
  }

  ObjectClient getObjectClient(String bucket, URI endpoint) {
    // Only the SDK finds the region of a bucket behind Amazon's global address.
    return endpoints.isListed(bucket) && !endpoint.equals(S3Endpoints.AMAZON)
        ? pathStyleClients.computeIfAbsent(
            endpoint,
            _ -> new PathStyleClient(endpoint, region.id(), credentials, encryption, httpClient))
        : new ObjectClient.SdkAdapter(getClient(endpoint));
  }

  @Override
  public void close() {
    clients.values().forEach(S3Client::close);
    httpClient.close();
  }

  private S3Client createClient(URI endpoint) {
    S3ClientBuilder builder =
        S3Client.builder()
            .httpClient(httpClient)
            .region(region)
            .credentialsProvider(credentials)
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .putAuthScheme(new UnsignedPayloadScheme())
            .serviceConfiguration(configuration -> configuration.chunkedEncodingEnabled(false))
            .overrideConfiguration(
                configuration ->
                    configuration
                        .retryStrategy(AwsRetryStrategy.doNotRetry())
                        .addExecutionInterceptor(encryption)
                        .addExecutionInterceptor(new GatewayPageInterceptor()));
    return endpoint.equals(S3Endpoints.AMAZON)
        ? builder.crossRegionAccessEnabled(true).build()
        : builder.endpointOverride(endpoint).forcePathStyle(true).build();
  }
}
