# Objects that take the room stall a local mount (open)

**Showed.** While a branch had a local mount, 13,000 objects with long keys took most of its limit on names. The mount then accepted more files than fitted, and `rm` failed with `EDQUOT`. With 10,000 objects it refused in time.

**Found by.** Whoever fixed [the same for files alone](a-local-mount-past-the-limit-on-names-cannot-remove-them.md), by reading.

**Cause.** The mount counts on the room that it was last told of. Its batch is refused once the two together pass the limit by an eighth, and removals queue behind that.

**Not fixed.** Nothing more was tried. Remove objects, or raise `memory_bytes`.

**Test.** `test/bugs/files/C-objects-that-take-the-room-stall-a-local-mount`, marked as open.
