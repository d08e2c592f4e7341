package io.ledgerwatch.harness.check;

import java.util.AbstractCollection;
import java.util.Collection;
import java.util.Iterator;
import java.util.Spliterator;
import java.util.Spliterators;

/** A view of some items in order, which tells of each one that is looked at. */
final class Visited<T> extends AbstractCollection<T> {
  private final Collection<T> items;
  private final Runnable visited;

  Visited(Collection<T> items, Runnable visited) {
    this.items = items;
    this.visited = visited;
  }

  @Override
  public Iterator<T> iterator() {
    Iterator<T> each = items.iterator();
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return each.hasNext();
      }

      @Override
      public T next() {
        visited.run();
        return each.next();
      }
    };
  }

  /** The usual one asks for the size, which a part of a tree finds by walking all of it. */
  @Override
  public Spliterator<T> spliterator() {
    return Spliterators.spliteratorUnknownSize(iterator(), Spliterator.ORDERED);
  }

  @Override
  public boolean isEmpty() {
    return items.isEmpty();
  }

  @Override
  public int size() {
    return items.size();
  }
}
