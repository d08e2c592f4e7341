package io.ledgerwatch.cli.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ledgerwatch.cli.node.Greeting;
import io.ledgerwatch.cli.node.Greeting.Stage;
import io.ledgerwatch.cli.node.Identity;
import io.ledgerwatch.cli.node.Panel;
import io.ledgerwatch.cli.node.RunMark.Word;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Six hosts, of which "a" is the founder. */
class EntranceTest {
  private static final Panel PANEL = Panel.of("a", List.of("a", "b", "c", "d", "e", "f"));
  private static final Identity OLD = new Identity("last night", "plan");
  private static final Identity TONIGHT = new Identity("tonight", "plan");

  private Word store = Word.NO_PREFIX;
  private int claims;

  private Entrance fresh(String host) {
    return host(host, Optional.empty());
  }

  private Entrance back(String host, Identity run) {
    return host(host, Optional.of(run));
  }

  private Entrance host(String host, Optional<Identity> kept) {
    return new Entrance(
        PANEL,
        host,
        "plan",
        kept,
        run -> store,
        () -> {
          claims++;
          return Optional.of(TONIGHT);
        });
  }

  private static Greeting in(Identity run) {
    return new Greeting(Stage.IN, run);
  }

  private static Greeting waits(Identity run) {
    return new Greeting(Stage.WAITS, run);
  }

  @Test
  void theFounderStartsOnceAQuorumHasItsOfferAndTheOthersAfterIt() {
    Entrance founder = fresh("a");
    Entrance other = fresh("b");
    assertThat(founder.hear(Map.of("b", other.greeting(), "c", Greeting.NEW))).isEmpty();
    assertThat(other.hear(Map.of("a", founder.greeting(), "c", waits(TONIGHT)))).isEmpty();
    assertThat(founder.hear(Map.of("b", other.greeting()))).isEmpty();
    assertThat(founder.hear(Map.of("b", other.greeting(), "c", waits(TONIGHT)))).contains(TONIGHT);
    assertThat(other.hear(Map.of("a", in(TONIGHT), "c", waits(TONIGHT)))).contains(TONIGHT);
    assertThat(claims).isOne();
  }

  @Test
  void theWordOfOneHostThatIsJustEnteringIsEnoughUnlessTheRunIsKnownToBeOver() {
    Map<String, Greeting> entering = Map.of("c", new Greeting(Stage.ENTERS, TONIGHT));
    assertThat(fresh("b").hear(entering)).contains(TONIGHT);
    assertThat(back("b", TONIGHT).hear(entering)).contains(TONIGHT);
    assertThat(back("b", OLD).hear(entering)).isEmpty();
    Map<String, Greeting> ended =
        Map.of("c", new Greeting(Stage.ENTERS, TONIGHT), "d", new Greeting(Stage.OVER, TONIGHT));
    assertThatThrownBy(() -> fresh("b").hear(ended)).hasMessage(Joining.OVER_ALREADY);
    store = Word.RELEASED;
    assertThat(fresh("b").hear(entering)).isEmpty();
    assertThatThrownBy(() -> back("b", TONIGHT).hear(entering)).hasMessage(Entrance.ENDED);
  }

  @Test
  void aReplacedFounderJoinsWithAThirdAwayAndClaimsNothing() {
    assertThat(fresh("a").hear(Map.of("b", in(OLD), "c", in(OLD), "d", in(OLD)))).contains(OLD);
    assertThat(claims).isZero();
  }

  @Test
  void aReplacedFounderThatComesAfterTheEndLeavesTheFinishedRunsRowsAlone() {
    Entrance founder = fresh("a");

    assertThat(founder.hear(Map.of("b", in(OLD)))).isEmpty();
    assertThat(founder.hear(Map.of())).isEmpty();
    assertThat(founder.hear(Map.of("f", Greeting.NEW))).isEmpty();
    assertThat(claims).isZero();
  }

  @Test
  void aThirdThatIsLeftOverDrawsNobodyIntoItsRun() {
    Map<String, Greeting> leftOver = Map.of("e", in(OLD), "f", waits(OLD));
    assertThat(fresh("b").hear(leftOver)).isEmpty();
    assertThat(fresh("a").hear(leftOver)).isEmpty();
    assertThat(claims).isZero();
    assertThat(back("f", OLD).hear(Map.of("e", in(OLD), "a", Greeting.NEW))).isEmpty();
  }

  @Test
  void noNewHostJoinsHalfAFleetThatHasOutlastedItsRun() {
    Map<String, Greeting> stale = Map.of("d", in(OLD), "e", in(OLD), "f", in(OLD));
    store = Word.DOES_NOT_HOLD;
    assertThat(fresh("b").hear(stale)).isEmpty();
    store = Word.RELEASED;
    assertThat(fresh("b").hear(stale)).isEmpty();
    assertThatThrownBy(() -> back("c", OLD).hear(stale)).hasMessage(Entrance.ENDED);
  }

  @Test
  void aFolderOfLastNightIsRefusedByTonightsRunAndByItsOwnEnd() {
    assertThatThrownBy(
            () -> back("f", OLD).hear(Map.of("a", in(TONIGHT), "b", in(TONIGHT), "c", in(TONIGHT))))
        .hasMessage(Entrance.ENDED);
    Map<String, Greeting> ending =
        Map.of("a", new Greeting(Stage.OVER, OLD), "b", in(OLD), "c", in(OLD));
    assertThatThrownBy(() -> back("f", OLD).hear(ending)).hasMessage(Entrance.ENDED);
    assertThatThrownBy(() -> fresh("f").hear(ending)).hasMessage(Joining.OVER_ALREADY);
  }

  @Test
  void aFleetThatCrashedWholeGoesOnOnlyIfItStillHoldsThePrefix() {
    Map<String, Greeting> allBack = Map.of("c", waits(OLD), "d", waits(OLD), "e", waits(OLD));
    assertThat(back("b", OLD).hear(allBack)).contains(OLD);
    store = Word.NO_ANSWER;
    assertThat(back("b", OLD).hear(allBack)).isEmpty();
    store = Word.HOLDS;
    assertThat(back("b", OLD).hear(allBack)).contains(OLD);
    store = Word.DOES_NOT_HOLD;
    assertThatThrownBy(() -> back("b", OLD).hear(allBack)).hasMessage(Entrance.UNMARKED);
  }

  @Test
  void aReplacedFounderThatComesBackWithTheOthersClaimsNothing() {
    Map<String, Greeting> allBack =
        Map.of("b", waits(OLD), "c", waits(OLD), "d", waits(OLD), "e", waits(OLD));
    Entrance founder = fresh("a");
    store = Word.NO_ANSWER;
    assertThat(founder.hear(allBack)).isEmpty();
    store = Word.HOLDS;
    assertThat(founder.hear(allBack)).contains(OLD);

    assertThat(claims).as("claims of a prefix that its own run holds").isZero();
  }

  @Test
  void hostsThatWaitForARunWithNoPrefixKeepNoFounderFromANewOne() {
    store = Word.RELEASED;
    Entrance founder = fresh("a");
    assertThat(founder.hear(Map.of("b", waits(OLD), "c", waits(OLD), "d", waits(OLD)))).isEmpty();

    assertThat(founder.greeting()).isEqualTo(new Greeting(Stage.OFFERS, TONIGHT));
  }

  @Test
  void aLiveRunTakesItsHostsBackThoughTheStoreHasLostTheMark() {
    store = Word.DOES_NOT_HOLD;
    assertThat(back("b", OLD).hear(Map.of("c", in(OLD), "d", in(OLD)))).contains(OLD);
  }

  @Test
  void oneHostAtWorkIsEnoughIfTheStoreSaysThatItsRunHoldsThePrefix() {
    store = Word.HOLDS;
    assertThat(fresh("a").hear(Map.of("f", in(OLD)))).contains(OLD);
    assertThat(claims).isZero();
  }

  @Test
  void aHostWithAnotherPlanTakesNoPart() {
    Identity other = new Identity("tonight", "another plan");
    store = Word.DOES_NOT_HOLD;
    assertThatThrownBy(() -> fresh("b").hear(Map.of("a", new Greeting(Stage.OFFERS, other))))
        .hasMessage(Entrance.OTHER_PLAN);
    assertThatThrownBy(
            () -> fresh("a").hear(Map.of("b", in(other), "c", in(other), "d", in(other))))
        .hasMessage(Entrance.OTHER_PLAN);
  }
}
