package io.ledgerwatch.api.kit;

import io.ledgerwatch.api.BankStatement;
import io.ledgerwatch.api.ChangeStream;
import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.OwnTotal;
import io.ledgerwatch.api.Pins;
import io.ledgerwatch.api.Promise;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.Transactions;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The first copy of a store, as a system that somebody else feeds. It writes nothing, not even a
 * pin. For {@link io.ledgerwatch.api.StoreAdapter#openFollower}.
 */
public final class Downstream extends ForwardingStore {
  private final boolean atomic;

  /** {@code atomic} says whether what feeds it applies each commit whole, and once. */
  public Downstream(Store store, boolean atomic) {
    super(store);
    this.atomic = atomic;
  }

  @Override
  public List<String> copies() {
    return super.copies().subList(0, 1);
  }

  @Override
  public CopyKind kind(String copy) {
    CopyKind own = super.kind(copy);
    return new CopyKind(own.history(), own.oldReads(), atomic, true);
  }

  @Override
  public Set<Promise> promises() {
    return Set.of();
  }

  @Override
  public CompletableFuture<Commits> commit(Transactions batch) {
    return CompletableFuture.completedFuture(Commits.refused(batch.size()));
  }

  @Override
  public CompletableFuture<Void> fill(KeyRange range, byte[] value) {
    return CompletableFuture.failedFuture(
        new StoreException(StoreException.Kind.UNAVAILABLE, "a follower is only read"));
  }

  @Override
  public List<OwnTotal> ownTotals() {
    return super.ownTotals().stream().filter(one -> copies().get(0).equals(one.copy())).toList();
  }

  @Override
  public List<BankStatement> statements() {
    return super.statements().stream().filter(one -> copies().contains(one.copy())).toList();
  }

  @Override
  public Optional<Pins> pins() {
    return Optional.empty();
  }

  @Override
  public Optional<ChangeStream> changeStream() {
    return Optional.empty();
  }
}
