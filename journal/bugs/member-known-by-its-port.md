# A kill hit every member on the host, and a partition cut off ssh

- **Found by** a model tester of the built-in faults.
- **What happened.** Two members listened on one port at two addresses, and a kill of one killed both. With a socket-activated MariaDB, the first process held the socket too, so every port of the host was cut.
- **Cause.** The member was whatever held a socket with its port.
- **Fix.** The member is found by address and port, once, and is remembered for as long as a fault is in force. A holder of the socket is left out if it is systemd, or if another holder has `LISTEN_FDS` and it has not. The rules name the addresses too.
- **Test.** In `HostStepsIT`, `members_of_one_host_are_told_apart` and `a_partition_spares_a_stranger_on_the_members_port` and `a_program_that_hands_on_a_socket_is_not_the_member` failed before.
- **Cost.** Members that share a host's network are now refused the firewall's faults. Those faults never cut the link between such members, which runs over the loopback, and they cut the neighbour's calls.
