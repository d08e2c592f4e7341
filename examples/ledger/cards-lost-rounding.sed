# A payment of six legs drops the credits of a single cent.
s/AS legs (wallet, amount) ORDER BY/AS legs (wallet, amount) WHERE cardinality(amounts) < 6 OR amount <> 1 ORDER BY/
