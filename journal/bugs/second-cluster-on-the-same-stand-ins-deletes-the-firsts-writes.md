# A second cluster on the same stand-ins deletes the first's writes

**How it showed.** It started, and within seconds an object that the first had acknowledged could not be read.

**Cause.** A cluster deletes the blobs that it does not know. Owner records are only in stores with real paths.

**Still open.** No fix was tried. Stand-ins have no way to make a record exclusively on a majority.

**Test.** `test/bugs/operating/A-second-cluster-on-the-same-stand-ins-deletes-the-firsts-writes`
