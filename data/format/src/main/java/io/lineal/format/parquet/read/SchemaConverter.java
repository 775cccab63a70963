package io.lineal.format.parquet.read;

import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.format.parquet.encoding.MalformedDataException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.SchemaElement;

/** Converts a footer's flattened schema to a tree. */
public final class SchemaConverter {
  public static final int MAX_DEPTH = 200;

  private record Node(SchemaElement element, List<Node> children, int leafIndex) {
    boolean isRepeated() {
      return element.getRepetition_type() == FieldRepetitionType.REPEATED;
    }
  }

  private final Iterator<SchemaElement> elements;
  private int leafCount;

  private SchemaConverter(List<SchemaElement> elements) {
    this.elements = elements.iterator();
  }

  /** Returns the top-level fields. */
  static List<FileField> convertSchema(List<SchemaElement> elements) {
    return convertChildren(new SchemaConverter(elements).readNode(0), 0, 0, 0);
  }

  private Node readNode(int depth) {
    if (!elements.hasNext() || depth > MAX_DEPTH) {
      throw new MalformedDataException(
          "the schema is incomplete or nested more than " + MAX_DEPTH + " levels deep");
    }
    SchemaElement element = elements.next();
    List<Node> children = new ArrayList<>();
    for (int i = 0; i < element.getNum_children(); i++) {
      children.add(readNode(depth + 1));
    }
    return new Node(
        element, children, children.isEmpty() && element.isSetType() ? leafCount++ : -1);
  }

  private static List<FileField> convertChildren(
      Node parent, int slotLevel, int level, int repetitionLevel) {
    return parent.children().stream()
        .map(child -> convertField(child, slotLevel, level, repetitionLevel))
        .toList();
  }

  private static FileField convertField(
      Node node, int slotLevel, int parentLevel, int repetitionLevel) {
    if (node.isRepeated()) {
      FileField element = convertValue(node, parentLevel + 1, parentLevel + 1, repetitionLevel + 1);
      // An annotation of the node describes the element, not this list.
      return createList(node, element, false, slotLevel, parentLevel, repetitionLevel);
    }
    boolean isOptional = node.element().getRepetition_type() == FieldRepetitionType.OPTIONAL;
    return convertValue(node, slotLevel, parentLevel + (isOptional ? 1 : 0), repetitionLevel);
  }

  /** Converts a node whose own repetition is already counted in the levels. */
  private static FileField convertValue(Node node, int slotLevel, int level, int repetitionLevel) {
    if (node.leafIndex() >= 0) {
      DataType type = StoredType.create(node.element()).type();
      return new FileField(
          node.element(), type, List.of(), slotLevel, level, repetitionLevel, node.leafIndex());
    }
    boolean hasRepeatedChild =
        node.children().size() == 1 && node.children().getFirst().isRepeated();
    if (hasRepeatedChild && (isList(node.element()) || isMap(node.element()))) {
      Node repeated = node.children().getFirst();
      FileField element =
          isMap(node.element()) || isLegacyElement(node, repeated)
              ? convertValue(repeated, level + 1, level + 1, repetitionLevel + 1)
              : convertField(
                  repeated.children().getFirst(), level + 1, level + 1, repetitionLevel + 1);
      return createList(node, element, isMap(node.element()), slotLevel, level, repetitionLevel);
    }
    List<FileField> children = convertChildren(node, slotLevel, level, repetitionLevel);
    DataType type =
        DataType.createStruct(
            children.stream().map(child -> new Field(child.getName(), child.type())).toList());
    return new FileField(node.element(), type, children, slotLevel, level, repetitionLevel, -1);
  }

  private static FileField createList(
      Node node, FileField element, boolean isMap, int slotLevel, int level, int repetitionLevel) {
    List<Field> fields = element.type().children();
    DataType type =
        isMap && fields.stream().map(Field::name).toList().equals(List.of("key", "value"))
            ? DataType.createMap(fields.get(0).type(), fields.get(1).type())
            : DataType.createArray(element.type());
    return new FileField(
        node.element(), type, List.of(element), slotLevel, level, repetitionLevel, -1);
  }

  /** Applies the format's backward-compatibility rules for lists of two levels. */
  private static boolean isLegacyElement(Node list, Node repeated) {
    String name = repeated.element().getName();
    return repeated.children().size() != 1
        || repeated.children().getFirst().isRepeated()
        || name.equals("array")
        || name.equals(list.element().getName() + "_tuple");
  }

  private static boolean isList(SchemaElement element) {
    return element.getConverted_type() == ConvertedType.LIST
        || (element.isSetLogicalType() && element.getLogicalType().isSetLIST());
  }

  static boolean isMap(SchemaElement element) {
    return element.getConverted_type() == ConvertedType.MAP
        || element.getConverted_type() == ConvertedType.MAP_KEY_VALUE
        || (element.isSetLogicalType() && element.getLogicalType().isSetMAP());
  }
}
