package io.lineal.functions.user;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;

import io.lineal.core.SoftReferences;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.attribute.StackMapTableAttribute;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.NewMultiArrayInstruction;
import java.lang.classfile.instruction.NewPrimitiveArrayInstruction;
import java.lang.classfile.instruction.NewReferenceArrayInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.ref.SoftReference;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Adds calls of {@link AllocationChecks} to one method. It adds no branch, so the method's stack
 * map frames stay valid, and no other class has to be loaded to compute new ones.
 */
final class AllocationCheckInserter implements CodeTransform {
  private static final ClassDesc CHECKS = describeClass(AllocationChecks.class);
  private static final ClassDesc SOFT_REFERENCE = describeClass(SoftReference.class);
  private static final Set<String> GROWTH_METHODS =
      Set.of("add", "addLast", "append", "offer", "push", "put", "putIfAbsent", "write");

  private static final int MAX_NUMBER_LENGTH = 24;

  private final CodeModel code;

  /** The instructions so far that may allocate, in total and before each label. */
  private int allocationCount;

  private final Map<Label, Integer> allocationCountsByLabel = new HashMap<>();

  private AllocationCheckInserter(CodeModel code) {
    this.code = code;
  }

  /** Returns the class unchanged if it is malformed, or if a method would exceed a size limit. */
  static byte[] insertChecks(byte[] classBytes) {
    ClassFile format =
        ClassFile.of(
            ClassFile.StackMapsOption.DROP_STACK_MAPS,
            ClassFile.ShortJumpsOption.FAIL_ON_SHORT_JUMPS);
    try {
      return format.transformClass(
          format.parse(classBytes),
          ClassTransform.transformingMethods(
              (method, element) -> {
                if (element instanceof CodeModel code) {
                  method.transformCode(code, new AllocationCheckInserter(code));
                } else {
                  method.with(element);
                }
              }));
    } catch (IllegalArgumentException _) {
      return classBytes;
    }
  }

  /** Recursion and the lambdas of a stream repeat without a loop in user code. */
  @Override
  public void atStart(CodeBuilder builder) {
    if (code.elementStream().anyMatch(AllocationCheckInserter::mayAllocate)) {
      callCheck(builder, "pollHeap");
    }
  }

  @Override
  public void accept(CodeBuilder builder, CodeElement element) {
    if (mayAllocate(element)) {
      allocationCount++;
    }
    switch (element) {
      case LabelTarget target -> allocationCountsByLabel.put(target.label(), allocationCount);
      case BranchInstruction branch when endsAllocatingLoop(branch) ->
          callCheck(builder, "pollHeap");
      case NewPrimitiveArrayInstruction array -> checkArray(builder, array.typeKind());
      case NewReferenceArrayInstruction _ -> checkArray(builder, TypeKind.REFERENCE);
      case NewMultiArrayInstruction array -> checkNestedArrays(builder, array);
      case InvokeInstruction call when isCallOf(call, SOFT_REFERENCE, "<init>") -> {
        accessReceiver(builder, call, _ -> builder.dup());
        builder
            .with(call)
            .invokestatic(
                describeClass(SoftReferences.class),
                "addUserReference",
                MethodTypeDesc.of(CD_void, SOFT_REFERENCE));
        return;
      }
      case InvokeInstruction call when isCallOf(call, CD_String, "repeat") ->
          callCheck(builder.dup2(), "checkRepetition", CD_String, CD_int);
      case InvokeInstruction call when mayGrowContainer(call) ->
          accessReceiver(builder, call, slots -> checkGrowth(builder, call, slots));
      case InvokeInstruction call ->
          SizedCalls.findElementKind(call).ifPresent(kind -> checkArray(builder, kind));
      default -> {}
    }
    builder.with(element);
  }

  @Override
  public void atEnd(CodeBuilder builder) {
    code.findAttribute(Attributes.stackMapTable())
        .ifPresent(table -> builder.with(StackMapTableAttribute.of(table.entries())));
  }

  /** The exceptions are frequent in numeric and text loops, which a poll would slow down. */
  private static boolean mayAllocate(CodeElement element) {
    return switch (element) {
      case InvokeInstruction call ->
          !call.owner().name().equalsString("java/lang/Math")
              && !isCallOf(call, CD_String, "charAt")
              && !isCallOf(call, CD_String, "length");
      case InvokeDynamicInstruction _,
          NewPrimitiveArrayInstruction _,
          NewReferenceArrayInstruction _,
          NewMultiArrayInstruction _ ->
          true;
      default -> false;
    };
  }

  private boolean endsAllocatingLoop(BranchInstruction branch) {
    return allocationCountsByLabel.getOrDefault(branch.target(), allocationCount) < allocationCount;
  }

  private static boolean isCallOf(InvokeInstruction call, ClassDesc owner, String name) {
    return call.name().equalsString(name) && call.owner().matches(owner);
  }

  private static boolean mayGrowContainer(InvokeInstruction call) {
    return (call.opcode() == Opcode.INVOKEVIRTUAL || call.opcode() == Opcode.INVOKEINTERFACE)
        && GROWTH_METHODS.contains(call.name().stringValue())
        && call.owner().asInternalName().startsWith("java/");
  }

  private static void checkGrowth(CodeBuilder builder, InvokeInstruction call, int[] slots) {
    builder.dup();
    switch (call.name().stringValue() + call.type().stringValue().split("\\)", 2)[0]) {
      case "write([BII", "append([CII" -> builder.iload(slots[2]);
      case "write([B", "append(Ljava/lang/String;", "append(Ljava/lang/CharSequence;" ->
          builder
              .aload(slots[0])
              .invokestatic(CHECKS, "countElements", MethodTypeDesc.of(CD_int, CD_Object));
      case "append(I", "append(J", "append(F", "append(D" ->
          builder.loadConstant(MAX_NUMBER_LENGTH);
      default -> builder.loadConstant(1);
    }
    callCheck(builder, "checkGrowth", CD_Object, CD_int);
  }

  private static void checkArray(CodeBuilder builder, TypeKind elementKind) {
    builder.dup().loadConstant(getElementBytes(elementKind));
    callCheck(builder, "checkArray", CD_int, CD_int);
  }

  private static void checkNestedArrays(CodeBuilder builder, NewMultiArrayInstruction array) {
    List<TypeKind> kinds = Collections.nCopies(array.dimensions(), TypeKind.INT);
    int[] slots = storeOperands(builder, kinds);
    ClassDesc elementType = array.arrayType().asSymbol();
    builder.loadConstant(slots.length).newarray(TypeKind.INT);
    for (int index = 0; index < slots.length; index++) {
      builder.dup().loadConstant(index).iload(slots[index]).iastore();
      elementType = elementType.componentType();
    }
    builder.loadConstant(getElementBytes(TypeKind.from(elementType)));
    callCheck(builder, "checkNestedArrays", CD_int.arrayType(), CD_int);
    loadOperands(builder, kinds, slots);
  }

  /**
   * Emits {@code access} while the receiver of {@code call} is on top of the operand stack. It gets
   * the local variable slots of the arguments.
   */
  private static void accessReceiver(
      CodeBuilder builder, InvokeInstruction call, Consumer<int[]> access) {
    List<TypeKind> kinds = call.typeSymbol().parameterList().stream().map(TypeKind::from).toList();
    int[] slots = storeOperands(builder, kinds);
    access.accept(slots);
    loadOperands(builder, kinds, slots);
  }

  private static int[] storeOperands(CodeBuilder builder, List<TypeKind> kinds) {
    int[] slots = kinds.stream().mapToInt(builder::allocateLocal).toArray();
    for (int index = slots.length - 1; index >= 0; index--) {
      builder.storeLocal(kinds.get(index), slots[index]);
    }
    return slots;
  }

  private static void loadOperands(CodeBuilder builder, List<TypeKind> kinds, int[] slots) {
    for (int index = 0; index < slots.length; index++) {
      builder.loadLocal(kinds.get(index), slots[index]);
    }
  }

  private static int getElementBytes(TypeKind kind) {
    return switch (kind) {
      case BOOLEAN, BYTE -> 1;
      case CHAR, SHORT -> 2;
      case INT, FLOAT -> 4;
      case REFERENCE -> AllocationChecks.REFERENCE_BYTES;
      default -> 8;
    };
  }

  private static void callCheck(CodeBuilder builder, String name, ClassDesc... parameterTypes) {
    builder.invokestatic(CHECKS, name, MethodTypeDesc.of(CD_void, parameterTypes));
  }

  private static ClassDesc describeClass(Class<?> type) {
    return ClassDesc.of(type.getName());
  }
}
