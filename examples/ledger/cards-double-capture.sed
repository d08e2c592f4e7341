# A hold is read before it is locked, and its escrow wallet is emptied whatever it has.
s/DELETE FROM hold WHERE escrow = ended RETURNING \* INTO was;/SELECT * INTO was FROM hold WHERE escrow = ended;/
s/RETURN post(id, ARRAY\[ended, .*/DELETE FROM hold WHERE escrow = ended; UPDATE wallet SET funds = 0 WHERE key = ended; RETURN post(id, ARRAY[coalesce(payee, was.payer)], ARRAY[was.amount]);/
