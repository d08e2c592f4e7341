package io.ledgerwatch.etcd;

import io.ledgerwatch.api.Pins;
import io.ledgerwatch.api.Promise;
import io.ledgerwatch.api.kit.BlockingStore;
import io.ledgerwatch.api.kit.Member;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** The kit's store, with pins. */
final class EtcdStore extends BlockingStore {
  private final EtcdPins pins;

  EtcdStore(List<? extends Member> members, EtcdWriter writer, int inFlight, EtcdPins pins) {
    super(members, writer, inFlight);
    this.pins = pins;
  }

  /**
   * Rows for writing are read linearizably. Every put makes a new revision of its key, whatever the
   * value, and a watch gives every revision.
   */
  @Override
  public Set<Promise> promises() {
    return Set.of(
        Promise.SAME_POSITIONS,
        Promise.POSITION_IN_REPLY,
        Promise.FRESH_READS,
        Promise.HISTORY_LISTS_EVERY_WRITE);
  }

  @Override
  public Optional<Pins> pins() {
    return Optional.of(pins);
  }

  @Override
  public void close() {
    pins.close();
    super.close();
  }
}
