package io.ledgerwatch.harness.facts;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * At most one {@link Part} of each type. As JSON it is a list of their slices. A merge keeps the
 * encoded form of every slice that it does not change.
 */
final class Parts {
  static final Parts NONE = new Parts(new TreeMap<>());

  private final SortedMap<String, Sliced> byType;

  private Parts(SortedMap<String, Sliced> byType) {
    this.byType = byType;
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static Parts of(List<Part<?>> slices) {
    SortedMap<String, Part<?>> merged = new TreeMap<>();
    slices.forEach(slice -> merged.merge(slice.getClass().getName(), slice, Parts::merge));
    SortedMap<String, Sliced> byType = new TreeMap<>();
    merged.forEach((type, part) -> byType.put(type, new Sliced(part, List.of())));
    return new Parts(byType);
  }

  Optional<Part<?>> like(Part<?> none) {
    return Optional.ofNullable(byType.get(none.getClass().getName())).map(Sliced::whole);
  }

  List<Part<?>> all() {
    return byType.values().stream().<Part<?>>map(Sliced::whole).toList();
  }

  @JsonValue
  List<Encoded<Part<?>>> slices() {
    return byType.values().stream().flatMap(part -> part.slices().stream()).toList();
  }

  /** These very parts, if the others add nothing. */
  Parts merge(Parts others) {
    SortedMap<String, Sliced> both = new TreeMap<>(byType);
    others.byType.forEach((type, theirs) -> both.merge(type, theirs, Sliced::merge));
    return both.equals(byType) ? this : new Parts(both);
  }

  /** The slices that a node with these hashes lacks. */
  Parts beyond(Set<Long> hashes) {
    SortedMap<String, Sliced> lacked = new TreeMap<>();
    for (Map.Entry<String, Sliced> part : byType.entrySet()) {
      List<Encoded<Part<?>>> slices = Encoded.beyond(part.getValue().slices(), hashes);
      if (!slices.isEmpty()) {
        lacked.put(part.getKey(), new Sliced(slices));
      }
    }
    return new Parts(lacked);
  }

  /** Less those that {@link Part#canWait}. */
  Parts urgent() {
    SortedMap<String, Sliced> urgent = new TreeMap<>(byType);
    urgent.values().removeIf(part -> part.any().canWait());
    return new Parts(urgent);
  }

  /** Only those that {@link Part#objects}. */
  Parts objecting() {
    SortedMap<String, Sliced> objecting = new TreeMap<>(byType);
    objecting.values().removeIf(part -> !part.any().objects());
    return new Parts(objecting);
  }

  @SuppressWarnings("unchecked")
  private static <P extends Part<P>> Part<P> merge(Part<P> one, Part<?> other) {
    return one.merge((P) other);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Parts parts && byType.equals(parts.byType);
  }

  @Override
  public int hashCode() {
    return byType.hashCode();
  }

  @Override
  public String toString() {
    return all().toString();
  }

  /** A part, whole or in slices. Either form is made from the other when it is first needed. */
  private static final class Sliced {
    private @Nullable Part<?> whole;

    /** Until it has been sliced, those of the part that it was made from. */
    private List<Encoded<Part<?>>> slices;

    private boolean sliced;

    Sliced(Part<?> whole, List<Encoded<Part<?>>> earlier) {
      this.whole = whole;
      slices = earlier;
    }

    Sliced(List<Encoded<Part<?>>> slices) {
      this.slices = slices;
      sliced = true;
    }

    synchronized Part<?> whole() {
      if (whole == null) {
        whole = slices.stream().<Part<?>>map(Encoded::value).reduce(Parts::merge).orElseThrow();
      }
      return whole;
    }

    synchronized List<Encoded<Part<?>>> slices() {
      if (!sliced) {
        slices = Encoded.<Part<?>>all(whole().slices(), slices);
        sliced = true;
      }
      return slices;
    }

    /** The part or one slice of it, whichever is at hand. */
    synchronized Part<?> any() {
      return whole == null ? slices.get(0).value() : whole;
    }

    Sliced merge(Sliced other) {
      Part<?> both = Parts.merge(whole(), other.whole());
      synchronized (this) {
        return both.equals(whole) ? this : new Sliced(both, slices);
      }
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Sliced part && (part == this || whole().equals(part.whole()));
    }

    @Override
    public int hashCode() {
      return whole().hashCode();
    }
  }
}
