package io.lineal.storage.s3;

import java.io.IOException;
import java.io.InputStream;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/** Reads the fields that {@link S3Store} uses from a reply to ListObjectsV2. */
final class ListingParser {
  /** An element with its text, and its children by name. */
  private record Element(StringBuilder text, Map<String, List<Element>> children) {
    List<Element> listChildren(String name) {
      return children.getOrDefault(name, List.of());
    }

    /** Returns the text of the only child {@code name}. */
    String getText(String name) {
      if (listChildren(name).size() != 1) {
        throw GatewayPageInterceptor.createException(name);
      }
      return listChildren(name).getFirst().text.toString();
    }
  }

  private ListingParser() {}

  /** An incomplete or foreign reply is a transient failure. */
  static ListObjectsV2Response parsePage(InputStream body) throws IOException {
    XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
    factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
    try {
      XMLStreamReader reader = factory.createXMLStreamReader(body);
      reader.nextTag();
      return convertPage(readElement(reader, 0));
    } catch (XMLStreamException | DateTimeException | IllegalArgumentException e) {
      throw new IOException("the listing is malformed: " + e.getMessage(), e);
    }
  }

  private static ListObjectsV2Response convertPage(Element page) {
    // A server that ignores the requested encoding does not name it.
    UnaryOperator<String> decoder =
        page.listChildren("EncodingType").stream().anyMatch(type -> "url".contentEquals(type.text))
            ? SdkHttpUtils::urlDecode
            : UnaryOperator.identity();
    List<S3Object> objects = new ArrayList<>();
    for (Element object : page.listChildren("Contents")) {
      objects.add(
          S3Object.builder()
              .key(decoder.apply(object.getText("Key")))
              .size(Long.valueOf(object.getText("Size")))
              .eTag(object.listChildren("ETag").isEmpty() ? null : object.getText("ETag"))
              .lastModified(Instant.parse(object.getText("LastModified")))
              .build());
    }
    List<CommonPrefix> prefixes = new ArrayList<>();
    for (Element prefix : page.listChildren("CommonPrefixes")) {
      prefixes.add(CommonPrefix.builder().prefix(decoder.apply(prefix.getText("Prefix"))).build());
    }
    boolean isTruncated = !page.getText("IsTruncated").equalsIgnoreCase("false");
    return ListObjectsV2Response.builder()
        .isTruncated(isTruncated)
        .nextContinuationToken(isTruncated ? page.getText("NextContinuationToken") : null)
        .contents(objects)
        .commonPrefixes(prefixes)
        .build();
  }

  /** Reads up to the end of the element whose start is the current event. */
  private static Element readElement(XMLStreamReader reader, int depth) throws XMLStreamException {
    if (depth > 16) {
      throw new XMLStreamException("its elements are nested too deeply");
    }
    Element element = new Element(new StringBuilder(), new HashMap<>());
    while (reader.next() != XMLStreamConstants.END_ELEMENT) {
      if (reader.isStartElement()) {
        element
            .children
            .computeIfAbsent(reader.getLocalName(), _ -> new ArrayList<>())
            .add(readElement(reader, depth + 1));
      } else if (reader.isCharacters()) {
        element.text.append(reader.getText());
      }
    }
    return element;
  }
}
