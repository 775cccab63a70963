package io.lineal.storage.s3;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import software.amazon.awssdk.core.SdkRequest;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.services.s3.model.DeleteObjectsRequest;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.HeadObjectRequest;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.utils.IoUtils;

/** Turns the page that a gateway sends with HTTP 200 into a transient failure. */
final class GatewayPageInterceptor implements ExecutionInterceptor {
  static final String REQUEST_ID = "x-amz-request-id";

  @Override
  public void afterTransmission(Context.AfterTransmission context, ExecutionAttributes attributes) {
    checkResponse(
        context.request(),
        context.httpResponse(),
        context.responseBody().orElseGet(InputStream::nullInputStream));
  }

  /** Closes {@code body} if it throws. */
  static void checkResponse(SdkRequest request, SdkHttpResponse response, InputStream body) {
    boolean isPut = request instanceof PutObjectRequest;
    boolean isHead = request instanceof HeadObjectRequest;
    boolean isDeletion = request instanceof DeleteObjectsRequest;
    if (!response.isSuccessful()
        || !(isPut || request instanceof GetObjectRequest || isHead || isDeletion)) {
      return;
    }
    // A static page has an ETag. Some stores send no request id, but none confirms with a body.
    boolean isPage =
        !hasRequestId(response)
            && (isPut
                ? hasContent(body)
                : response.firstMatchingHeader("Content-Type").orElse("").startsWith("text/html"));
    if (isPage || (!isHead && !isDeletion && response.firstMatchingHeader("ETag").isEmpty())) {
      IoUtils.closeQuietlyV2(body, null);
      throw createException(
          !isPage ? "ETag" : REQUEST_ID + (isPut ? "" : " and the Content-Type text/html"));
    }
  }

  /** The SDK takes an empty reply to a deletion for one without errors. */
  @Override
  public Optional<InputStream> modifyHttpResponseContent(
      Context.ModifyHttpResponse context, ExecutionAttributes attributes) {
    if (!(context.request() instanceof DeleteObjectsRequest)
        || !context.httpResponse().isSuccessful()
        || hasRequestId(context.httpResponse())) {
      return context.responseBody();
    }
    try (InputStream body = context.responseBody().orElse(InputStream.nullInputStream())) {
      byte[] content = body.readAllBytes();
      String text = new String(content, StandardCharsets.UTF_8);
      if (!text.contains("Delete") && !text.contains("<Error")) {
        throw createException(REQUEST_ID + " or DeleteResult");
      }
      return Optional.of(new ByteArrayInputStream(content));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean hasContent(InputStream body) {
    try {
      return body.read() >= 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void afterExecution(Context.AfterExecution context, ExecutionAttributes attributes) {
    if (context.response() instanceof ListObjectsV2Response page && page.isTruncated() == null) {
      throw createException("IsTruncated");
    }
    if (context.response() instanceof HeadObjectResponse head
        && (head.contentLength() == null || head.lastModified() == null)) {
      throw createException("Content-Length or Last-Modified");
    }
  }

  static boolean hasRequestId(SdkHttpResponse response) {
    return response.firstMatchingHeader(REQUEST_ID).isPresent();
  }

  static SdkClientException createException(String field) {
    return SdkClientException.create(
        "the response has no %s, so it is not from the store".formatted(field));
  }
}
