package io.lineal.storage.s3;

import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.jspecify.annotations.Nullable;

/**
 * An element of a server's reply. The SDK's counterpart searches the class path for a parser on
 * each new thread.
 */
record XmlElement(String name, String text, Map<String, List<XmlElement>> childrenByName) {
  private static final int MAX_DEPTH = 16;

  static XmlElement parseDocument(InputStream body) throws XMLStreamException {
    XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
    factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
    XMLStreamReader reader = factory.createXMLStreamReader(body);
    reader.nextTag();
    return readElement(reader, 0);
  }

  List<XmlElement> listChildren(String childName) {
    return childrenByName.getOrDefault(childName, List.of());
  }

  /** Returns null unless exactly one child has {@code childName}. */
  @Nullable String findText(String childName) {
    List<XmlElement> children = listChildren(childName);
    return children.size() == 1 ? children.getFirst().text : null;
  }

  /** Reads up to the end of the element whose start is the current event. */
  private static XmlElement readElement(XMLStreamReader reader, int depth)
      throws XMLStreamException {
    if (depth > MAX_DEPTH) {
      throw new XMLStreamException("its elements are nested too deeply");
    }
    StringBuilder text = new StringBuilder();
    Map<String, List<XmlElement>> childrenByName = new HashMap<>();
    while (reader.next() != XMLStreamConstants.END_ELEMENT) {
      if (reader.isStartElement()) {
        XmlElement child = readElement(reader, depth + 1);
        childrenByName.computeIfAbsent(child.name, _ -> new ArrayList<>()).add(child);
      } else if (reader.isCharacters()) {
        text.append(reader.getText());
      }
    }
    return new XmlElement(reader.getLocalName(), text.toString(), childrenByName);
  }
}
