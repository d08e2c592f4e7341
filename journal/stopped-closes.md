# The closes on real stores that had been stopped

Five closes had been stopped after minutes, so nobody knew whether they would have ended. Each was staged on purpose, with `max_pause` at 20 s, on three cores of a busy machine.
