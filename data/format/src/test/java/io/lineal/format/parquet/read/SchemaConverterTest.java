package io.lineal.format.parquet.read;

import static org.apache.parquet.format.FieldRepetitionType.OPTIONAL;
import static org.apache.parquet.format.FieldRepetitionType.REPEATED;
import static org.apache.parquet.format.FieldRepetitionType.REQUIRED;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.junit.jupiter.api.Test;

/** Covers the list forms of the format's backward-compatibility rules. */
class SchemaConverterTest {
  @Test
  void convertsRepeatedFieldWithoutAnnotation() {
    assertColumn("ARRAY<INT>", 1, createInt("a", REPEATED));
    assertColumn(
        "ARRAY<STRUCT<x: INT>>", 2, createGroup("a", REPEATED, 1), createInt("x", OPTIONAL));
  }

  @Test
  void convertsListsOfTwoLevels() {
    assertColumn("ARRAY<INT>", 2, createList("a", OPTIONAL), createInt("array", REPEATED));
    assertColumn(
        "ARRAY<STRUCT<x: INT>>",
        2,
        createList("a", OPTIONAL),
        createGroup("array", REPEATED, 1),
        createInt("x", REQUIRED));
    assertColumn(
        "ARRAY<STRUCT<x: INT>>",
        1,
        createList("a", REQUIRED),
        createGroup("a_tuple", REPEATED, 1),
        createInt("x", REQUIRED));
    assertColumn(
        "ARRAY<STRUCT<x: INT, y: INT>>",
        2,
        createList("a", OPTIONAL),
        createGroup("element", REPEATED, 2),
        createInt("x", REQUIRED),
        createInt("y", REQUIRED));
    assertColumn(
        "ARRAY<ARRAY<INT>>",
        3,
        createList("a", OPTIONAL),
        createList("array", REPEATED),
        createInt("array", REPEATED));
  }

  @Test
  void convertsListOfThreeLevelsWithAnyNames() {
    assertColumn(
        "ARRAY<INT>",
        3,
        createList("a", OPTIONAL),
        createGroup("bag", REPEATED, 1),
        createInt("array", OPTIONAL));
  }

  @Test
  void convertsMapInListOfTwoLevels() {
    assertColumn(
        "ARRAY<MAP<INT, INT>>",
        3,
        createList("a", OPTIONAL),
        createGroup("array", REPEATED, 1).setConverted_type(ConvertedType.MAP),
        createGroup("key_value", REPEATED, 2),
        createInt("key", REQUIRED),
        createInt("value", REQUIRED));
  }

  private static void assertColumn(
      String expectedType, int expectedLeafLevel, SchemaElement... elements) {
    FileField field =
        SchemaConverter.convertSchema(
                Stream.concat(Stream.of(createGroup("root", REQUIRED, 1)), Stream.of(elements))
                    .toList())
            .getFirst();

    assertThat(field.type()).hasToString(expectedType);
    assertThat(field.streamLeaves()).allMatch(leaf -> leaf.definitionLevel() == expectedLeafLevel);
  }

  private static SchemaElement createInt(String name, FieldRepetitionType repetition) {
    return new SchemaElement(name).setRepetition_type(repetition).setType(Type.INT32);
  }

  private static SchemaElement createGroup(
      String name, FieldRepetitionType repetition, int childCount) {
    return new SchemaElement(name).setRepetition_type(repetition).setNum_children(childCount);
  }

  private static SchemaElement createList(String name, FieldRepetitionType repetition) {
    return createGroup(name, repetition, 1).setConverted_type(ConvertedType.LIST);
  }
}
