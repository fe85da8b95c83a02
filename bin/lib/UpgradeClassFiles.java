import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeTransform;

/**
 * Rewrites the classes of the jar {@code arguments[0]}, which must be on the class path, in the
 * format of Java 8. An ahead-of-time cache of JDK 25 omits classes that have no stack maps, such as
 * picocli's. journal/cli.md has the figures.
 */
void main(String[] arguments) throws IOException {
  var classFile = ClassFile.of(ClassFile.StackMapsOption.GENERATE_STACK_MAPS);
  ClassTransform upgrade =
      ClassTransform.transformingMethodBodies(CodeTransform.ACCEPT_ALL)
          .andThen(ClassTransform.endHandler(type -> type.withVersion(ClassFile.JAVA_8_VERSION, 0)));
  try (var jar = FileSystems.newFileSystem(Path.of(arguments[0]));
      var paths = Files.walk(jar.getPath("/"))) {
    for (Path path : paths.filter(path -> path.toString().endsWith(".class")).toList()) {
      var model = classFile.parse(path);
      if (model.majorVersion() < ClassFile.JAVA_6_VERSION) {
        Files.write(path, classFile.transformClass(model, upgrade));
      }
    }
  }
}
