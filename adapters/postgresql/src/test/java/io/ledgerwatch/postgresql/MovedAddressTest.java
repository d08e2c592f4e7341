package io.ledgerwatch.postgresql;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.postgresql.client.Members;
import io.ledgerwatch.testing.Link;
import java.util.List;
import org.junit.jupiter.api.Test;

class MovedAddressTest extends OnASharedServer {
  @Test
  void readsLeaveAPrimaryThatStillAnswersOnceItsAddressLeadsElsewhere() throws Exception {
    StoreSettings settings = server.settings("moved/");
    try (Link address = new Link(settings.endpoints().get(0));
        Members members = new Members(settings.at(List.of(address.endpoint())))) {
      assertThat(members.findPrimary()).hasValue(0);
      address.leadTo(settings.endpoints().get(1));
      Bank.soon().until(() -> members.findPrimary().isEmpty());
    }
  }
}
