# A kill that a supervisor ended was reported at full length beside another fault

- **Found by** a model tester of the fixes to the built-in faults.
- **What happened.** A member with packet loss was killed for 15 s, and its supervisor had it back after 1 s. The report gave the kill all of its time.
- **Cause.** The launcher watched for a member's return only if it had seen that member fall silent, which it does not try beside another fault.
- **Fix.** It also watches after every kill or pause that the member's host has confirmed.
- **Test.** In `InjectorTest`, `aBuiltInKillEndsInTheReportWhenTheMemberAnswersThroughAnotherFault` failed before.
- **Cost.** The member is asked twice a second during such a fault.
