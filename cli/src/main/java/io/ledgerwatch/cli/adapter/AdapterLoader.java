package io.ledgerwatch.cli.adapter;

import io.ledgerwatch.api.AdapterVariant;
import io.ledgerwatch.api.StoreAdapter;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.StoreWrapper;
import io.ledgerwatch.hosted.HostedAdapter;
import java.io.File;
import java.io.IOException;
import java.net.MalformedURLException;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * Finds adapters and wrappers. The plan's jars share one class loader, so that an adapter can bring
 * its libraries, and each bundled adapter has another. Of Ledgerwatch they see only {@code api} and
 * slf4j, so their libraries cannot clash with ours.
 *
 * <p>Every refusal is an {@link IllegalArgumentException} with a message for the user.
 */
public final class AdapterLoader {
  private static final String JAR = ".jar";

  /** Those on the program's own class path, which may use its network. */
  private static final List<StoreAdapter> BUILT_IN =
      load(StoreAdapter.class, AdapterLoader.class.getClassLoader());

  /** By their jars. A new loader would load and compile all of an adapter's classes again. */
  private static final Map<Path, ClassLoader> BUNDLED = new ConcurrentHashMap<>();

  private final ClassLoader planJars;

  public AdapterLoader(List<Path> jars) {
    planJars = isolated(jars);
  }

  /** The adapter of this {@code store.kind}, if its store's nodes are processes of this program. */
  public static Optional<HostedAdapter> hosted(String kind) {
    return BUILT_IN.stream()
        .filter(adapter -> adapter instanceof HostedAdapter && adapter.name().equals(kind))
        .map(HostedAdapter.class::cast)
        .findFirst();
  }

  /** The adapter for a {@code store.kind}. One in the plan's jars wins over a bundled one. */
  public StoreAdapter adapter(String kind) {
    return first(kind, adapter -> !(adapter instanceof AdapterVariant));
  }

  /** The same, unless the store's options choose an {@link AdapterVariant} of that kind. */
  public StoreAdapter adapter(String kind, StoreSettings settings) {
    return first(
        kind,
        adapter -> !(adapter instanceof AdapterVariant variant) || variant.isChosenBy(settings));
  }

  private StoreAdapter first(String kind, Predicate<StoreAdapter> fits) {
    List<StoreAdapter> found = new ArrayList<>(BUILT_IN);
    found.addAll(load(StoreAdapter.class, planJars));
    TreeSet<String> known = new TreeSet<>();
    File[] bundled = bundledFolder().toFile().listFiles((dir, name) -> name.endsWith(JAR));
    for (File jar : bundled == null ? new File[0] : bundled) {
      String name = jar.getName().substring(0, jar.getName().length() - JAR.length());
      known.add(name);
      if (name.equals(kind)) {
        found.addAll(
            load(
                StoreAdapter.class,
                BUNDLED.computeIfAbsent(jar.toPath(), path -> isolated(List.of(path)))));
      }
    }
    for (StoreAdapter adapter : found) {
      if (adapter.name().equals(kind) && fits.test(adapter)) {
        return adapter;
      }
      known.add(adapter.name());
    }
    throw new IllegalArgumentException(
        "no adapter is named \"" + kind + "\"; there are: " + String.join(", ", known));
  }

  /** The wrappers in the plan's jars. */
  public List<StoreWrapper> wrappers() {
    return load(StoreWrapper.class, planJars);
  }

  private static <T> List<T> load(Class<T> service, ClassLoader loader) {
    List<T> found = new ArrayList<>();
    try {
      ServiceLoader.load(service, loader).forEach(found::add);
    } catch (ServiceConfigurationError | LinkageError e) {
      throw new IllegalArgumentException("cannot load a " + service.getSimpleName() + ": " + e, e);
    }
    return found;
  }

  /**
   * The folder {@code adapters} beside the jar, or the folder of classes, that holds this class. It
   * is named as the class path has it, since the real path may have a colon.
   */
  private static Path bundledFolder() {
    try {
      URL code = AdapterLoader.class.getProtectionDomain().getCodeSource().getLocation();
      Path own = Path.of(code.toURI());
      for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
        Path named = Path.of(entry).toAbsolutePath();
        own = Files.exists(named) && Files.isSameFile(named, own) ? named : own;
      }
      return own.resolveSibling("adapters");
    } catch (URISyntaxException | IOException e) {
      throw new IllegalStateException(e);
    }
  }

  private static ClassLoader isolated(List<Path> jars) {
    return new URLClassLoader(
        jars.stream().map(AdapterLoader::url).toArray(URL[]::new), new Shared());
  }

  private static URL url(Path jar) {
    if (!Files.isRegularFile(jar)) {
      throw new IllegalArgumentException("there is no jar at " + jar);
    }
    try {
      return jar.toUri().toURL();
    } catch (MalformedURLException e) {
      throw new IllegalStateException(e);
    }
  }

  /** The JDK, and the two packages that adapters share with Ledgerwatch. */
  private static final class Shared extends ClassLoader {
    Shared() {
      super(getPlatformClassLoader());
    }

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
      if (name.startsWith("io.ledgerwatch.api.") || name.startsWith("org.slf4j.")) {
        return AdapterLoader.class.getClassLoader().loadClass(name);
      }
      throw new ClassNotFoundException(name);
    }
  }
}
