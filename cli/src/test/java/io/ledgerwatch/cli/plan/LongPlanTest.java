package io.ledgerwatch.cli.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LongPlanTest {
  /** The memory that is asked for stands for the work, as it does not depend on the machine. */
  @Test
  void aTypoBelowALongListIsFoundWithoutParsingItOnceForEachLine() {
    String hosts =
        IntStream.range(0, 4000)
            .mapToObj("  'host-%d',\n"::formatted)
            .collect(Collectors.joining());
    PlanFile file = PlanFile.of("plan", "[fleet]\nhosts = [\n" + hosts + "] # all\ncorse = 2");
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();

    assertThatThrownBy(file::plan).hasMessageStartingWith("plan:4004:");
    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(200_000_000);
  }
}
