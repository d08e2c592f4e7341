# Typed passwords were accepted, and commands with none refused

**Found** by a model tester of the operator's tools. `mysqladmin shutdown -pX` went into the report, and `systemctl show mysql -pActiveState` was refused.

**Cause.** Only options could stand between `mysql` and `-p`. Statements, headers and an adapter's command were not looked at, and an error in the TOML quoted its line whole.

**Fix.** `mysql` counts where a program stands, or where the client's other options follow. The other places are looked at. No pattern can know every tool's options, so only known secrets are sure to be kept out.

**Test.** `TypedSecretsTest`.
