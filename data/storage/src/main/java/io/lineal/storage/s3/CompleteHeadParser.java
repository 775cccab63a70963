package io.lineal.storage.s3;

import java.io.EOFException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import org.apache.hc.client5.http.impl.io.DefaultHttpResponseParserFactory;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.io.HttpMessageParser;
import org.apache.hc.core5.http.io.SessionInputBuffer;

/**
 * Refuses a response that ends within its head. HttpCore takes the end of the stream for the end of
 * the headers, so a truncated Content-Length would become an object's size.
 */
final class CompleteHeadParser implements HttpMessageParser<ClassicHttpResponse> {
  private final HttpMessageParser<ClassicHttpResponse> delegate =
      DefaultHttpResponseParserFactory.INSTANCE.create();

  @Override
  public ClassicHttpResponse parse(SessionInputBuffer buffer, InputStream input)
      throws IOException, HttpException {
    return delegate.parse(
        buffer,
        new FilterInputStream(input) {
          @Override
          public int read(byte[] bytes, int offset, int length) throws IOException {
            int byteCount = super.read(bytes, offset, length);
            if (byteCount < 0) {
              throw new EOFException("the response ended before the end of its headers");
            }
            return byteCount;
          }
        });
  }
}
