package org.halvern.replication.faults;

import static net.bytebuddy.matcher.ElementMatchers.isPublic;
import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.namedOneOf;
import static net.bytebuddy.matcher.ElementMatchers.none;
import static net.bytebuddy.matcher.ElementMatchers.takesArgument;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.lang.instrument.Instrumentation;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.BiPredicate;
import net.bytebuddy.agent.ByteBuddyAgent;
import net.bytebuddy.agent.builder.AgentBuilder;
import net.bytebuddy.asm.Advice;
import net.bytebuddy.description.method.MethodDescription;
import net.bytebuddy.dynamic.ClassFileLocator;
import net.bytebuddy.dynamic.loading.ClassInjector;
import net.bytebuddy.matcher.ElementMatcher;

/**
 * Lets a test fail the JDK's file calls, each in the way that it reports an I/O error. Ratis uses
 * {@code java.io.File}, so a file system of our own would miss its calls.
 */
final class FileCalls {
  private static final String HOOK = "org.halvern.replication.faults.FileCallHook";

  private FileCalls() {}

  /** Once for a JVM. The hook's jar goes into the folder. */
  static void intercept(BiPredicate<String, Object[]> fails, Path folder) throws IOException {
    Instrumentation jvm = ByteBuddyAgent.install();
    byte[] hook = ClassFileLocator.ForClassLoader.ofSystemLoader().locate(HOOK).resolve();
    ClassInjector.UsingInstrumentation.of(
            folder.toFile(), ClassInjector.UsingInstrumentation.Target.BOOTSTRAP, jvm)
        .injectRaw(Map.of(HOOK, hook));
    // Loading classes makes file calls too, so the hook must have all of its own by then.
    var _ = fails.test("exists", new Object[] {folder});
    FileCallHook.fails = fails;
    advise(
        jvm,
        Throws.class,
        namedOneOf(
                "newFileChannel",
                "newDirectoryStream",
                "createDirectory",
                "createLink",
                "implDelete",
                "move",
                "copy",
                "checkAccess",
                "readAttributes",
                "readAttributesIfExists")
            .and(takesArgument(0, Path.class)),
        "sun.nio.fs.AbstractFileSystemProvider",
        "sun.nio.fs.UnixFileSystemProvider",
        "sun.nio.fs.UnixSecureDirectoryStream");
    advise(
        jvm,
        Denies.class,
        namedOneOf("exists", "isReadable", "isWritable"),
        "sun.nio.fs.UnixFileSystemProvider");
    advise(
        jvm,
        ChannelThrows.class,
        namedOneOf("read", "write", "force", "truncate", "size", "transferTo", "map", "tryLock")
            .and(isPublic()),
        "sun.nio.ch.FileChannelImpl");
    advise(
        jvm,
        FileDenies.class,
        namedOneOf(
            "exists",
            "isDirectory",
            "isFile",
            "canWrite",
            "length",
            "list",
            "listFiles",
            "delete",
            "renameTo",
            "mkdir"),
        "java.io.File");
    advise(
        jvm,
        FindsNoFile.class,
        named("open"),
        "java.io.RandomAccessFile",
        "java.io.FileInputStream",
        "java.io.FileOutputStream");
  }

  private static void advise(
      Instrumentation jvm,
      Class<?> advice,
      ElementMatcher<? super MethodDescription> methods,
      String... types) {
    var _ =
        new AgentBuilder.Default()
            .disableClassFormatChanges()
            .with(AgentBuilder.RedefinitionStrategy.RETRANSFORMATION)
            .with(AgentBuilder.RedefinitionStrategy.Listener.ErrorEscalating.FAIL_FAST)
            .with(AgentBuilder.Listener.StreamWriting.toSystemError().withErrorsOnly())
            .ignore(none())
            .type(namedOneOf(types))
            .transform((type, _, _, _, _) -> type.visit(Advice.to(advice).on(methods)))
            .installOn(jvm);
  }

  static final class Throws {
    @Advice.OnMethodEnter
    static void enter(@Advice.Origin("#m") String call, @Advice.AllArguments Object[] arguments)
        throws IOException {
      if (FileCallHook.fails.test(call, arguments)) {
        throw new FileSystemException(String.valueOf(arguments[0]), null, "Input/output error");
      }
    }
  }

  static final class Denies {
    @Advice.OnMethodEnter(skipOn = Advice.OnNonDefaultValue.class)
    static boolean enter(@Advice.Origin("#m") String call, @Advice.Argument(0) Path path) {
      return FileCallHook.fails.test(call, new Object[] {path});
    }
  }

  static final class ChannelThrows {
    @Advice.OnMethodEnter
    static void enter(@Advice.Origin("#m") String call, @Advice.FieldValue("path") String path)
        throws IOException {
      if (path != null && FileCallHook.fails.test(call, new Object[] {path})) {
        throw new IOException("Input/output error");
      }
    }
  }

  /** It then gives false, 0 or null. */
  static final class FileDenies {
    @Advice.OnMethodEnter(skipOn = Advice.OnNonDefaultValue.class)
    static boolean enter(@Advice.Origin("#m") String call, @Advice.This Object file) {
      return FileCallHook.fails.test(call, new Object[] {file});
    }
  }

  static final class FindsNoFile {
    @Advice.OnMethodEnter
    static void enter(@Advice.Argument(0) String path) throws FileNotFoundException {
      if (FileCallHook.fails.test("open", new Object[] {path})) {
        throw new FileNotFoundException(path + " (Input/output error)");
      }
    }
  }
}
