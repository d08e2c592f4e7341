package io.ledgerwatch.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.api.kit.KnownSecrets;
import io.ledgerwatch.wire.Json;
import java.io.BufferedReader;
import java.io.FileOutputStream;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.nio.channels.SocketChannel;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a launcher or a node serve one run after another, so that its code is loaded and compiled
 * once. Its parent writes an {@link Order} as a line of JSON to its standard input. It answers on
 * its standard output with {@link #DONE} and the job's exit status, but only if the job has left no
 * {@link Residue}. Otherwise it exits with that status. See journal/warm-seeds.md.
 */
public final class WarmLoop {
  /** The system property that asks a process for this. Its value says what the process is. */
  public static final String PROPERTY = "ledgerwatch.warm";

  public static final String DONE = "\0done ";

  /** It bounds whatever grows in a heap, where no check can see it. */
  private static final int MOST_JOBS = 200;

  private static final Logger LOG = LoggerFactory.getLogger(WarmLoop.class);

  private WarmLoop() {}

  /**
   * One job.
   *
   * @param output the file to which all that the job prints is appended
   * @param arguments those that a new process would have been started with
   */
  public record Order(String output, List<String> arguments) {}

  /** What the process does for an order. */
  public interface Job {
    /**
     * Gives the exit status.
     *
     * @param parent is for a job that goes on until its parent sends another line
     */
    int run(String[] arguments, BufferedReader parent) throws Exception;
  }

  public static boolean isAskedFor() {
    return System.getProperty(PROPERTY) != null;
  }

  /** Returns when this process is to exit, with the status of its last job. */
  public static int serve(Job job) throws Exception {
    BufferedReader orders = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    PrintStream answers = System.out;
    long parent = parent();
    // Java keeps a socket for itself from the first time that it has had one.
    SocketChannel.open().close();
    Residue residue = new Residue();
    for (int jobs = 1; ; jobs++) {
      String line = orders.readLine();
      // The output's path may lead through the parent's process id, which a stranger may have now.
      if (line == null || parent() != parent) {
        return 0;
      }
      Order order = Json.MAPPER.readValue(line, Order.class);
      PrintStream output = new PrintStream(new FileOutputStream(order.output(), true), true, UTF_8);
      printTo(output);
      int status = job.run(order.arguments().toArray(String[]::new), orders);
      printTo(answers);
      output.close();
      List<String> left = residue.afterAJob();
      if (!left.isEmpty()) {
        LOG.info("This process serves no other run, as it still has {}", left);
      }
      if (!left.isEmpty() || jobs == MOST_JOBS || isExiting()) {
        return status;
      }
      KnownSecrets.ofProcess().forgetFiles();
      answers.println(DONE + status);
      // Otherwise each job's garbage would take up new pages, until the old heap is full.
      System.gc();
    }
  }

  private static void printTo(PrintStream stream) {
    System.setOut(stream);
    System.setErr(stream);
  }

  private static long parent() {
    return ProcessHandle.current().parent().map(ProcessHandle::pid).orElse(0L);
  }

  /** After a signal a job ends in good order, and a shutdown hook then ends the process. */
  private static boolean isExiting() {
    try {
      Runtime.getRuntime().removeShutdownHook(Thread.currentThread());
      return false;
    } catch (IllegalStateException exiting) {
      return true;
    }
  }
}
