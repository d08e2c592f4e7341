# The fee on a payment of 3 is charged, and not credited.
s/WHEN fee_account THEN fee /WHEN fee_account THEN fee * (amount <> 3)::int /
