package io.ledgerwatch.harness.log.format;

import java.util.AbstractList;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.function.IntFunction;

/**
 * A list that makes its items when they are asked for. Cursors are kept for seconds and seldom
 * read, and the collector would copy each of their objects more than once.
 */
final class ListView<T> extends AbstractList<T> implements RandomAccess {
  private final int size;
  private final IntFunction<T> item;

  ListView(int size, IntFunction<T> item) {
    this.size = size;
    this.item = item;
  }

  @Override
  public T get(int i) {
    return item.apply(Objects.checkIndex(i, size));
  }

  @Override
  public int size() {
    return size;
  }
}
