-- A double-entry ledger. Each payment has an idempotency key, and entries that sum to zero.

CREATE TABLE wallet (
  number     bigint PRIMARY KEY,
  funds      numeric(20, 2) NOT NULL CHECK (funds >= 0),
  currency   char(3) NOT NULL DEFAULT 'EUR',
  changed_at timestamptz
) PARTITION BY HASH (number);

CREATE TABLE payment (
  key     text COLLATE "C" PRIMARY KEY,
  source  bigint NOT NULL,
  target  bigint NOT NULL,
  amount  numeric(20, 2) NOT NULL CHECK (amount > 0),
  fee     numeric(20, 2) NOT NULL,
  made_at timestamptz NOT NULL DEFAULT now()
);

CREATE TYPE leg AS ENUM ('opening', 'debit', 'credit', 'fee');

CREATE TABLE entry (
  wallet  bigint NOT NULL,
  payment text COLLATE "C",
  leg     leg NOT NULL,
  amount  numeric(20, 2) NOT NULL
) PARTITION BY HASH (wallet);

DO $$ BEGIN
  FOR n IN 0 .. 3 LOOP
    EXECUTE format('CREATE TABLE wallet_%s PARTITION OF wallet
      FOR VALUES WITH (MODULUS 4, REMAINDER %1$s) WITH (fillfactor = 60)', n);
    EXECUTE format('CREATE TABLE entry_%s PARTITION OF entry
      FOR VALUES WITH (MODULUS 4, REMAINDER %1$s)', n);
  END LOOP;
END $$;

CREATE FUNCTION forbid() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  RAISE EXCEPTION '% is append-only', TG_TABLE_NAME;
END $$;

CREATE TRIGGER append_only BEFORE UPDATE OR DELETE ON entry FOR EACH ROW EXECUTE FUNCTION forbid();

CREATE FUNCTION book_opening() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO entry VALUES (NEW.number, NULL, 'opening', NEW.funds);
  RETURN NULL;
END $$;

CREATE TRIGGER opening AFTER INSERT ON wallet FOR EACH ROW EXECUTE FUNCTION book_opening();

CREATE FUNCTION transfer(id text, source bigint, target bigint, amount bigint, fee_account bigint, fee bigint)
RETURNS boolean LANGUAGE plpgsql
-- Otherwise each statement on a partitioned table is planned again at every call.
SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  low bigint := least(source, target, fee_account);
  high bigint := greatest(source, target, fee_account);
  this bigint;
  previous bigint;
  change numeric;
BEGIN
  -- A second call with this key waits here until the first has ended.
  INSERT INTO payment VALUES (id, source, target, amount, fee) ON CONFLICT DO NOTHING;
  IF NOT FOUND THEN
    RETURN true;
  END IF;

  -- Wallets are locked in the order of their numbers, so payments cannot deadlock.
  FOREACH this IN ARRAY ARRAY[low, source + target + fee_account - low - high, high] LOOP
    CONTINUE WHEN this = previous;
    previous := this;
    change := CASE this WHEN source THEN -amount - fee ELSE 0 END
      + CASE this WHEN target THEN amount ELSE 0 END
      + CASE this WHEN fee_account THEN fee ELSE 0 END;
    UPDATE wallet SET funds = funds + change, changed_at = now()
      WHERE number = this AND funds + change >= 0;
    IF NOT FOUND THEN
      RETURN false;
    END IF;
  END LOOP;

  INSERT INTO entry VALUES
    (source, id, 'debit', -amount - fee), (target, id, 'credit', amount), (fee_account, id, 'fee', fee);
  RETURN true;
END $$;
