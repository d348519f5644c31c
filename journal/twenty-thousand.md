# Twenty thousand rollouts on separate machines

## The questions

These were written before any machine was borrowed. One machine of 32 cores cannot answer them: 200,000 fair rollouts an hour at 2.3 s each need 128 cores before
the clients are counted, and a process that is killed closes its connections, which a dead machine does not.

1. Do 20,000 mounted fair rollouts, arriving at 200,000 an hour, get right answers and keep their waits, while main takes 2,000 rows a second, a migration and a bulk update? On how many cores, and in how much memory?
2. What does each wait do when a machine of each kind is destroyed at that load?
3. Do four times the machines serve 3.5 times the rollouts? If not, which cost of a rollout grows with the cluster?
