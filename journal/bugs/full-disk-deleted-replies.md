# A worker on a full disk deleted its replies

Found by a model tester of the core. A worker was killed with replies that the log lacked, restarted on a full disk, and was killed
again. Its file was gone, and a sound run ended as `replies-lost`.

`ReplyBook` deleted the file after any failed write, so that one which lacked a reply would never look whole. But the first write of a
process adds nothing, and even a file that lacks a reply is evidence for the others.

The file is now never deleted. It is renamed, which takes no room, only when a reply cannot be written for a stream that it vouches for.
It then reads as torn: handed in, but not whole. An earlier process's file vouches for no new stream, so it stays whole.

Tests: `HandInTest.restartsOnAFullDiskLeaveTheEarlierRepliesWhole`, `aRealFileThatLacksAReplyKeepsTheOthers`, and the test of a full disk,
which had asked for the deletion.
