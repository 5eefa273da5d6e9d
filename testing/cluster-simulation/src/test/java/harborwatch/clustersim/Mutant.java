package harborwatch.clustersim;

import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.tools.ToolProvider;

/** A simulation, loaded afresh over a source file that was compiled with a bug. So the product needs no switch for any. */
public final class Mutant extends ClassLoader {
    private final Path folder;
    private final Method run;

    /**
     * @param file its module, and its path within that module's package
     * @param simulation a static method that takes a seed
     */
    public Mutant(String file, String right, String wrong, Path folder, Class<?> owner, String simulation)
            throws IOException, ReflectiveOperationException {
        this.folder = folder;
        Path original = Path.of("../../server", Path.of(file).getName(0).toString(), "src/main/java/harborwatch", file);
        String source = Files.readString(original);
        if (!source.contains(right) || source.indexOf(right) != source.lastIndexOf(right)) {
            throw new IllegalStateException(file + " must hold this just once: " + right);
        }
        Path changed = Files.writeString(folder.resolve(original.getFileName()), source.replace(right, wrong));
        String[] arguments = {"-proc:none", "-d", folder.toString(), changed.toString()};
        if (ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments) != 0) {
            throw new IllegalStateException(file + " does not compile with: " + wrong);
        }
        run = loadClass(owner.getName()).getDeclaredMethod(simulation, long.class);
        run.setAccessible(true);
    }

    /** What went wrong, or nothing. */
    public String failure(long seed) {
        try {
            run.invoke(null, seed);
            return "";
        } catch (InvocationTargetException e) {
            return String.valueOf(e.getTargetException().getMessage());
        } catch (IllegalAccessException e) {
            throw new LinkageError(e.getMessage(), e);
        }
    }

    @Override
    protected synchronized Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        if (!name.startsWith("harborwatch.")) {
            return super.loadClass(name, resolve);
        }
        Class<?> loaded = findLoadedClass(name);
        if (loaded != null) {
            return loaded;
        }
        String file = name.replace('.', '/') + ".class";
        Path changed = folder.resolve(file);
        try (InputStream in = Files.exists(changed) ? Files.newInputStream(changed) : getResourceAsStream(file)) {
            byte[] bytes = in.readAllBytes();
            return defineClass(name, bytes, 0, bytes.length);
        } catch (IOException e) {
            throw new ClassNotFoundException(name, e);
        }
    }
}
