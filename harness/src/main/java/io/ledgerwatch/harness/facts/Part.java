package io.ledgerwatch.harness.facts;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.judge.Setting;
import java.util.List;

/**
 * One thing that a pass rests on, as a record that only accumulates. Every node saves it, and is
 * sent it whenever it changes, so its size needs a bound. Parts that are equal must have the same
 * JSON, so their maps are sorted. The module {@code PartTypes} lists every kind of part.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "part")
public interface Part<P extends Part<P>> {
  /** What both know. The order of merges makes no difference, and nor does a repeat. */
  P merge(P other);

  /**
   * What keeps the run from passing, as far as is known. Later facts may discharge it, and the
   * close waits for them as long as it makes progress. Only a part that the facts hold is asked.
   */
  default List<Reason> doubts(Setting setting, Facts facts) {
    return List.of();
  }

  /** Whether it can speak against a pass, and is small enough to go with {@link Facts#notes}. */
  default boolean objects() {
    return false;
  }

  /**
   * At least one part, and together they merge into this one. Only the slices that a node lacks are
   * sent to it, so a large part keeps what changes often apart from the rest.
   */
  default List<? extends Part<P>> slices() {
    return List.of(this);
  }

  /** Whether it is large and only ever helps a run to pass, so that a large run sends it rarely. */
  default boolean canWait() {
    return false;
  }
}
