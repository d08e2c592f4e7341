-- A double-entry ledger for MariaDB. An overdraft fails the CHECK, which refuses the payment.

CREATE TABLE wallet (
  currency   char(3) NOT NULL DEFAULT 'EUR',
  number     int unsigned PRIMARY KEY AUTO_INCREMENT,
  funds      decimal(20, 2) NOT NULL CHECK (funds >= 0),
  changed_at timestamp(6) DEFAULT now(6) ON UPDATE now(6)
);

CREATE TABLE payment (id varchar(64) PRIMARY KEY);

CREATE TABLE entry (
  payment varchar(64),
  wallet  int unsigned,
  amount  decimal(20, 2) NOT NULL,
  PRIMARY KEY (payment, wallet),
  FOREIGN KEY (payment) REFERENCES payment (id)
);

CREATE TRIGGER append_only BEFORE UPDATE ON entry FOR EACH ROW
  SIGNAL SQLSTATE '45000' SET MESSAGE_TEXT = 'entry is append-only';

DELIMITER //
CREATE FUNCTION transfer(id varchar(64), source bigint, target bigint, amount bigint)
RETURNS boolean MODIFIES SQL DATA
BEGIN
  INSERT IGNORE INTO payment VALUES (id);
  IF ROW_COUNT() = 0 THEN
    RETURN TRUE; -- paid already
  END IF;
  UPDATE wallet SET funds = funds + if(number = target, amount, -amount) WHERE number IN (source, target);
  INSERT INTO entry VALUES (id, source, -amount), (id, target, amount);
  RETURN TRUE;
END//
DELIMITER ;
