package io.lineal.functions.user;

import static java.lang.constant.ConstantDescs.CD_int;

import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.MethodTypeDesc;
import java.util.List;
import java.util.Optional;

/** Recognizes the calls into the JDK whose last argument is the length of a new array. */
final class SizedCalls {
  private SizedCalls() {}

  /** Returns the kind of that array's elements, or nothing for any other call. */
  static Optional<TypeKind> findElementKind(InvokeInstruction call) {
    String method = call.owner().asInternalName() + "." + call.name().stringValue();
    MethodTypeDesc type = call.typeSymbol();
    if (method.equals("java/util/Arrays.copyOf") && type.parameterCount() == 2) {
      return Optional.of(TypeKind.from(type.returnType().componentType()));
    }
    if (!type.parameterList().equals(List.of(CD_int))) {
      return Optional.empty();
    }
    return Optional.ofNullable(
        switch (method) {
          case "java/nio/ByteBuffer.allocate",
              "java/io/ByteArrayOutputStream.<init>",
              "java/lang/StringBuilder.<init>",
              "java/lang/StringBuffer.<init>" ->
              TypeKind.BYTE;
          case "java/nio/CharBuffer.allocate" -> TypeKind.CHAR;
          case "java/nio/ShortBuffer.allocate" -> TypeKind.SHORT;
          case "java/nio/IntBuffer.allocate" -> TypeKind.INT;
          case "java/nio/FloatBuffer.allocate" -> TypeKind.FLOAT;
          case "java/nio/LongBuffer.allocate" -> TypeKind.LONG;
          case "java/nio/DoubleBuffer.allocate" -> TypeKind.DOUBLE;
          case "java/util/ArrayList.<init>",
              "java/util/ArrayDeque.<init>",
              "java/util/PriorityQueue.<init>" ->
              TypeKind.REFERENCE;
          default -> null;
        });
  }
}
