-- A card issuer's ledger: wallets with UUID keys in several currencies, split payments,
-- conversions, an overdraft of up to 50, and authorizations that are captured or voided later.
CREATE TYPE currency AS ENUM ('EUR', 'USD', 'GBP');

CREATE TABLE wallet (
  key      uuid PRIMARY KEY,
  currency currency NOT NULL,
  funds    bigint NOT NULL
);

CREATE TABLE request (id text PRIMARY KEY);

CREATE TABLE posting (
  request text NOT NULL REFERENCES request,
  wallet  uuid NOT NULL REFERENCES wallet,
  amount  bigint NOT NULL
);

-- The money of an open authorization lies in its escrow wallet.
CREATE TABLE hold (
  escrow uuid PRIMARY KEY REFERENCES wallet,
  payer  uuid NOT NULL REFERENCES wallet,
  amount bigint NOT NULL
);

-- A second call with one id waits here until the first has ended.
CREATE FUNCTION is_new(id text) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO request VALUES (id) ON CONFLICT DO NOTHING;
  RETURN FOUND;
END $$;

-- Wallets are locked in the order of their keys, so payments cannot deadlock.
CREATE FUNCTION post(id text, wallets uuid[], amounts bigint[]) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  leg record;
BEGIN
  FOR leg IN SELECT * FROM unnest(wallets, amounts) AS legs (wallet, amount) ORDER BY wallet LOOP
    UPDATE wallet SET funds = funds + leg.amount WHERE key = leg.wallet AND funds + leg.amount >= -50;
    IF NOT FOUND THEN
      RETURN false;
    END IF;
    INSERT INTO posting VALUES (id, leg.wallet, leg.amount);
  END LOOP;
  RETURN true;
END $$;

CREATE FUNCTION pay(id text, wallets uuid[], amounts bigint[]) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  IF NOT is_new(id) THEN
    RETURN true;
  END IF;
  IF EXISTS (SELECT FROM unnest(wallets, amounts) AS legs (key, amount) JOIN wallet USING (key)
      GROUP BY currency HAVING sum(amount) <> 0) THEN
    RETURN false;
  END IF;
  RETURN post(id, wallets, amounts);
END $$;

CREATE FUNCTION transfer(id text, source uuid, target uuid, amount bigint)
RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  RETURN pay(id, ARRAY[source, target], ARRAY[-amount, amount]);
END $$;

-- A hold and its rival are on one card, whose limit covers only one of them.
CREATE FUNCTION place_hold(id text, wanted uuid, payer uuid, rival uuid, amount bigint)
RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  IF NOT is_new(id) THEN
    RETURN true;
  END IF;
  PERFORM pg_advisory_xact_lock(uuid_hash(least(wanted, rival)));
  IF EXISTS (SELECT FROM hold WHERE escrow = rival) THEN
    RETURN false;
  END IF;
  INSERT INTO hold VALUES (wanted, payer, amount) ON CONFLICT DO NOTHING;
  IF NOT FOUND THEN
    RETURN false;
  END IF;
  RETURN post(id, ARRAY[payer, wanted], ARRAY[-amount, amount]);
END $$;

-- With no payee, the money goes back to the payer.
CREATE FUNCTION end_hold(id text, ended uuid, payee uuid) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  was hold;
BEGIN
  IF NOT is_new(id) THEN
    RETURN true;
  END IF;
  DELETE FROM hold WHERE escrow = ended RETURNING * INTO was;
  IF NOT FOUND THEN
    RETURN false;
  END IF;
  RETURN post(id, ARRAY[ended, coalesce(payee, was.payer)], ARRAY[-was.amount, was.amount]);
END $$;

CREATE FUNCTION capture_hold(id text, hold uuid, payee uuid) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  RETURN end_hold(id, hold, payee);
END $$;

CREATE FUNCTION void_hold(id text, hold uuid) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  RETURN end_hold(id, hold, NULL);
END $$;
