package harborwatch.checker.offline;

import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Instruction;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.stream.Stream;

/** Loads the product's classes anew, so that they count the bytecode instructions that they run. No machine's speed alters that. */
final class CountingLoader extends ClassLoader {
    private static final ClassDesc COUNTER = ClassDesc.of(Counter.class.getName());

    /** For one thread. */
    public static final class Counter {
        private static long instructions;

        private Counter() {}

        public static void add(int count) {
            instructions += count;
        }

        public static long read() {
            return instructions;
        }
    }

    private static final class Counting implements CodeTransform {
        private int uncounted;

        @Override
        public void accept(CodeBuilder code, CodeElement element) {
            uncounted += element instanceof Instruction ? 1 : 0;
            boolean endsBlock = element instanceof BranchInstruction
                    || element instanceof ReturnInstruction
                    || element instanceof LabelTarget;
            if (endsBlock && uncounted > 0) {
                code.loadConstant(uncounted).invokestatic(COUNTER, "add", MethodTypeDesc.of(CD_void, CD_int));
                uncounted = 0;
            }
            code.with(element);
        }
    }

    private final ClassFile classFiles = ClassFile.of(
            ClassFile.ClassHierarchyResolverOption.of(
                    ClassHierarchyResolver.ofResourceParsing(getParent()).cached()),
            ClassFile.DebugElementsOption.DROP_DEBUG);

    CountingLoader() {
        super(CountingLoader.class.getClassLoader());
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        boolean isCounted = Stream.of("harborwatch.tracking.", "harborwatch.model.", "it.unimi.")
                .anyMatch(name::startsWith);
        if (!isCounted && !name.startsWith("harborwatch.")) {
            return super.loadClass(name, resolve);
        }
        Class<?> loaded = findLoadedClass(name);
        if (loaded != null) {
            return loaded;
        }
        try (InputStream in = requireNonNull(getResourceAsStream(name.replace('.', '/') + ".class"))) {
            byte[] bytes = isCounted ? counting(in.readAllBytes()) : in.readAllBytes();
            return defineClass(name, bytes, 0, bytes.length);
        } catch (IOException e) {
            throw new ClassNotFoundException(name, e);
        }
    }

    private byte[] counting(byte[] bytes) {
        return classFiles.transformClass(
                classFiles.parse(bytes),
                ClassTransform.transformingMethodBodies(CodeTransform.ofStateful(Counting::new)));
    }
}
