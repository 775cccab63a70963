package io.lineal.storage.s3;

import java.io.IOException;
import java.io.InputStream;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import javax.xml.stream.XMLStreamException;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/** Reads the fields that {@link S3Store} uses from a reply to ListObjectsV2. */
final class ListingParser {
  private ListingParser() {}

  /** An incomplete or foreign reply is a transient failure. */
  static ListObjectsV2Response parsePage(InputStream body) throws IOException {
    try {
      return convertPage(XmlElement.parseDocument(body));
    } catch (XMLStreamException | DateTimeException | IllegalArgumentException e) {
      throw new IOException("the listing is malformed: " + e.getMessage(), e);
    }
  }

  private static ListObjectsV2Response convertPage(XmlElement page) {
    // A server that ignores the requested encoding does not name it.
    UnaryOperator<String> decoder =
        "url".equals(page.findText("EncodingType"))
            ? SdkHttpUtils::urlDecode
            : UnaryOperator.identity();
    List<S3Object> objects = new ArrayList<>();
    for (XmlElement object : page.listChildren("Contents")) {
      objects.add(
          S3Object.builder()
              .key(decoder.apply(getText(object, "Key")))
              .size(Long.valueOf(getText(object, "Size")))
              .eTag(object.findText("ETag"))
              .lastModified(Instant.parse(getText(object, "LastModified")))
              .build());
    }
    List<CommonPrefix> prefixes = new ArrayList<>();
    for (XmlElement prefix : page.listChildren("CommonPrefixes")) {
      prefixes.add(CommonPrefix.builder().prefix(decoder.apply(getText(prefix, "Prefix"))).build());
    }
    boolean isTruncated = !getText(page, "IsTruncated").equalsIgnoreCase("false");
    return ListObjectsV2Response.builder()
        .isTruncated(isTruncated)
        .nextContinuationToken(isTruncated ? getText(page, "NextContinuationToken") : null)
        .contents(objects)
        .commonPrefixes(prefixes)
        .build();
  }

  private static String getText(XmlElement parent, String childName) {
    String text = parent.findText(childName);
    if (text == null) {
      throw GatewayPageInterceptor.createException(childName);
    }
    return text;
  }
}
