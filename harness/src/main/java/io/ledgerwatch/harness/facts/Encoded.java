package io.ledgerwatch.harness.facts;

import com.fasterxml.jackson.annotation.JsonCreator;
import io.ledgerwatch.wire.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.io.SerializedString;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.annotation.JsonSerialize;

/**
 * A value that is encoded and hashed at most once, however often it is sent or saved. As JSON it is
 * just the value. Thread-safe.
 */
@JsonSerialize(using = Encoded.Writer.class)
final class Encoded<T> {
  private record Form(SerializedString json, long hash) {}

  private final T value;
  private volatile @Nullable Form form;

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  Encoded(T value) {
    this.value = value;
  }

  /** One of those that were made earlier, if it has the same value. */
  static <T> Encoded<T> of(T value, List<Encoded<T>> earlier) {
    return all(List.of(value), earlier).get(0);
  }

  /**
   * The same for many. Most are in the order that they had, so each search goes on from the last.
   */
  static <T> List<Encoded<T>> all(List<? extends T> values, List<Encoded<T>> earlier) {
    List<Encoded<T>> all = new ArrayList<>();
    int next = 0;
    for (T value : values) {
      Encoded<T> same = null;
      for (int tried = 0; same == null && tried < earlier.size(); tried++) {
        Encoded<T> one = earlier.get(next);
        same = one.value.equals(value) ? one : null;
        next = (next + 1) % earlier.size();
      }
      all.add(same == null ? new Encoded<>(value) : same);
    }
    return List.copyOf(all);
  }

  /** Those that a node with these hashes lacks. */
  static <T> List<Encoded<T>> beyond(List<Encoded<T>> all, Set<Long> hashes) {
    return all.stream().filter(one -> !hashes.contains(one.hash())).toList();
  }

  T value() {
    return value;
  }

  long hash() {
    return form().hash;
  }

  long bytes() {
    return form().json.charLength();
  }

  private Form form() {
    Form known = form;
    if (known == null) {
      SerializedString json = new SerializedString(Json.MAPPER.writeValueAsString(value));
      byte[] bytes = json.asUnquotedUTF8();
      // Two polynomials make one of 64 bits, and processors have instructions for both.
      known = new Form(json, sum(new CRC32C(), bytes) << 32 | sum(new CRC32(), bytes));
      form = known;
    }
    return known;
  }

  private static long sum(Checksum checksum, byte[] bytes) {
    checksum.update(bytes);
    return checksum.getValue();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Encoded<?> encoded && (encoded == this || value.equals(encoded.value));
  }

  @Override
  public int hashCode() {
    return value.hashCode();
  }

  @Override
  public String toString() {
    return value.toString();
  }

  static final class Writer extends ValueSerializer<Encoded<?>> {
    @Override
    public void serialize(Encoded<?> encoded, JsonGenerator out, SerializationContext context) {
      out.writeRawValue(encoded.form().json);
    }
  }
}
