-- Ledgerwatch's tables. A pipeline needs them on both sides before the run starts.
CREATE SCHEMA ledgerwatch;
CREATE TABLE ledgerwatch.account (id bigint PRIMARY KEY, balance bigint);
CREATE TABLE ledgerwatch.receipt (id bigint PRIMARY KEY, body text);
CREATE TABLE ledgerwatch.marker (id bigint PRIMARY KEY, body text);
ALTER TABLE ledgerwatch.account REPLICA IDENTITY FULL;
ALTER TABLE ledgerwatch.receipt REPLICA IDENTITY FULL;
ALTER TABLE ledgerwatch.marker REPLICA IDENTITY FULL;
