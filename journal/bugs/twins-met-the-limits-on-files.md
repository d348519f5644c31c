# Twins met the process's limits on files

**How it showed.** Under `ulimit -n 1024`, stores to 96 of 1,100 mapped files failed. Under a `ulimit -f` of 100 GiB, every store did. No release had this.

**Found by.** An independent reading of [the twins](../what-a-dirty-page-writes.md) (a model's).

**Cause.** Each file's twins were in a sparse file in memory, which took a descriptor and had a size of over 1 TiB.

**Fix.** They are on the heap, and the journal records them as it does a draft's writes.

**Tests.** `D-mapped-files-use-up-the-mount-processs-descriptors` and `D-no-mapping-can-be-written-under-a-limit-on-file-size`, in `test/bugs/files`.

**Cost.** A twin takes twice the memory, so half as many are kept. [The figures](../what-a-dirty-page-writes.md#figures) have the CPU.
