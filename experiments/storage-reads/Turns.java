import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * Runs several {@link Replay}s in one process, taking turns on each query, so that a busy machine slows them alike.
 * Arguments: the libraries' class path, a pattern of shapes, and for each "CLASSES STORES TRACES key=value...".
 */
public final class Turns {
  public static void main(String[] args) throws Exception {
    // One thread for all, since the cores of a virtual machine differ in speed from minute to minute.
    var runner = Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().factory());
    List<Thread> threads = new ArrayList<>();
    for (String variant : List.of(args).subList(2, args.length)) {
      String[] words = variant.split(" ");
      List<URL> path = new ArrayList<>();
      for (String entry : (words[0] + ":" + args[0]).split(":")) {
        path.add(Path.of(entry).toUri().toURL());
      }
      Class<?> replay = new URLClassLoader(path.toArray(URL[]::new), ClassLoader.getPlatformClassLoader()).loadClass("Replay");
      List<String[]> settings = List.of(words).subList(3, words.length).stream().map(word -> word.split("=")).toList();
      Executor turn = query -> CompletableFuture.runAsync(() -> {
        settings.forEach(setting -> System.setProperty(setting[0], setting[1]));
        query.run();
        settings.forEach(setting -> System.clearProperty(setting[0]));
      }, runner).join();
      threads.add(Thread.ofPlatform().start(() -> {
        try {
          replay.getMethod("run", String.class, String[].class, Executor.class).invoke(null, variant, new String[] {words[1], words[2], args[1]}, turn);
        } catch (ReflectiveOperationException e) {
          e.printStackTrace();
          System.exit(1);
        }
      }));
    }
    for (Thread thread : threads) {
      thread.join();
    }
  }
}
