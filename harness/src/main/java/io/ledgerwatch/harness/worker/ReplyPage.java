package io.ledgerwatch.harness.worker;

import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Out;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * One write to a worker's file of replies.
 *
 * <pre>
 * | CRC-32C of the body: 8 bytes | length | identity | progress ... | replies ... |
 * </pre>
 *
 * @param identity {@link ReplyDisk#identity} on a file's first page, and empty on the others
 */
record ReplyPage(String identity, List<ReplyBook.Progress> progress, List<StreamReplies> replies) {
  byte[] bytes() {
    Out body = new Out(64 + 3 * replies.stream().mapToInt(StreamReplies::size).sum());
    body.text(identity).unsigned(progress.size());
    progress.forEach(one -> body.unsigned(one.stint()).unsigned(one.firm()).unsigned(one.drawn()));
    body.unsigned(replies.size());
    replies.forEach(one -> one.write(body));
    byte[] bytes = body.toArray();
    return new Out(bytes.length + 24).fixed(checksum(bytes)).bytes(bytes).toArray();
  }

  /** Reads the next page, or passes over what is damaged: that page, or else the whole rest. */
  static Optional<ReplyPage> read(In file) {
    try {
      long checksum = file.fixed();
      byte[] body = file.bytes();
      return body.length > 0 && checksum == checksum(body)
          ? Optional.of(parse(new In(body)))
          : Optional.empty();
    } catch (IndexOutOfBoundsException | ArithmeticException cutShort) {
      file.skip(file.remaining());
      return Optional.empty();
    }
  }

  private static ReplyPage parse(In body) {
    ReplyPage page = new ReplyPage(body.text(), new ArrayList<>(), new ArrayList<>());
    for (int left = body.count(); left > 0; left--) {
      page.progress.add(new ReplyBook.Progress(body.unsigned(), body.unsigned(), body.unsigned()));
    }
    for (int left = body.count(); left > 0; left--) {
      page.replies.add(StreamReplies.read(body));
    }
    return page;
  }

  private static long checksum(byte[] body) {
    CRC32C crc = new CRC32C();
    crc.update(body);
    return crc.getValue();
  }
}
