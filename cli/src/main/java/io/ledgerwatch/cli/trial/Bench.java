package io.ledgerwatch.cli.trial;

import io.ledgerwatch.cli.hunt.HeldFolder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs trials side by side. */
final class Bench {
  private Bench() {}

  /** Takes each score, in the order of the trials. */
  interface Listener {
    void scored(Trial trial, Score score) throws IOException;
  }

  static List<Score> run(List<Trial> trials, HeldFolder parent, int jobs, Listener listener)
      throws IOException, InterruptedException, ExecutionException {
    ExecutorService pool = Executors.newFixedThreadPool(jobs);
    try {
      List<Future<Score>> running =
          trials.stream().map(trial -> pool.submit(() -> trial.run(parent))).toList();
      List<Score> scores = new ArrayList<>();
      for (int i = 0; i < trials.size(); i++) {
        scores.add(running.get(i).get());
        listener.scored(trials.get(i), scores.get(i));
      }
      return scores;
    } finally {
      pool.shutdownNow();
    }
  }
}
