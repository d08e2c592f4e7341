package io.ledgerwatch.mariadb.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.sql.Script;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class MariaSplitterTest {
  @Test
  void splitsWhereTheClientWould() {
    String text =
        """
        /*!40101 SET NAMES utf8 */; # it's;
        -- nothing;
        SELECT 'a\\';', "b;", `c;`, 1--1 /* d; */;;
        delimiter $$
        BEGIN NOT ATOMIC DO 1; END$$
        DELIMITER ;
        DO 2""";

    assertThat(MariaSplitter.split(new Script(Path.of("bank.sql"), text, List.of())))
        .extracting(Script.Command::sql)
        .containsExactly(
            "/*!40101 SET NAMES utf8 */",
            "SELECT 'a\\';', \"b;\", `c;`, 1--1",
            "BEGIN NOT ATOMIC DO 1; END",
            "DO 2");
  }
}
