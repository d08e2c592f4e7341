package io.ledgerwatch.mariadb.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LastGtidsTest {
  @Test
  void aLongerMysqlHistoryDoesNotCoverAnOldSourcesOwnCommits() {
    LastGtids source = LastGtids.of("a-a:1-10,\nb-b:1-50:tag:1");

    assertThat(source.commits()).isEqualTo(61);
    assertThat(source.covers(LastGtids.of("a-a:1-10,b-b:1-7"))).isTrue();
    assertThat(source.covers(LastGtids.of(""))).isTrue();
    assertThat(source.covers(LastGtids.of("a-a:1-11"))).isFalse();
    assertThat(source.covers(LastGtids.of("b-b:tag:1-2"))).isFalse();
    assertThat(source.covers(LastGtids.of("c-c:1"))).isFalse();
  }

  @Test
  void norDoesMariadbs() {
    LastGtids source = LastGtids.of("0-22-60", "0-11-10,0-22-60");

    assertThat(source.commits()).isEqualTo(60);
    assertThat(source.covers(LastGtids.of("0-11-10", "0-11-10"))).isTrue();
    assertThat(source.covers(LastGtids.of("0-11-11", "0-11-11"))).isFalse();
  }

  @Test
  void aMariadbCloneCoversWhatCameBeforeItsOwnBinlog() {
    LastGtids clone = LastGtids.of("0-22-60", "0-22-60");

    assertThat(clone.covers(LastGtids.of("0-22-59", "0-11-10,0-22-59"))).isTrue();
  }
}
