# Python's default timeout broke off an unmount

**Found by** an independent test (a model's). No release had it. After `socket.setdefaulttimeout`, leaving a mount's block failed if the cluster paused for that long.

**Cause.** The sockets to the program that mounts for Python took the default.

**Fix.** They always block.

**Test.** `files/D-pythons-default-socket-timeout-breaks-off-an-unmount`.
