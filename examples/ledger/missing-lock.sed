# The funds are read before the wallet is locked.
s/SET funds = funds + change/SET funds = (SELECT funds FROM wallet WHERE number = this) + change/
