package harborwatch.testing;

import static java.lang.constant.ConstantDescs.CD_Object;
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
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Loads the product's classes anew, so that they count the bytecode instructions that they run. No machine's speed alters that. */
public final class CountingLoader extends ClassLoader {
    private static final ClassDesc COUNTER = ClassDesc.of(Counter.class.getName());

    /** For one thread. */
    public static final class Counter {
        private static long instructions;
        private static Consumer<Object> watcher = _ -> {};

        private Counter() {}

        public static void add(int count) {
            instructions += count;
        }

        /** It will be given the first argument of each call of a watched method. */
        public static void watch(Consumer<Object> newWatcher) {
            watcher = newWatcher;
        }

        public static void onCall(Object argument) {
            watcher.accept(argument);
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

    private static final class Watching implements CodeTransform {
        @Override
        public void atStart(CodeBuilder code) {
            code.aload(code.parameterSlot(0)).invokestatic(COUNTER, "onCall", MethodTypeDesc.of(CD_void, CD_Object));
        }

        @Override
        public void accept(CodeBuilder code, CodeElement element) {
            code.with(element);
        }
    }

    private final List<String> counted;
    private final Predicate<MethodModel> isWatched;
    private final ClassFile classFiles = ClassFile.of(
            ClassFile.ClassHierarchyResolverOption.of(
                    ClassHierarchyResolver.ofResourceParsing(getParent()).cached()),
            ClassFile.DebugElementsOption.DROP_DEBUG);

    /** Counts in the classes whose names begin in one of these ways. Only their methods can be watched. */
    public CountingLoader(List<String> counted, Predicate<MethodModel> isWatched) {
        super(CountingLoader.class.getClassLoader());
        this.counted = counted;
        this.isWatched = isWatched;
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        boolean isCounted = counted.stream().anyMatch(name::startsWith);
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

    /** In two passes, since the JDK would apply a chain of both only to the watched methods. */
    private byte[] counting(byte[] bytes) {
        byte[] counting = classFiles.transformClass(
                classFiles.parse(bytes),
                ClassTransform.transformingMethodBodies(CodeTransform.ofStateful(Counting::new)));
        return classFiles.transformClass(
                classFiles.parse(counting), ClassTransform.transformingMethodBodies(isWatched, new Watching()));
    }
}
