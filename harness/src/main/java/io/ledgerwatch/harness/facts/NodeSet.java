package io.ledgerwatch.harness.facts;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Some nodes, at a bit each.
 *
 * @param bits by what their names begin with, a bit for each number that follows. The lowest is for
 *     a name with no number
 */
public record NodeSet(SortedMap<String, BigInteger> bits) {
  static final NodeSet NONE = new NodeSet(new TreeMap<>());

  private static final Pattern NUMBERED = Pattern.compile("(.*-)([1-9][0-9]{0,4})");
  private static final int RADIX = 32;

  static NodeSet of(String node) {
    Matcher name = NUMBERED.matcher(node);
    return new NodeSet(
        new TreeMap<>(
            name.matches()
                ? Map.of(name.group(1), BigInteger.ZERO.setBit(Integer.parseInt(name.group(2))))
                : Map.of(node, BigInteger.ONE)));
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static NodeSet parse(Map<String, String> digits) {
    SortedMap<String, BigInteger> bits = new TreeMap<>();
    digits.forEach((prefix, text) -> bits.put(prefix, new BigInteger(text, RADIX)));
    return new NodeSet(bits);
  }

  @JsonValue
  Map<String, String> digits() {
    Map<String, String> digits = new TreeMap<>();
    bits.forEach((prefix, set) -> digits.put(prefix, set.toString(RADIX)));
    return digits;
  }

  NodeSet plus(NodeSet other) {
    SortedMap<String, BigInteger> both = new TreeMap<>(bits);
    other.bits.forEach((prefix, set) -> both.merge(prefix, set, BigInteger::or));
    return new NodeSet(both);
  }

  NodeSet minus(NodeSet other) {
    SortedMap<String, BigInteger> rest = new TreeMap<>(bits);
    rest.replaceAll((prefix, set) -> set.andNot(other.bits.getOrDefault(prefix, BigInteger.ZERO)));
    rest.values().removeIf(BigInteger.ZERO::equals);
    return new NodeSet(rest);
  }

  int size() {
    return bits.values().stream().mapToInt(BigInteger::bitCount).sum();
  }

  boolean contains(String node) {
    return of(node).minus(this).equals(NONE);
  }

  List<String> names() {
    return bits.entrySet().stream()
        .flatMap(
            some ->
                IntStream.range(0, some.getValue().bitLength())
                    .filter(some.getValue()::testBit)
                    .mapToObj(number -> some.getKey() + (number == 0 ? "" : number)))
        .toList();
  }
}
