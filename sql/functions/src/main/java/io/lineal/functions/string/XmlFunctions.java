package io.lineal.functions.string;

import static io.lineal.functions.catalog.FunctionProperties.FALLIBLE;

import io.lineal.functions.catalog.FunctionFamily;
import io.lineal.functions.kernel.Arguments;
import io.lineal.functions.kernel.Kernels;
import io.lineal.functions.kernel.RowErrors;
import java.io.IOException;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import javax.xml.XMLConstants;
import javax.xml.namespace.QName;
import javax.xml.parsers.DocumentBuilder;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import javax.xml.xpath.XPath;
import javax.xml.xpath.XPathConstants;
import javax.xml.xpath.XPathExpressionException;
import javax.xml.xpath.XPathFactory;
import org.jspecify.annotations.Nullable;
import org.w3c.dom.NodeList;
import org.xml.sax.InputSource;
import org.xml.sax.SAXException;
import org.xml.sax.helpers.DefaultHandler;

/** The XPath functions. A document type is refused, so no document can name a file or a URL. */
final class XmlFunctions {
  private XmlFunctions() {}

  static void defineFunctions(FunctionFamily family) {
    defineFunction(
        family,
        "xpath",
        "ARRAY<STRING>",
        XPathConstants.NODESET,
        nodes -> listValues((NodeList) nodes));
    defineFunction(family, "xpath_string", "STRING", XPathConstants.STRING, text -> text);
    defineFunction(family, "xpath_boolean", "BOOLEAN", XPathConstants.BOOLEAN, flag -> flag);
    defineNumber(family, "xpath_double", "DOUBLE", Double::doubleValue);
    defineNumber(family, "xpath_number", "DOUBLE", Double::doubleValue);
    defineNumber(family, "xpath_float", "FLOAT", Double::floatValue);
    defineNumber(family, "xpath_long", "BIGINT", Double::longValue);
    defineNumber(family, "xpath_int", "INT", Double::intValue);
    defineNumber(family, "xpath_short", "SMALLINT", Double::shortValue);
  }

  private static void defineNumber(
      FunctionFamily family, String name, String type, Function<Double, Object> conversion) {
    defineFunction(
        family, name, type, XPathConstants.NUMBER, number -> conversion.apply((Double) number));
  }

  private static void defineFunction(
      FunctionFamily family,
      String name,
      String type,
      QName resultKind,
      UnaryOperator<Object> conversion) {
    family
        .define(name + "(STRING, STRING) -> " + type, FALLIBLE)
        .requireLosslessCasts(0, 1)
        .implementPerCall(
            _ -> {
              DocumentBuilder parser = createParser();
              XPath path = XPathFactory.newDefaultInstance().newXPath();
              return Kernels.computeObject(
                  row ->
                      row.getString(0).isEmpty() || row.getString(1).isEmpty()
                          ? null
                          : conversion.apply(evaluatePath(row, parser, path, resultKind)));
            });
  }

  private static Object evaluatePath(
      Arguments row, DocumentBuilder parser, XPath path, QName resultKind) {
    try {
      return path.evaluate(
          row.getString(1),
          parser.parse(new InputSource(new StringReader(row.getString(0)))),
          resultKind);
    } catch (XPathExpressionException | SAXException | IOException e) {
      throw RowErrors.createInvalidArgument(String.valueOf(e.getMessage()));
    }
  }

  private static DocumentBuilder createParser() {
    try {
      DocumentBuilderFactory factory = DocumentBuilderFactory.newDefaultInstance();
      factory.setFeature(XMLConstants.FEATURE_SECURE_PROCESSING, true);
      factory.setFeature("http://apache.org/xml/features/disallow-doctype-decl", true);
      DocumentBuilder parser = factory.newDocumentBuilder();
      // The default handler also prints each error.
      parser.setErrorHandler(new DefaultHandler());
      return parser;
    } catch (ParserConfigurationException e) {
      throw new IllegalStateException(e);
    }
  }

  private static List<@Nullable String> listValues(NodeList nodes) {
    List<@Nullable String> values = new ArrayList<>();
    for (int i = 0; i < nodes.getLength(); i++) {
      values.add(nodes.item(i).getNodeValue());
    }
    return values;
  }
}
