# A bad certificate made a local mount drop its changes

**Showed.** Five seconds of a certificate that did not verify lost a closed file.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The client reported it as `denied`, which the mount took for a discard.

**Fix.** Such a failure is marked as the client's own. A session tries the other doors, and treats it as an outage unless no door has ever answered. `denied` ends neither a local mount nor a cache: the mount keeps its changes and refuses new ones.

**Test.** `test/bugs/files/A-bad-certificate-makes-a-local-mount-drop-its-writes`

**Cost.** None.

**Tried afterwards.** A `tine unmount` of a local mount, and a write in a default mount, both begun while the certificate was bad. Both waited, succeeded and delivered their files.
