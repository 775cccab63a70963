package io.lineal.storage.s3;

import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.utils.IoUtils;

/** Turns the page that a gateway sends with HTTP 200 into a transient failure. */
final class GatewayPageInterceptor implements ExecutionInterceptor {
  @Override
  public void afterTransmission(Context.AfterTransmission context, ExecutionAttributes attributes) {
    if ((context.request() instanceof PutObjectRequest
            || context.request() instanceof GetObjectRequest)
        && context.httpResponse().isSuccessful()
        && context.httpResponse().firstMatchingHeader("ETag").isEmpty()) {
      context.responseBody().ifPresent(body -> IoUtils.closeQuietlyV2(body, null));
      throw createException("ETag");
    }
  }

  @Override
  public void afterExecution(Context.AfterExecution context, ExecutionAttributes attributes) {
    if (context.response() instanceof ListObjectsV2Response page && page.isTruncated() == null) {
      throw createException("IsTruncated");
    }
  }

  private static SdkClientException createException(String field) {
    return SdkClientException.create(
        "the response has no %s, so it is not from the store".formatted(field));
  }
}
