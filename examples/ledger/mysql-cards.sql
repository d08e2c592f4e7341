-- The ledger of cards.sql, for MySQL or MariaDB. The lists of a payment come as JSON arrays.
CREATE TABLE wallet (
  `key` char(36) PRIMARY KEY,
  currency enum('EUR', 'USD', 'GBP') NOT NULL,
  funds bigint NOT NULL
);

CREATE TABLE hold (escrow char(36) PRIMARY KEY, payer char(36) NOT NULL, amount bigint NOT NULL);

CREATE TABLE seen_request (id varchar(64) PRIMARY KEY);

DELIMITER //
CREATE FUNCTION is_new(request varchar(64))
RETURNS boolean MODIFIES SQL DATA
BEGIN
  INSERT IGNORE INTO seen_request VALUES (request);
  RETURN ROW_COUNT() > 0;
END //

CREATE FUNCTION post(accounts json, amounts json)
RETURNS boolean MODIFIES SQL DATA
BEGIN
  DECLARE leg int DEFAULT 0;
  DECLARE whose char(36);
  DECLARE gain bigint;
  WHILE leg < json_length(accounts) DO
    SET whose = json_unquote(json_extract(accounts, concat('$[', leg, ']')));
    SET gain = json_extract(amounts, concat('$[', leg, ']'));
    UPDATE wallet SET funds = funds + gain WHERE `key` = whose AND funds + gain >= -50;
    IF ROW_COUNT() = 0 THEN
      RETURN false;
    END IF;
    SET leg = leg + 1;
  END WHILE;
  RETURN true;
END //

CREATE FUNCTION move(source char(36), target char(36), amount bigint)
RETURNS boolean MODIFIES SQL DATA
RETURN post(concat('["', source, '","', target, '"]'), concat('[', -amount, ',', amount, ']')) //

CREATE FUNCTION pay(request varchar(64), accounts json, amounts json)
RETURNS boolean MODIFIES SQL DATA
RETURN IF(is_new(request), post(accounts, amounts), true) //

CREATE FUNCTION transfer(request varchar(64), source char(36), target char(36), amount bigint)
RETURNS boolean MODIFIES SQL DATA
RETURN IF(is_new(request), move(source, target, amount), true) //

CREATE FUNCTION place_hold(request varchar(64), wanted char(36), source char(36), rival char(36), asked bigint)
RETURNS boolean MODIFIES SQL DATA
BEGIN
  DECLARE found int;
  IF NOT is_new(request) THEN
    RETURN true;
  END IF;
  -- Both escrow accounts are locked, so the two holds of one limit are placed in turn.
  SELECT count(*) INTO found FROM wallet WHERE `key` IN (wanted, rival) FOR UPDATE;
  SELECT count(*) INTO found FROM hold WHERE escrow IN (wanted, rival) FOR UPDATE;
  IF found > 0 THEN
    RETURN false;
  END IF;
  INSERT INTO hold VALUES (wanted, source, asked);
  RETURN move(source, wanted, asked);
END //

CREATE FUNCTION capture_hold(request varchar(64), ended char(36), payee char(36))
RETURNS boolean MODIFIES SQL DATA
BEGIN
  DECLARE source char(36);
  DECLARE held bigint;
  IF NOT is_new(request) THEN
    RETURN true;
  END IF;
  SELECT max(payer), max(amount) INTO source, held FROM hold WHERE escrow = ended FOR UPDATE;
  IF held IS NULL THEN
    RETURN false;
  END IF;
  DELETE FROM hold WHERE escrow = ended;
  RETURN move(ended, coalesce(payee, source), held);
END //

CREATE FUNCTION void_hold(request varchar(64), ended char(36))
RETURNS boolean MODIFIES SQL DATA
RETURN capture_hold(request, ended, NULL) //
