# Stores of the wrong kind hid files and spoiled objects

**How it showed.** With a bucket as `files`, nested files were invisible. With a directory as `objects`, real files got mode 000, and nested keys were never written.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** Attach took any store that has real paths for either.

**Fix.** A bucket is refused as a new cluster's tree. A directory works as the bucket: a replaced file keeps its mode and owner, a new one gets 644, and directories are made and removed with their keys.

**Test.** `test/bugs/operating/B-a-bucket-as-the-file-store-hides-files-and-a-directory-as-the-object-store-spoils-them`; `TestDirectoryServesAsABucket`

**Cost.** A directory keeps no headers.

**What failed.** I first refused both. The tests of operating a cluster keep their objects in a directory, as existing clusters may.
