# --since lost the removal of a file that the ancestor made

**Showed.** A winner removed its ancestor's file, and undid its edit of another, and landed with `--since`. The ancestor's merge then brought both, and no merge took them away.

**Found by.** The tester of the core, by reading.

**Cause.** The winner's state equalled the target's. A removal therefore recorded nothing, and the undone edit looked like a file that the target had left alone.

**Fix.** The removal lands as a version. The undone edit goes into the receipt's gaps, and such a version is not compared with the base. So the ancestor's merge is a conflict at both.

**Test.** The script of this name in `test/bugs/merges`.

**Cost.** That conflict. A conflict in the first merge was weighed: it would have stopped every winner that clears away its ancestor's scratch files.
