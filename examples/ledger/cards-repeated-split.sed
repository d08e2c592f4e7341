# Only payments of two legs are looked up by their id.
/^CREATE FUNCTION pay(/,/^END/s/IF NOT is_new(id) THEN/IF NOT is_new(id) AND cardinality(wallets) = 2 THEN/
