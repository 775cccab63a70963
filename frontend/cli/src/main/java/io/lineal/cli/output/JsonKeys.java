package io.lineal.cli.output;

import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.core.type.TypeKind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The keys of the JSON objects in a value. A parser keeps one value per key, so a repeated field
 * name gets a suffix, as in {@code id_1}.
 *
 * @param children the keys in each field of a struct, or in the elements of an array or map
 */
record JsonKeys(boolean isStruct, List<String> names, List<JsonKeys> children) {
  static JsonKeys createKeys(DataType type) {
    if (type.kind() == TypeKind.ARRAY || type.kind() == TypeKind.MAP) {
      return new JsonKeys(false, List.of(), List.of(createKeys(type.getElementType())));
    }
    Set<String> takenNames = new HashSet<>(type.children().stream().map(Field::name).toList());
    Set<String> seenNames = new HashSet<>();
    List<String> names = new ArrayList<>();
    for (Field field : type.children()) {
      String name = field.name();
      if (!seenNames.add(name)) {
        for (int suffix = 1; !takenNames.add(name); suffix++) {
          name = field.name() + "_" + suffix;
        }
      }
      names.add(name);
    }
    return new JsonKeys(
        type.kind() == TypeKind.STRUCT,
        names,
        type.children().stream().map(field -> createKeys(field.type())).toList());
  }
}
