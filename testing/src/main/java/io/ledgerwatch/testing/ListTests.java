package io.ledgerwatch.testing;

import static java.util.stream.Collectors.joining;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectClasspathRoots;

import java.lang.reflect.Modifier;
import java.nio.file.Path;
import java.util.Set;
import org.junit.platform.commons.support.HierarchyTraversalMode;
import org.junit.platform.commons.support.ReflectionSupport;
import org.junit.platform.engine.TestTag;
import org.junit.platform.engine.support.descriptor.ClassSource;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.TestPlan;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;

/**
 * Lists the test methods in a folder of classes. Each line has the class, whether its methods share
 * something such as a server, the method's tags and its unique id, with tabs between them.
 */
public final class ListTests {
  private ListTests() {}

  public static void main(String[] arguments) {
    TestPlan plan =
        LauncherFactory.create()
            .discover(
                LauncherDiscoveryRequestBuilder.request()
                    .selectors(selectClasspathRoots(Set.of(Path.of(arguments[0]))))
                    .build());
    for (TestIdentifier engine : plan.getRoots()) {
      for (TestIdentifier holder : plan.getChildren(engine)) {
        Class<?> type = ((ClassSource) holder.getSource().orElseThrow()).getJavaClass();
        for (TestIdentifier test : plan.getChildren(holder)) {
          System.out.println(
              String.join(
                  "\t",
                  type.getName(),
                  hasSharedState(type) ? "shared" : "apart",
                  test.getTags().stream().map(TestTag::getName).collect(joining(",")),
                  test.getUniqueId()));
        }
      }
    }
  }

  private static boolean hasSharedState(Class<?> type) {
    return !ReflectionSupport.findFields(
            type,
            field ->
                Modifier.isStatic(field.getModifiers()) && !Modifier.isFinal(field.getModifiers()),
            HierarchyTraversalMode.TOP_DOWN)
        .isEmpty();
  }
}
