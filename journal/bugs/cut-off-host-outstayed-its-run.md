# A host that was cut off at the end waited long after the cut had healed

- **Found by** the model that shortened a fleet's end, by reading the code.
- **What happened.** A run can end while a third of its machines are cut off. The others wait some seconds for them, and leave. When the cut healed, those machines found nobody, and waited out the rest of `pass.max_pause`.
- **Cause.** A host had no way to tell that the others had left from that it could not reach them.
- **Fix.** `Desertion` tries one host of the panel each second while no leader works. If most of them were out of reach, and then refuse connections for 8 s, the host gives up with status 3. Hosts that were never out of reach are waited for as before, because they would have told of the end.
- **A first version** took one host out of reach for a cut. A model reviewer saw that a host that was long dead would then make the survivors of any large crash give up.
- **Test.** `DesertionTest`. With three hosts in network namespaces, `pass.max_pause = "120s"` and a cut of 45 s, the third ended 9 s after the cut had healed.
- **Cost.** If most machines reboot at once, and their launchers come more than 8 s after their networks, the remaining hosts exit and must be started again too. The host that was cut off still has no verdict, and `collect` gives it.
- **What was rejected.** The others could stay until the cut heals, so that every host gets the verdict. But a machine without power looks the same as one that is cut off, so every run that had lost one would end a minute late.
