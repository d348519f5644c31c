# A sandbox's variables showed in ps

**How it showed.** Each user of the machine could read what Python's `sandbox.run(env=…)` passed, such as a model's API key.

**Found by.** An independent reading of the manual (a model's).

**Cause.** They were arguments of `env`. They cannot be bubblewrap's own variables, since `LD_PRELOAD` would then act on root's programs outside.

**Fix.** They go by a descriptor into a file that exists only inside, and `tine bridge --env-file` sets them.

**Test.** `test_variables_are_in_no_arguments`.
