# Where the time goes

## The questions

These were written before any machine was borrowed. One machine cannot answer them: the job needs some 200 cores, and what is asked is how machines wait for each other.

1. How long do 20,000 live, mounted, fair rollouts at 200,000 an hour take, and a burst of 8,192 in five seconds, beside the least that the hardware could need?
2. Do the machines compute, send, write or wait meanwhile, and why are the last ones last?
3. What gives first under more load, and do four times the machines serve four times as much once both are saturated?
