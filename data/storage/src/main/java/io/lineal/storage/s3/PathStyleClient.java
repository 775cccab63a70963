package io.lineal.storage.s3;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import javax.xml.stream.XMLStreamException;
import org.apache.hc.client5.http.utils.DateUtils;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.awscore.exception.AwsErrorDetails;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.http.auth.spi.signer.SignRequest;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/**
 * Sends requests with only the SDK's signer. The rest of its pipeline, which finds Amazon's
 * addresses and regions, takes most of a request's CPU time in a young JVM, and needs a client for
 * each server (journal/s3-store.md). Only the fields that this package sets are transmitted.
 */
final class PathStyleClient implements ObjectClient {
  /** A smaller body is sent at once, because a refusal wastes less than a round trip of each. */
  private static final long MIN_EXPECT_CONTINUE_BYTES = 1 << 20;

  private static final AwsV4HttpSigner SIGNER = AwsV4HttpSigner.create();

  private final URI endpoint;
  private final String region;
  private final AwsCredentialsProvider credentials;
  private final EncryptionInterceptor encryption;
  private final SdkHttpClient httpClient;

  /** Follows the server's clock once it has refused a signature's time. */
  private volatile Clock signingClock = Clock.systemUTC();

  PathStyleClient(
      URI endpoint,
      String region,
      AwsCredentialsProvider credentials,
      EncryptionInterceptor encryption,
      SdkHttpClient httpClient) {
    this.endpoint = endpoint;
    this.region = region;
    this.credentials = credentials;
    this.encryption = encryption;
    this.httpClient = httpClient;
  }

  @Override
  public ResponseInputStream<GetObjectResponse> getObject(GetObjectRequest get) throws IOException {
    SdkHttpRequest.Builder request =
        createRequest(SdkHttpMethod.GET, get.bucket() + "/" + get.key());
    putHeader(request, "If-Match", get.ifMatch());
    putHeader(request, "Range", get.range());
    HttpExecuteResponse response = sendRequest(request, null);
    SdkHttpResponse head = response.httpResponse();
    AbortableInputStream body = getBody(response);
    if (!head.isSuccessful()) {
      throw convertError(head, readError(body));
    }
    GatewayPageInterceptor.checkResponse(get, head, body);
    GetObjectResponse.Builder result =
        GetObjectResponse.builder()
            .contentLength(
                head.firstMatchingHeader("Content-Length").map(Long::valueOf).orElse(null))
            .contentRange(head.firstMatchingHeader("Content-Range").orElse(null));
    result.sdkHttpResponse(head);
    return new ResponseInputStream<>(result.build(), body, Duration.ZERO);
  }

  /** The payload is not signed; see {@link UnsignedPayloadScheme}. */
  @Override
  public void putObject(PutObjectRequest plainPut, RequestBody content) throws IOException {
    PutObjectRequest put = encryption.addEncryption(plainPut);
    long size = content.optionalContentLength().orElseThrow();
    SdkHttpRequest.Builder request =
        createRequest(SdkHttpMethod.PUT, put.bucket() + "/" + put.key());
    putHeader(request, "Content-Length", Long.toString(size));
    putHeader(request, "Content-Type", content.contentType());
    boolean expectsContinue =
        size >= MIN_EXPECT_CONTINUE_BYTES
            || put.overrideConfiguration()
                .filter(override -> override.headers().containsKey("Expect"))
                .isPresent();
    putHeader(request, "Expect", expectsContinue ? "100-continue" : null);
    putHeader(request, "If-Match", put.ifMatch());
    putHeader(request, "If-None-Match", put.ifNoneMatch());
    putHeader(request, "x-amz-checksum-crc32c", put.checksumCRC32C());
    putHeader(request, "x-amz-server-side-encryption", put.serverSideEncryptionAsString());
    putHeader(request, "x-amz-server-side-encryption-aws-kms-key-id", put.ssekmsKeyId());
    HttpExecuteResponse response = sendRequest(request, content.contentStreamProvider());
    SdkHttpResponse head = response.httpResponse();
    InputStream body = getBody(response);
    if (head.isSuccessful()) {
      GatewayPageInterceptor.checkResponse(put, head, body);
    }
    XmlElement error = readError(body);
    // A server can report an error after the status 200.
    if (!head.isSuccessful() || error != null) {
      throw convertError(head, error);
    }
  }

  @Override
  public ListObjectsV2Response listObjects(ListObjectsV2Request list) throws IOException {
    SdkHttpRequest.Builder request = createRequest(SdkHttpMethod.GET, list.bucket());
    putParameter(request, "list-type", "2");
    putParameter(request, "prefix", list.prefix());
    putParameter(request, "delimiter", list.delimiter());
    putParameter(request, "encoding-type", list.encodingTypeAsString());
    putParameter(request, "continuation-token", list.continuationToken());
    HttpExecuteResponse response = sendRequest(request, null);
    if (!response.httpResponse().isSuccessful()) {
      throw convertError(response.httpResponse(), readError(getBody(response)));
    }
    try (InputStream body = getBody(response)) {
      return ListingParser.parsePage(body);
    }
  }

  @Override
  public int fetchStatus(S3Location location) throws IOException {
    return sendRequest(
            createRequest(SdkHttpMethod.HEAD, location.bucket() + "/" + location.key()), null)
        .httpResponse()
        .statusCode();
  }

  private SdkHttpRequest.Builder createRequest(SdkHttpMethod method, String path) {
    return SdkHttpRequest.builder()
        .method(method)
        .protocol(endpoint.getScheme())
        .host(endpoint.getHost())
        .port(endpoint.getPort())
        .encodedPath(
            SdkHttpUtils.appendUri(
                endpoint.getRawPath(), SdkHttpUtils.urlEncodeIgnoreSlashes(path)));
  }

  private static void putHeader(
      SdkHttpRequest.Builder request, String name, @Nullable String value) {
    if (value != null) {
      request.putHeader(name, value);
    }
  }

  private static void putParameter(
      SdkHttpRequest.Builder request, String name, @Nullable String value) {
    if (value != null) {
      request.putRawQueryParameter(name, value);
    }
  }

  private HttpExecuteResponse sendRequest(
      SdkHttpRequest.Builder request, @Nullable ContentStreamProvider content) throws IOException {
    SdkHttpRequest signed =
        SIGNER
            .sign(
                SignRequest.builder(credentials.resolveCredentials())
                    .request(request.build())
                    .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
                    .putProperty(AwsV4HttpSigner.REGION_NAME, region)
                    .putProperty(AwsV4HttpSigner.SIGNING_CLOCK, signingClock)
                    .putProperty(AwsV4HttpSigner.DOUBLE_URL_ENCODE, false)
                    .putProperty(AwsV4HttpSigner.NORMALIZE_PATH, false)
                    .putProperty(AwsV4HttpSigner.PAYLOAD_SIGNING_ENABLED, false)
                    .build())
            .request();
    return httpClient
        .prepareRequest(
            HttpExecuteRequest.builder().request(signed).contentStreamProvider(content).build())
        .call();
  }

  private static AbortableInputStream getBody(HttpExecuteResponse response) {
    return response.responseBody().orElseGet(AbortableInputStream::createEmpty);
  }

  /** Returns null if {@code body} is not an S3 error, such as a gateway's page. */
  private static @Nullable XmlElement readError(InputStream body) throws IOException {
    try (body) {
      byte[] content = body.readNBytes(PooledHttpClient.MAX_ERROR_BYTES);
      XmlElement root =
          content.length == 0 ? null : XmlElement.parseDocument(new ByteArrayInputStream(content));
      return root != null && root.name().equals("Error") ? root : null;
    } catch (XMLStreamException _) {
      return null;
    }
  }

  private RuntimeException convertError(SdkHttpResponse head, @Nullable XmlElement reply) {
    String code = reply == null ? null : reply.findText("Code");
    if ("RequestTimeTooSkewed".equals(code)) {
      head.firstMatchingHeader("Date").map(DateUtils::parseStandardDate).ifPresent(this::setClock);
    }
    S3Exception.Builder error =
        "NoSuchKey".equals(code) ? NoSuchKeyException.builder() : S3Exception.builder();
    return error
        .statusCode(head.statusCode())
        .requestId(head.firstMatchingHeader(GatewayPageInterceptor.REQUEST_ID).orElse(null))
        .awsErrorDetails(
            AwsErrorDetails.builder()
                .serviceName("S3")
                .errorCode(code)
                .errorMessage(reply == null ? null : reply.findText("Message"))
                .sdkHttpResponse(head)
                .build())
        .build();
  }

  private void setClock(Instant serverTime) {
    signingClock = Clock.offset(Clock.systemUTC(), Duration.between(Instant.now(), serverTime));
  }
}
