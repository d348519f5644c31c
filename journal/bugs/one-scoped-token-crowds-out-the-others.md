# One scoped token could crowd out the others

**How it showed.** By reading: a token that kept enough calls or bodies in progress had the node answer 429 to everyone, the admin included.

**Found by.** Those who fixed and tested the known bugs. Which of them was not recorded.

**Cause.** Each class of call had a share of the memory, and tokens had none.

**Fix.** A scoped token's calls may hold no more of a class than they leave free. Its only call is exempt, so that a large one can always be served.

**Test.** `TestOneScopedTokenCannotKeepOthersOut`

**Cost.** A trainer with one scoped token has half as many calls in progress as with the admin's. Under a memory budget of about 512 MiB, one merge request of the largest size can still fill its class.
