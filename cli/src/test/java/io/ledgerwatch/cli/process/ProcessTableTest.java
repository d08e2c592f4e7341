package io.ledgerwatch.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class ProcessTableTest {
  @Test
  void aRefreshedTableHasTheNewDescendantsAndNotTheEnded() throws IOException {
    String script = "echo; read -r line; sh -c 'echo $$; read -r line'; echo; read -r line";
    Process shell = new ProcessBuilder("sh", "-c", script).start();
    try (BufferedReader said = shell.inputReader(StandardCharsets.UTF_8)) {
      said.readLine();
      ProcessTable table = ProcessTable.EMPTY.refreshed();
      assertThat(table.below(shell.toHandle())).isEmpty();

      long child = Long.parseLong(goOn(shell, said));
      table = table.refreshed();
      assertThat(table.below(ProcessHandle.current()).map(ProcessHandle::pid))
          .containsSubsequence(shell.pid(), child);

      goOn(shell, said);
      assertThat(table.refreshed().below(shell.toHandle())).isEmpty();
    } finally {
      shell.getOutputStream().close();
    }
  }

  private static String goOn(Process shell, BufferedReader said) throws IOException {
    shell.getOutputStream().write('\n');
    shell.getOutputStream().flush();
    return said.readLine();
  }
}
