package io.ledgerwatch.etcd;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import io.etcd.jetcd.api.Compare;
import io.etcd.jetcd.api.KeyValue;
import io.etcd.jetcd.api.PutRequest;
import io.etcd.jetcd.api.RangeRequest;
import io.etcd.jetcd.api.RequestOp;
import io.etcd.jetcd.api.TxnRequest;
import io.ledgerwatch.api.kit.NamedRow;
import io.ledgerwatch.api.kit.Names;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns names into keys under a prefix, and back. One character a byte, so any key survives. */
final class KeySpace {
  private final ByteString prefix;
  private final ByteString end;

  KeySpace(String prefix) {
    check(prefix);
    this.prefix = ByteString.copyFromUtf8(prefix);
    end = ByteString.copyFrom(Names.endOf(this.prefix.toString(ISO_8859_1)), ISO_8859_1);
  }

  static void check(String prefix) {
    if (prefix.isEmpty()) {
      throw new IllegalArgumentException("store.prefix must not be empty");
    }
  }

  ByteString key(String name) {
    return prefix.concat(ByteString.copyFrom(name, ISO_8859_1));
  }

  ByteString end(@Nullable String name) {
    return name == null ? end : key(name);
  }

  String name(KeyValue row) {
    return row.getKey().substring(prefix.size()).toString(ISO_8859_1);
  }

  List<NamedRow> rows(List<KeyValue> rows) {
    return rows.stream().map(row -> new NamedRow(name(row), row.getValue().toByteArray())).toList();
  }

  RangeRequest.Builder range(String from, @Nullable String to, int limit) {
    return RangeRequest.newBuilder().setKey(key(from)).setRangeEnd(end(to)).setLimit(limit);
  }

  /** A read of each row, as the template says. */
  List<RangeRequest> reads(List<String> names, RangeRequest.Builder template) {
    return names.stream().map(name -> template.setKey(key(name)).build()).toList();
  }

  /**
   * Holds if the row has this value, or for null, if there is no row. Each member tests a condition
   * by itself, so one on revisions would make a member whose revisions slip apply other
   * transactions, heartbeats included, and then nothing could be compared with the others.
   */
  static Compare holds(ByteString key, byte @Nullable [] value) {
    Compare.Builder compare = Compare.newBuilder().setKey(key);
    return value == null
        ? compare.setTarget(Compare.CompareTarget.VERSION).setVersion(0).build()
        : compare
            .setTarget(Compare.CompareTarget.VALUE)
            .setValue(ByteString.copyFrom(value))
            .build();
  }

  static RequestOp put(ByteString key, ByteString value) {
    return RequestOp.newBuilder()
        .setRequestPut(PutRequest.newBuilder().setKey(key).setValue(value))
        .build();
  }

  static TxnRequest inOneStep(List<RangeRequest> ranges) {
    TxnRequest.Builder reads = TxnRequest.newBuilder();
    ranges.forEach(range -> reads.addSuccessBuilder().setRequestRange(range));
    return reads.build();
  }
}
