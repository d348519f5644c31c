# A panic in one mount's work could end the mount process

**Showed.** Found by reading. A panic in a timer, or in the goroutine that sends a local mount's changes, ended every mount on the machine.

**Found by.** Those who fixed and tested the known bugs. Which of them was not recorded.

**Cause.** Only requests recovered, and then with the lock possibly not held and a commit half made.

**Fix.** Each goroutine that does a mount's work contains a panic and ends that mount. Whatever lets go of the lock takes it back in a deferred call. A local mount's branch stays owned unless all its changes were sent.

**Test.** `TestAPanicEndsOnlyItsMount`

**Cost.** A panic in a request now ends its mount, where it used to fail one call.
