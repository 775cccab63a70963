package io.lineal.storage.s3;

import java.io.IOException;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** The frequent requests to one server. A refusal is an {@link S3Exception}, as in the SDK. */
interface ObjectClient {
  ResponseInputStream<GetObjectResponse> getObject(GetObjectRequest request) throws IOException;

  void putObject(PutObjectRequest request, RequestBody body) throws IOException;

  ListObjectsV2Response listObjects(ListObjectsV2Request request) throws IOException;

  /** Returns the HTTP status of a HEAD request. */
  int fetchStatus(S3Location location) throws IOException;

  record SdkAdapter(S3Client client) implements ObjectClient {
    @Override
    public ResponseInputStream<GetObjectResponse> getObject(GetObjectRequest request) {
      return client.getObject(request);
    }

    @Override
    public void putObject(PutObjectRequest request, RequestBody body) {
      client.putObject(request, body);
    }

    @Override
    public ListObjectsV2Response listObjects(ListObjectsV2Request request) {
      return client.listObjectsV2(request);
    }

    @Override
    public int fetchStatus(S3Location location) {
      try {
        return client
            .headObject(request -> request.bucket(location.bucket()).key(location.key()))
            .sdkHttpResponse()
            .statusCode();
      } catch (S3Exception e) {
        return e.statusCode();
      }
    }
  }
}
