# One silent stand-in took healthy nodes out of service

**Showed.** With one of three stand-ins paused, every node said that it lacked the tree.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The probe read a blob that does not exist, which only all the servers together can tell.

**Fix.** A set of stand-ins passes the probe once enough of them answer to have every blob.

**Test.** `test/bugs/core/D-one-silent-stand-in-takes-healthy-nodes-out-of-service`.

**Cost.** None.
