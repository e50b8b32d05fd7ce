package dev.throng.protocol.codec;

import static java.lang.constant.ConstantDescs.CD_Boolean;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * Generates a class that calls a record's accessors and constructor directly. Reflection boxes every number, and defines
 * a class per accessor on its 128th call, in the middle of a tick.
 */
final class RecordCompiler {
    private static final ClassDesc WRITER = describeClass(ByteWriter.class);
    private static final ClassDesc READER = describeClass(ByteReader.class);
    private static final ClassDesc ENCODER = describeClass(BiConsumer.class);
    private static final ClassDesc DECODER = describeClass(Function.class);
    private static final MethodTypeDesc ACCEPT = MethodTypeDesc.of(CD_void, CD_Object, CD_Object);
    private static final MethodTypeDesc APPLY = MethodTypeDesc.of(CD_Object, CD_Object);
    private static final MethodTypeDesc CONSTRUCTOR = MethodTypeDesc.of(CD_void, CD_Object.arrayType());

    /** The field with each component's encoder at index {@code 2 * i}, followed by its decoder. */
    private static final String DELEGATES = "delegates";

    private final ClassDesc record;
    private final ClassDesc generated;
    private final RecordComponent[] components;

    private RecordCompiler(Class<?> type) {
        record = describeClass(type);
        generated = ClassDesc.of(type.getName() + "$Layout");
        components = type.getRecordComponents();
    }

    /** {@code layouts} has one element per component of {@code type}, which must be in this class's module. */
    @SuppressWarnings("unchecked") // The generated class implements both interfaces.
    static Layout compileLayout(Class<?> type, List<Layout> layouts) {
        var delegates = new Object[2 * layouts.size()];
        Arrays.setAll(
                delegates,
                index -> index % 2 == 0
                        ? layouts.get(index / 2).encoder()
                        : layouts.get(index / 2).decoder());
        try {
            Object instance = MethodHandles.privateLookupIn(type, MethodHandles.lookup())
                    .defineHiddenClass(
                            new RecordCompiler(type).generateClass(), true, MethodHandles.Lookup.ClassOption.NESTMATE)
                    .lookupClass()
                    .getConstructor(Object[].class)
                    .newInstance((Object) delegates);
            return new Layout((BiConsumer<ByteWriter, Object>) instance, (Function<ByteReader, Object>) instance);
        } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException("type=%s is not accessible".formatted(type.getName()), e);
        }
    }

    private byte[] generateClass() {
        return ClassFile.of()
                .build(
                        generated,
                        builder -> builder.withInterfaceSymbols(ENCODER, DECODER)
                                .withField(DELEGATES, CD_Object.arrayType(), ClassFile.ACC_FINAL)
                                .withMethodBody(INIT_NAME, CONSTRUCTOR, ClassFile.ACC_PUBLIC, this::generateConstructor)
                                .withMethodBody("accept", ACCEPT, ClassFile.ACC_PUBLIC, this::generateEncoder)
                                .withMethodBody("apply", APPLY, ClassFile.ACC_PUBLIC, this::generateDecoder));
    }

    private void generateConstructor(CodeBuilder code) {
        code.aload(0).invokespecial(CD_Object, INIT_NAME, MTD_void);
        code.aload(0)
                .aload(1)
                .putfield(generated, DELEGATES, CD_Object.arrayType())
                .return_();
    }

    private void generateEncoder(CodeBuilder code) {
        for (int index = 0; index < components.length; index++) {
            ClassDesc type = describeClass(components[index].getType());
            boolean numeric = type.equals(CD_int) || type.equals(CD_long);
            if (!numeric) {
                loadDelegate(code, 2 * index);
            }
            code.aload(1).checkcast(WRITER).aload(2).checkcast(record);
            code.invokevirtual(record, components[index].getName(), MethodTypeDesc.of(type));
            if (type.equals(CD_int)) {
                code.i2l();
            } else if (type.equals(CD_boolean)) {
                code.invokestatic(CD_Boolean, "valueOf", MethodTypeDesc.of(CD_Boolean, CD_boolean));
            }
            if (numeric) {
                code.invokevirtual(WRITER, "writeSigned", MethodTypeDesc.of(CD_void, CD_long));
            } else {
                code.invokeinterface(ENCODER, "accept", ACCEPT);
            }
        }
        code.return_();
    }

    private void generateDecoder(CodeBuilder code) {
        var types = new ClassDesc[components.length];
        code.new_(record).dup();
        for (int index = 0; index < components.length; index++) {
            ClassDesc type = describeClass(components[index].getType());
            types[index] = type;
            if (type.equals(CD_int) || type.equals(CD_long)) {
                String methodName = type.equals(CD_int) ? "readSignedInt" : "readSigned";
                code.aload(1).checkcast(READER).invokevirtual(READER, methodName, MethodTypeDesc.of(type));
                continue;
            }
            loadDelegate(code, 2 * index + 1);
            code.aload(1).invokeinterface(DECODER, "apply", APPLY);
            if (type.equals(CD_boolean)) {
                code.checkcast(CD_Boolean).invokevirtual(CD_Boolean, "booleanValue", MethodTypeDesc.of(CD_boolean));
            } else {
                code.checkcast(type);
            }
        }
        code.invokespecial(record, INIT_NAME, MethodTypeDesc.of(CD_void, types)).areturn();
    }

    private void loadDelegate(CodeBuilder code, int index) {
        code.aload(0)
                .getfield(generated, DELEGATES, CD_Object.arrayType())
                .loadConstant(index)
                .aaload();
    }

    private static ClassDesc describeClass(Class<?> type) {
        return type.describeConstable().orElseThrow();
    }
}
