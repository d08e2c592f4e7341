-- A double-entry ledger with fees, for MySQL or MariaDB.

CREATE TABLE wallet (
  number  int unsigned PRIMARY KEY AUTO_INCREMENT,
  profile json,
  funds   decimal(20, 2) NOT NULL CHECK (funds >= 0)
);

CREATE TABLE payment (id varchar(64) PRIMARY KEY, made_at datetime(6) DEFAULT now(6));

CREATE TABLE entry (
  payment varchar(64),
  leg     enum('debit', 'credit', 'fee'),
  wallet  int unsigned NOT NULL,
  amount  decimal(20, 2) NOT NULL,
  PRIMARY KEY (payment, leg)
);

DELIMITER //
CREATE FUNCTION transfer(
  id varchar(64), payer bigint, payee bigint, amount bigint, collector bigint, fee bigint)
RETURNS boolean MODIFIES SQL DATA
BEGIN
  INSERT IGNORE INTO payment (id) VALUES (id);
  IF ROW_COUNT() = 0 THEN
    RETURN TRUE; -- paid already
  END IF;
  -- One statement locks the wallets in order. An overdraft fails the CHECK.
  UPDATE wallet
    SET funds = funds - (number = payer) * (amount + fee)
      + (number = payee) * amount
      + (number = collector) * fee
    WHERE number IN (payer, payee, collector);
  INSERT INTO entry VALUES
    (id, 'debit', payer, -amount - fee), (id, 'credit', payee, amount), (id, 'fee', collector, fee);
  RETURN TRUE;
END//
DELIMITER ;
