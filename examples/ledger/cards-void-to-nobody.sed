# A void frees the hold, and forgets to pay the payer back.
s/coalesce(payee, was.payer)\], ARRAY\[-was.amount, was.amount\]/coalesce(payee, was.payer)], ARRAY[-was.amount, was.amount * (payee IS NOT NULL)::int]/
