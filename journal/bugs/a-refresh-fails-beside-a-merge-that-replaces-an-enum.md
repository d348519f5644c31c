# A refresh failed beside a merge that replaced an enum

**Showed.** Now and then: `cannot cast type tine_was_2_17212.mood_tine_aside_0 to public.mood`.

**Found by.** Earlier testing of merges, whose notes name no role.

**Cause.** A merge reads its schemas once, spelled for that era, and only checked that its target's had not changed. When main moved a type meanwhile, `public.mood` in those meant the new one.

**Fix.** A merge or diff starts again if the era has ended by the time that it fails, finds a conflict or is about to prepare (`land/era.go`). Holding the era off could deadlock with the merges that end one.

**Test.** The script of this name in `test/bugs/migrations`. A pause before the target's schema is read did not show it: the two sides then differ in spelling, and values pass through text.

**Cost.** Two more small queries for each merge.
